#include "app/client/sync/orphans.h"

#include <fmt/format.h>

#include "app/client/output.h"
#include "app/client/sync/advice.h"
#include "app/client/sync/notes.h"
#include "app/client/sync/outcome.h"
#include "app/client/sync/sender.h"
#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

// Those whose listings a file may yet take over, once its failure is settled.
std::set<ImageId> disputed_images(const Selection& selection, const Plan& plan) {
  std::set<ImageId> images;
  for (size_t position = 0; position < selection.files.size(); ++position) {
    if (selection.files[position].has_failed || plan.doubts.contains(position)) {
      for (const Page& page : selection.files[position].pages) {
        images.insert(page.id);
        images.insert(page.former_ids.begin(), page.former_ids.end());
      }
    }
  }
  return images;
}

void refuse(const std::string& reason) {
  throw CommandError("bad_request", printable("--delete has removed nothing: " + reason));
}

void require_ordinary_loss(const Selection::WholeFolder& folder, size_t orphans, size_t listings, bool is_forced) {
  if (!folder.unreadable_part.empty() && (listings > 0 || !folder.is_of_urls)) {
    refuse(fmt::format("not all of {} can be read", folder.unreadable_part.string()));
  }
  if (2 * orphans > listings && !is_forced) {
    refuse(fmt::format("{} of the {} from {} would go. If that is right, add --force", orphans,
                       counted(listings, "listing"), folder.path.string()));
  }
}

// A picture without features fails at every sync, and can never have been listed.
void require_all_files_known(const Selection& selection, const Holdings& holdings) {
  for (size_t position = 0; position < selection.files.size(); ++position) {
    const File& file = selection.files[position];
    const bool has_listing = std::ranges::any_of(holdings.named(tag_of(file.name)), &Entry::is_live);
    if (file.pages.empty() && !file.is_blank && !selection.inputs[position].optional && !has_listing) {
      refuse(fmt::format("{} cannot be read, and may be a missing picture under a new name. If it is not, add --force",
                         selection.inputs[position].path.string()));
    }
  }
}

// A disk that is not mounted leaves a folder with hidden files at most, and links to folders are not followed.
void require_subfolders_read(const std::filesystem::path& folder, const std::filesystem::path& file) {
  namespace fs = std::filesystem;
  const auto is_hidden = [](const fs::path& entry) { return entry.filename().native().starts_with('.'); };
  fs::path part = folder;
  for (const fs::path& name : file.lexically_relative(fs::absolute(folder).lexically_normal()).parent_path()) {
    part /= name;
    if (fs::is_symlink(part) ||
        (fs::is_directory(part) && std::ranges::all_of(fs::directory_iterator(part), is_hidden))) {
      refuse(fmt::format("{} is empty or a link, so its disk may only be away. If its files are gone, add --force",
                         part.string()));
    }
  }
}

struct Orphan {
  const Entry* entry = nullptr;
  // One of the command's, which had its file.
  Collection collection{};
  std::vector<Claim> claims;
  // Why --delete keeps it, as a `message` and `advice`. Null if it may go.
  Json doubt;
};

// False if someone else has changed it. The note comes first, and has all that a file needs when it returns.
bool end(PeerClient& peer, Survey& survey, const Entry& orphan, Note note) {
  survey.read_record_again(peer, orphan.key.image);
  const Entry now = survey.at(orphan.key);
  if (!now.live || now.live->texts != orphan.live->texts) {
    return !now.live;
  }
  note.is_gone = true;
  note.is_withdrawn = now.live->is_withdrawn;
  note.texts_when_gone = now.live->texts;
  save_note(peer, orphan.key, note);
  if (save_unless_overtaken(peer, request_to_end(now, survey))) {
    return true;
  }
  // An earlier try may have ended it.
  survey.read_record_again(peer, orphan.key.image);
  return !survey.at(orphan.key).live;
}

