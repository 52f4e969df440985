#include "app/client/sync/sender.h"

#include <algorithm>

#include "app/client/label_change.h"
#include "app/client/sync/notes.h"
#include "app/client/sync/situation.h"
#include "search/records/rank.h"
#include "vision/features_format.h"

namespace mosaic::app::client::sync {
namespace {

bool is_in_record(const Entry& entry) { return entry.live && entry.live->state != Listing::State::lost; }

// With `planned_by`, also whether any has other texts than there.
bool is_any_overtaken(PeerClient& peer, const std::set<Key>& listings, const Survey* planned_by = nullptr) {
  Survey now;
  return std::ranges::any_of(listings, [&](Key key) {
    now.read_record(peer, key.image);
    const Entry entry = now.at(key);
    const Entry before = planned_by != nullptr ? planned_by->at(key) : Entry();
    return entry.is_removed() || now.at({kEveryName, key.image}).is_removed() ||
           (entry.live && is_in_record(before) && entry.live->texts != before.live->texts);
  });
}

ClientRequest request_to_undo(const Write& put, const std::optional<Listing>& before) {
  std::vector<Parameter> parameters{{"name", put.listing.name}};
  for (size_t text = 0; before && text < kLabelTexts.size(); ++text) {
    if (before->texts[text] != put.listing.texts[text]) {
      parameters.emplace_back(kLabelTexts[text].first, std::optional(before->texts[text]));
    }
  }
  return {.method = before ? "PATCH" : "DELETE",
          .target = with_parameters("/v1/images/" + put.key.image.text(), parameters)};
}

}  // namespace

ClientRequest request_to_end(const Entry& entry, const Survey& survey) {
  const std::string version = survey.version_of(entry.key);
  return {.method = "DELETE",
          .target = with_parameters(
              "/v1/images/" + entry.key.image.text(),
              {{"name", entry.live->name}, {"version", version.empty() ? search::Rank().text() : version}})};
}

bool Sender::send_notes(std::span<const Write> writes) {
  NoteBatch batch;
  bool must_go_first = false;
  bool has_any = false;
  for (const Write& write : writes) {
    const Entry entry = survey_.at(write.key);
    const bool is_note = write.kind == Write::Kind::note;
    const bool lacks_look = is_note && !survey_.has_look_of(write.key.image);
    const bool has_new_claims = is_note && (!entry.note || entry.note->claims != write.note.claims);
    const bool is_kept_out = has_new_claims && std::ranges::any_of(survey_.of(write.key.image), &Entry::is_removed);
    // A sync that broke off may have saved its note alone.
    const bool is_new = write.kind == Write::Kind::put && !entry.live;
    if (lacks_look) {
      batch.add(write.key.image, scout_.look_of(worker_, position_, write.key.image));
    }
    if (has_new_claims || is_new) {
      for (const Note note = is_note ? write.note : entry.note.value_or(Note()); const Claim& claim : note.claims) {
        batch.add(write.key, claim.collection);
      }
    }
    if (has_new_claims) {
      batch.change_receipts(write.key, entry.note.value_or(Note()).claims, write.note.claims);
    }
    if (is_kept_out) {
      batch.add(write.key, kKeptOut);
    }
    must_go_first |= is_kept_out || ((lacks_look || has_new_claims) && entry.was_listed());
    has_any |= is_note || is_new;
  }
  // A note with a listing promises those, and one request may save any without the others.
  if (must_go_first) {
    survey_.save(worker_.peer, batch);
  }
  std::map<Key, Note> notes;
  for (const Write& write : writes) {
    if (write.kind == Write::Kind::note) {
      notes[write.key] = write.note;
    }
  }
  return !has_any || survey_.save_unless_changed(worker_.peer, notes, batch);
}

// No request can be conditional on another listing. So those that it continues are read before it, and again after.
bool Sender::send(const Write& write, bool takes_name) {
  // Its note may have been read before its version, and another folder may have claimed it between the two.
  if (write.kind == Write::Kind::end && write.cause == Write::Cause::moved &&
      survey_.current_note(worker_.peer, write.key) != survey_.at(write.key).note) {
    return false;
  }
  const ClientRequest request = request_for(write, takes_name);
  if (is_any_overtaken(worker_.peer, write.continues, &survey_) || !save_unless_overtaken(worker_.peer, request)) {
    return false;
  }
  const bool is_void = is_any_overtaken(worker_.peer, write.continues);
  if (is_void) {
    save_unless_overtaken(worker_.peer, request_to_undo(write, survey_.at(write.key).live));
  }
  return !is_void;
}

std::vector<Move> Sender::moves_by(const Write& write) const {
  std::vector<Move> moves;
  for (const Key from : write.continues) {
    if (const Entry old = survey_.at(from); old.live && from.image == write.key.image) {
      moves.push_back({from, write.key, old.live->texts});
    }
  }
  return moves;
}

void Sender::hand_on_clearings(const Move& move) {
  const std::optional<Listing> old = survey_.at(move.from).live;
  std::optional<Listing> heir = survey_.at(move.to).live;
  if (!old || !heir) {
    return;
  }
  std::vector<Parameter> parameters{{"name", heir->name}};
  for (const size_t text : left_out(file_)) {
    if (old->texts[text].empty() && !move.texts[text].empty() && heir->texts[text] == move.texts[text]) {
      heir->texts[text].clear();
      parameters.emplace_back(kLabelTexts[text].first, std::optional(std::string()));
    }
  }
  const std::string target = with_parameters("/v1/images/" + move.to.image.text(), parameters);
  if (parameters.size() > 1 && save_unless_overtaken(worker_.peer, {.method = "PATCH", .target = target})) {
    survey_.note_saved({.kind = Write::Kind::put, .key = move.to, .listing = *heir});
  }
}

// It leaves out what the peer would keep or hand on anyway, so that an edit that has only just been made stands.
std::vector<Parameter> Sender::label_parameters(const Write& write) const {
  const Entry own = survey_.at(write.key);
  const Entry replaced = write.replaces ? survey_.at(*write.ended_key()) : Entry();
  std::vector<Parameter> parameters{{"name", file_.name}};
  for (size_t text = 0; text < kLabelTexts.size(); ++text) {
    std::string without_us = own.live ? own.live->texts[text] : "";
    if (without_us.empty() && is_in_record(replaced)) {
      without_us = replaced.live->texts[text];
    }
    if (file_.given[text] || write.listing.texts[text] != without_us || (own.live && !is_in_record(own))) {
      parameters.emplace_back(kLabelTexts[text].first, std::optional(write.listing.texts[text]));
    }
  }
  const char* thumbnail = write.listing.is_withdrawn ? "false" : run_.restores_thumbnails() ? "true" : "";
  parameters.emplace_back("thumbnail", std::string(thumbnail));
  return parameters;
}

ClientRequest Sender::request_for(const Write& write, bool takes_name) const {
  const Entry own = survey_.at(write.key);
  const std::string image = "/v1/images/" + write.key.image.text();
  const std::string version = survey_.version_of(write.key);
  if (write.kind == Write::Kind::end) {
    return request_to_end(own, survey_);
  }
  if (write.kind == Write::Kind::withdraw) {
    return {.method = "PATCH",
            .target = with_parameters(image, {{"name", own.live->name}, {"thumbnail", std::string("false")}})};
  }
  std::vector<Parameter> parameters = label_parameters(write);
  if (own.live && own.live->state == Listing::State::saved && !write.replaces && !file_.must_be_sent) {
    return {.method = "PATCH", .target = with_parameters(image, parameters)};
  }
  if (!run_.is_vouched_for()) {
    // A removal may come between the survey and this write.
    parameters.push_back(is_in_record(own) || version.empty() ? Parameter("unless_removed", true)
                                                              : Parameter("unless_removed_after", version));
  }
  if (takes_name) {
    parameters.emplace_back("replace", true);
  } else if (write.replaces) {
    parameters.emplace_back("replaces", write.replaces->text());
  }
  vision::Features features = scout_.features_of(worker_, position_, write.key.image);
  if (write.listing.is_withdrawn) {
    features.thumbnail.clear();
  }
  return {.method = "POST",
          .target = with_parameters("/v1/images", parameters),
          .content_type = std::string(vision::kFeaturesMediaType),
          .body = vision::serialize_features(features)};
}

}  // namespace mosaic::app::client::sync