class Orphans {
 public:
  Orphans(const Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness,
          const PublishOptions& options, Workers& workers)
      : selection_(selection), survey_(survey), likeness_(likeness), options_(options), workers_(workers) {
    const std::set<ImageId> disputed = disputed_images(selection, plan);
    for (const auto& [key, entry] : holdings_.all()) {
      if (entry.live && entry.note) {
        review(entry, disputed.contains(key.image));
      }
    }
  }

  void settle(Batch& batch) {
    for (const Orphan& orphan : orphans_) {
      Json& listing = batch.summary()["gone"].emplace_back(describe_entry(*orphan.entry));
      listing["removed"] = false;
      listing.update(orphan.doubt.is_null() ? Json::object() : orphan.doubt);
      if (!options_.deletes) {
        fmt::print(stderr, "note: {} stays listed though its file or row is gone; {}\n", shown(listing["name"]),
                   printable(listing.value("message", "--delete removes it")));
      }
    }
    if (options_.deletes) {
      require_sound_folders();
      remove(batch);
    }
  }

 private:
  void review(const Entry& entry, bool is_disputed) {
    const std::vector<Claim>& before = entry.note->claims;
    const auto ours = std::ranges::find_if(
        before, [&](const Claim& claim) { return selection_.whole_folders().contains(claim.collection); });
    if (ours == before.end()) {
      return;
    }
    Orphan orphan{&entry, ours->collection, selection_.review_claims(entry), nullptr};
    const auto holds_here = [&](const Claim& claim) { return !claim.has_lapsed && selection_.speaks_for(claim); };
    if (is_disputed || selection_.has_file_named(entry.live->name) || std::ranges::any_of(orphan.claims, holds_here)) {
      // Another disk in the folder's place brings new pictures, which must not outvote the old.
      kept_[ours->collection] += survey_.was_in_catalogue(entry.key) ? 1 : 0;
      return;
    }
    const bool is_unclaimed = std::ranges::all_of(orphan.claims, &Claim::has_lapsed);
    lost_[ours->collection] += is_unclaimed || orphan.claims != before ? 1 : 0;
    orphan.doubt = is_unclaimed ? doubt_about_rescan(entry) : explain_other_claim(entry, workers_.options());
    awaited_rescans_ += is_unclaimed && !orphan.doubt.is_null() ? 1 : 0;
    orphans_.push_back(std::move(orphan));
  }

  bool lacks_texts_of(const Entry& old, const File& file, ImageId page) const {
    const Entry& heir = holdings_.at({tag_of(file.name), page});
    const auto lacks = [&](size_t text) { return heir.live->texts[text].empty() && !old.live->texts[text].empty(); };
    return heir.live && heir.note && heir.note->since > old.note->since && std::ranges::any_of(left_out(file), lacks);
  }

  // A later file with its look may be its rescan under a new name.
  Json doubt_about_rescan(const Entry& old) {
    if (old.live->texts == Texts()) {
      return nullptr;
    }
    if (!find_lookalikes_) {
      index_pages_without_texts();
    }
    for (const ImageId image : find_lookalikes_(old.key.image)) {
      for (const size_t position : holders_.at(image)) {
        if (const File& file = selection_.files[position]; image != old.key.image && lacks_texts_of(old, file, image)) {
          Texts texts = holdings_.at({tag_of(file.name), image}).live->texts;
          std::ranges::transform(
              texts, old.live->texts, texts.begin(),
              [](const std::string& own, const std::string& had) { return own.empty() ? had : own; });
          return explain_possible_rescan(old, texts, selection_, position, options_, workers_.options());
        }
      }
    }
    return nullptr;
  }

  // Each costs a request for its look, so it takes only those that lack a kind of text which an earlier orphan has.
  void index_pages_without_texts() {
    Entry all{.live = Listing(), .note = Note{.since = UINT64_MAX}};
    for (const auto& [key, entry] : holdings_.all()) {
      const auto is_ours = [&](const Claim& claim) { return selection_.whole_folders().contains(claim.collection); };
      if (entry.live && entry.note && !selection_.has_file_named(entry.live->name) &&
          std::ranges::any_of(entry.note->claims, is_ours)) {
        std::ranges::transform(all.live->texts, entry.live->texts, all.live->texts.begin(), std::ranges::max);
        all.note->since = std::min(all.note->since, entry.note->since);
      }
    }
    std::vector<ImageId> images;
    for (size_t position = 0; position < selection_.files.size(); ++position) {
      for (const Page& page : selection_.files[position].pages) {
        if (lacks_texts_of(all, selection_.files[position], page.id)) {
          images.push_back(page.id);
          holders_[page.id].push_back(position);
        }
      }
    }
    find_lookalikes_ = likeness_.finder_among(images);
  }

  void require_sound_folders() {
    for (const auto& [collection, folder] : selection_.whole_folders()) {
      require_ordinary_loss(folder, lost_[collection], lost_[collection] + kept_[collection],
                            options_.deletes_despite_doubts);
    }
    const auto may_go = [](const Orphan& orphan) { return orphan.doubt.is_null(); };
    if (options_.deletes_despite_doubts || std::ranges::none_of(orphans_, may_go)) {
      return;
    }
    require_all_files_known(selection_, holdings_);
    for (const Orphan& orphan : orphans_) {
      const std::filesystem::path& folder = selection_.whole_folders().at(orphan.collection).path;
      require_subfolders_read(folder, selection_.path_of(orphan.entry->live->name, folder));
    }
  }

  // Returns whether it has ended.
  bool give_up(PeerClient& peer, const Orphan& orphan) {
    Note note = *orphan.entry->note;
    note.claims = orphan.claims;
    // Another folder may have claimed it during this sync.
    if (options_.dry_run || (!orphan.doubt.is_null() && note == orphan.entry->note) ||
        read_note(peer, orphan.entry->key) != orphan.entry->note) {
      return false;
    }
    if (orphan.doubt.is_null()) {
      return end(peer, survey_, *orphan.entry, note);
    }
    save_note(peer, orphan.entry->key, note);
    return false;
  }

  void remove(Batch& batch) {
    std::vector<uint8_t> has_ended(orphans_.size());
    size_t overtaken = 0;
    workers_.for_each(
        orphans_.size(),
        [&](BatchWorker& worker, size_t n) { has_ended[n] = give_up(worker.peer, orphans_[n]) ? 1 : 0; },
        [&](size_t n) {
          Json& listing = batch.summary()["gone"][n];
          listing["removed"] = has_ended[n] != 0;
          const bool may_go = orphans_[n].doubt.is_null();
          overtaken += may_go && has_ended[n] == 0 && !options_.dry_run ? 1 : 0;
          if (!workers_.options().json) {
            const char* verb = has_ended[n] != 0 ? "removed" : may_go && options_.dry_run ? "would remove" : "keeps";
            fmt::print("{} {}  {}{}\n", verb, shown(listing["id"]), describe_listing(listing),
                       may_go ? "" : ": " + shown(listing["message"]));
          }
        });
    if (overtaken > 0) {
      throw CommandError("busy",
                         fmt::format("--delete keeps {} that changed meanwhile or that a recovery has lost; give "
                                     "the command again, or use `mosaic remove`",
                                     counted(overtaken, "listing")));
    }
    if (awaited_rescans_ > 0) {
      throw CommandError("bad_request", fmt::format("--delete keeps {} whose texts a rescan may need",
                                                    counted(awaited_rescans_, "listing")));
    }
  }

  const Selection& selection_;
  Survey& survey_;
  Likeness& likeness_;
  const PublishOptions& options_;
  Workers& workers_;
  const Holdings holdings_ = survey_.holdings();
  std::vector<Orphan> orphans_;
  std::map<Collection, size_t> kept_;
  std::map<Collection, size_t> lost_;
  size_t awaited_rescans_ = 0;
  // These two are made when first needed. The second has the files' positions.
  Likeness::Finder find_lookalikes_;
  std::map<ImageId, std::vector<size_t>> holders_;
};

}  // namespace

void settle_orphans(const Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness,
                    const PublishOptions& options, Workers& workers, Batch& batch) {
  Orphans(selection, plan, survey, likeness, options, workers).settle(batch);
}

}  // namespace mosaic::app::client::sync
