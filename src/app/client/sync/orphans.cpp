#include "app/client/sync/orphans.h"

#include <fmt/format.h>

#include "app/client/output.h"
#include "app/client/remote/download.h"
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
  for (const auto& [position, doubts] : plan.doubts) {
    for (const Doubt& doubt : doubts) {
      if (doubt.kind == Doubt::Kind::like_deleted) {
        images.insert(doubt.other->image);
      }
    }
  }
  return images;
}

void refuse(const std::string& reason) {
  throw CommandError("bad_request", printable("--delete has removed nothing: " + reason));
}

struct Loss {
  size_t lost = 0;
  size_t kept = 0;

  bool is_great() const { return lost > kept; }
};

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

bool is_from(const Entry& entry, const File& file) {
  return std::ranges::any_of(entry.note->claims, [&](const Claim& claim) {
    return claim.collection == file.collection && claim.place == file.place;
  });
}

struct Orphan {
  const Entry* entry = nullptr;
  // One of the command's, which had its file.
  Collection collection{};
  std::vector<Claim> claims;
  // Why --delete keeps it, as a `message` and `advice`. Null if it may go.
  Json doubt;
};

// It tells a restore that the listing may be brought back, unless its file has only moved.
bool send_deletion(PeerClient& peer, const Survey& survey, const Entry& orphan, bool has_moved) {
  ClientRequest request = request_to_end(orphan, survey);
  request.target += has_moved ? "" : "&no_successor=true";
  return save_unless_overtaken(peer, request);
}

// False if someone else has changed it. The note comes first, and has all that a file needs when it returns.
bool end(PeerClient& peer, Survey& survey, const Entry& orphan, Note note) {
  const Entry now = survey.at(orphan.key);
  // An earlier sync has begun to end it, and so far only the record's first holder may have that ending.
  if (now.ending == Ending::replaced && note.is_gone) {
    return send_deletion(peer, survey, orphan, /*has_moved=*/false);
  }
  if (!now.live || now.live->texts != orphan.live->texts) {
    return !now.live;
  }
  note.is_gone = true;
  note.gone_since = survey.run_number();
  const bool has_moved = std::exchange(note.is_moving, false);
  note.is_withdrawn = now.live->is_withdrawn;
  note.texts_when_gone = now.live->texts;
  if (!survey.save_unless_changed(peer, {{orphan.key, note}})) {
    return false;
  }
  if (send_deletion(peer, survey, now, has_moved)) {
    return true;
  }
  // An earlier try may have ended it.
  survey.read_record_again(peer, orphan.key.image);
  return !survey.at(orphan.key).live;
}

class Orphans {
 public:
  Orphans(Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness, const PublishOptions& options,
          Workers& workers)
      : selection_(selection), plan_(plan), survey_(survey), likeness_(likeness), options_(options), workers_(workers) {
    for (size_t position = 0; position < selection.files.size(); ++position) {
      const File& file = selection.files[position];
      files_named_[file.name].push_back(position);
      if (file.is_remote) {
        urls_named_[without_hidden_query(file.name)].push_back(&file);
      }
      if (file.pages.size() == 1 && any(holdings_.named(tag_of(file.name)), &Entry::is_live)) {
        ++listed_names_showing_[file.pages.front().id];
      }
    }
  }

  void settle(Batch& batch) {
    find();
    if (!orphans_.empty()) {
      look_again();
      find();
    }
    for (Orphan& orphan : orphans_) {
      if (orphan.doubt.is_null()) {
        orphan.doubt = doubt_about_texts(*orphan.entry);
        awaited_rescans_ += orphan.doubt.is_null() ? 0 : 1;
      }
    }
    for (const Orphan& orphan : orphans_) {
      Json& listing = batch.summary()["gone"].emplace_back(describe_entry(*orphan.entry));
      listing["removed"] = false;
      listing.update(orphan.doubt.is_null() ? Json::object() : orphan.doubt);
      if (!options_.deletes) {
        fmt::print(stderr, "note: {} stays listed though its file, row or picture is gone; {}\n",
                   shown(listing["name"]), printable(listing.value("message", "--delete removes it")));
      }
    }
    if (options_.deletes) {
      require_whole_sources();
    }
    // Without the token, no note has been read.
    if (options_.deletes || !options_.dry_run) {
      judge_losses();
    }
    if (options_.deletes) {
      require_no_hiding_place();
      remove(batch);
    }
  }

 private:
  // A signed URL has another query in each export. Its listing stays until the new one yields a copy of its picture, or
  // one that was there before it.
  bool awaits_url(const Entry& entry) {
    const std::vector<const File*>& urls = urls_named_[without_hidden_query(entry.live->name)];
    if (urls.size() != 1 || !entry.note->is_claimed_by(urls.front()->collection)) {
      return false;
    }
    const auto is_own = [&](const Page& page) {
      const Entry& listed = holdings_.at({tag_of(urls.front()->name), page.id});
      return listed.live && (page.is(entry.key.image) || likeness_.compare(page.id, entry.key.image).is_alike ||
                             holdings_.first_noted(page.id) < holdings_.first_noted(entry.key.image));
    };
    return std::ranges::none_of(urls.front()->pages, is_own);
  }

  // Whether a file of its name has its picture, may have it, or has followed it and leaves it to --replace.
  bool has_file(const Entry& entry) {
    return std::ranges::any_of(files_named_[entry.live->name], [&](size_t position) {
      const File& file = selection_.files[position];
      const bool is_unsettled = file.pages.empty() || file.has_failed || plan_.doubts.contains(position);
      const auto follows_it = [&](const Page& page) {
        return holdings_.at({entry.key.name, page.id}).live || likeness_.compare(page.id, entry.key.image).is_alike;
      };
      return std::ranges::any_of(file.pages, [&](const Page& page) { return page.is(entry.key.image); }) ||
             (is_unsettled ? std::ranges::count(entry.note->claims, file.collection, &Claim::collection) > 0
                           : is_from(entry, file) && std::ranges::any_of(file.pages, follows_it));
    });
  }

  // What it shows instead may be a placeholder that the user has kept out, and that therefore raises no doubt.
  bool awaits_file(const Entry& entry) {
    return awaits_url(entry) || std::ranges::any_of(files_named_[entry.live->name], [&](size_t position) {
             const File& file = selection_.files[position];
             return is_from(entry, file) &&
                    (file.is_remote || (file.pages.size() == 1 && listed_names_showing_[file.pages.front().id] > 1));
           });
  }

  bool was_ours(const Entry& entry) const {
    return std::ranges::any_of(entry.note->claims, [&](const Claim& claim) {
      return selection_.speaks_for(claim) || selection_.has_lost_file_of(claim);
    });
  }

  void find() {
    orphans_.clear();
    kept_.clear();
    lost_.clear();
    std::set<Place> related_manifests;
    for (const auto& [key, entry] : holdings_.all()) {
      if (entry.live && entry.note && review(entry)) {
        std::ranges::transform(entry.note->claims, std::inserter(related_manifests, related_manifests.end()),
                               &Claim::manifest);
      }
    }
    // Another manifest's listings are named only if it shares some with this one, which may be its new name.
    std::erase_if(orphans_, [&](const Orphan& orphan) {
      return !was_ours(*orphan.entry) && std::ranges::none_of(orphan.claims, [&](const Claim& claim) {
        return related_manifests.contains(claim.manifest);
      });
    });
  }

  std::vector<Claim> claims_on(const Entry& entry) const {
    std::vector<Claim> claims = entry.note->claims;
    if (const auto receipts = receipts_.find(entry.key); receipts != receipts_.end()) {
      std::ranges::copy_if(receipts->second, std::back_inserter(claims),
                           [&](const Claim& receipt) { return !covers(entry.note->claims, receipt); });
    }
    return claims;
  }

  // Returns whether one of the command's folders still has it.
  bool review(const Entry& entry) {
    const std::vector<Claim>& before = entry.note->claims;
    const auto ours = std::ranges::find_if(
        before, [&](const Claim& claim) { return selection_.whole_folders().contains(claim.collection); });
    if (ours == before.end()) {
      return false;
    }
    Orphan orphan{&entry, ours->collection, selection_.review_claims(claims_on(entry)), nullptr};
    const auto holds_here = [&](const Claim& claim) { return !claim.has_lapsed && selection_.speaks_for(claim); };
    const bool is_there =
        disputed_.contains(entry.key.image) || has_file(entry) || std::ranges::any_of(orphan.claims, holds_here);
    if (is_there || awaits_file(entry)) {
      kept_[ours->collection].push_back(&entry);
      if (!is_there) {
        orphans_.push_back({&entry, ours->collection, before, explain_missing_copy(entry, workers_.options())});
      }
      return true;
    }
    const bool is_unclaimed = std::ranges::all_of(orphan.claims, &Claim::has_lapsed);
    lost_[ours->collection] += is_unclaimed || orphan.claims != before ? 1 : 0;
    orphan.doubt = is_unclaimed ? Json() : explain_other_claim(entry, was_ours(entry), workers_.options());
    orphans_.push_back(std::move(orphan));
    return false;
  }

  // The files may have been listed hours ago. Versions are read before the disk, so a file that returns and is
  // published shows in one of the two.
  void look_again() {
    std::mutex mutex;
    workers_.for_each(options_.deletes ? orphans_.size() : 0, [&](BatchWorker& worker, size_t n) {
      const Key key = orphans_[n].entry->key;
      survey_.read_record_again(worker.peer, key.image);
      std::vector<Claim> receipts = read_receipts(worker.peer, key);
      const std::lock_guard lock(mutex);
      receipts_[key] = std::move(receipts);
    });
    std::map<Collection, Entries> missing;
    for (const Orphan& orphan : orphans_) {
      missing[orphan.collection].push_back(orphan.entry);
    }
    const auto has_lost_file = [&](const Entry& entry) {
      return std::ranges::any_of(entry.note->claims,
                                 [&](const Claim& one) { return selection_.has_lost_file_of(one); });
    };
    for (const auto& [collection, entries] : missing) {
      if (!selection_.whole_folders().at(collection).is_of_urls) {
        blind_spot_ = std::max(blind_spot_, selection_.look_for(those(entries, has_lost_file), collection));
      } else if (options_.deletes && !options_.iiif.empty()) {
        late_problems_ = selection_.read_iiif_again();
      }
    }
  }

  // What the page would have if it took the texts that are lost with `old`. Nothing if it has them.
  std::optional<Texts> inheritance_of(const Entry& old, const File& file, Key page) const {
    const std::optional<Listing>& heir = holdings_.at(page).live;
    if (!heir) {
      return std::nullopt;
    }
    // A page that documents share has the texts of each.
    const bool is_copy = page.image == old.key.image && (old.note->is_moving || old.note->pages == 1);
    Texts texts = heir->texts;
    for (const size_t text : left_out(file)) {
      if (!old.live->texts[text].empty() && (is_copy || texts[text].empty())) {
        texts[text] = old.live->texts[text];
      }
    }
    return texts == heir->texts ? std::nullopt : std::optional(texts);
  }

  // A file with its look may be its copy or its rescan under a new name.
  Json doubt_about_texts(const Entry& old) {
    if (old.live->texts == Texts()) {
      return nullptr;
    }
    if (!find_lookalikes_) {
      index_pages_without_texts();
    }
    std::vector<ImageId> images = find_lookalikes_(old.key.image);
    images.insert(images.begin(), old.key.image);
    Json doubt;
    for (const ImageId image : images) {
      for (const auto& [position, key] : holders_[image]) {
        const File& file = selection_.files[position];
        const std::optional<Texts> texts = inheritance_of(old, file, key);
        if (!texts && image == old.key.image && holdings_.at(key).live) {
          return nullptr;
        }
        if (texts && doubt.is_null()) {
          doubt = explain_possible_rescan(old, image, *texts, selection_, position, options_, workers_.options());
        }
      }
    }
    return doubt;
  }

  // Where its pages are listed. A file that is unreadable or in doubt may still stand for its earlier listings.
  std::vector<Key> keys_of(const File& file) const {
    std::vector<Key> keys;
    for (const Page& page : file.pages) {
      keys.push_back({tag_of(file.name), page.id});
    }
    const bool is_listed = std::ranges::any_of(keys, [&](Key key) { return holdings_.at(key).is_live(); });
    for (const Entry* entry : is_listed ? Entries() : holdings_.named(tag_of(file.name))) {
      if (entry->live && entry->note && entry->note->is_claimed_by(file.collection)) {
        keys.push_back(entry->key);
      }
    }
    return keys;
  }

  // Each costs a request for its look, so it takes only those that lack a kind of text which an orphan has.
  void index_pages_without_texts() {
    Entry all{.live = Listing(), .note = Note()};
    for (const Orphan& orphan : orphans_) {
      std::ranges::transform(all.live->texts, orphan.entry->live->texts, all.live->texts.begin(), std::ranges::max);
    }
    std::vector<ImageId> images;
    const auto add = [&](size_t position, Key page) {
      holders_[page.image].emplace_back(position, page);
      if (inheritance_of(all, selection_.files[position], page)) {
        images.push_back(page.image);
      }
    };
    for (size_t position = 0; position < selection_.files.size(); ++position) {
      for (const Key page : keys_of(selection_.files[position])) {
        add(position, page);
      }
    }
    for (const auto& [collection, entries] : kept_) {
      for (const Entry* entry : entries) {
        if (!selection_.has_file_named(entry->live->name) && awaits_url(*entry)) {
          add(urls_named_[without_hidden_query(entry->live->name)].front() - selection_.files.data(), entry->key);
        }
      }
    }
    find_lookalikes_ = likeness_.finder_among(images);
  }

  void require_whole_sources() {
    for (const auto& [collection, folder] : selection_.whole_folders()) {
      if (!folder.unreadable_part.empty() && (lost_[collection] + kept_[collection].size() > 0 || !folder.is_of_urls)) {
        refuse(fmt::format("not all of {} can be read", folder.unreadable_part.string()));
      }
    }
    if (!orphans_.empty() && !late_problems_.empty()) {
      refuse(late_problems_.front());
    }
    if (!orphans_.empty() && selection_.has_manifest_changed()) {
      refuse("the manifest has changed since it was read; give the command again");
    }
  }

  // Another disk in the folder's place brings new pictures, which must not outvote the old, in this run or a later one.
  size_t count_kept(Collection collection, uint64_t run_of_loss) {
    const auto is_older = [&](const Entry& entry) { return entry.note && entry.note->since < run_of_loss; };
    return std::ranges::count_if(kept_[collection], [&](const Entry* entry) {
      return survey_.was_in_catalogue(entry->key) &&
             (run_of_loss == 0 || any(holdings_.of(entry->key.image), is_older) ||
              any(holdings_.named(entry->key.name), is_older));
    });
  }

  // The doubt lasts for as long as a listing from before it is missing. Returns why --delete refuses, if it does.
  std::optional<std::string> judge_changed_urls(PeerClient& peer, Collection collection) {
    const uint64_t run =
        selection_.may_hide_placeholder ? survey_.run_number() : read_run_of(peer, Trouble::placeholder, collection);
    const auto missing = std::ranges::find_if(orphans_, [&](const Orphan& orphan) {
      return orphan.collection == collection && orphan.entry->note->since < run &&
             std::ranges::all_of(orphan.claims, &Claim::has_lapsed);
    });
    const bool is_in_doubt = missing != orphans_.end() && !options_.deletes_despite_doubts;
    if (run != 0 && !is_in_doubt && !options_.dry_run) {
      survey_.save_run_of(peer, Trouble::placeholder, collection, 0);
    }
    if (!is_in_doubt || !options_.deletes) {
      return std::nullopt;
    }
    return fmt::format(
        "URLs have changed, and a new one may serve a placeholder for {}. If none does, add --force. A column "
        "\"listing name\" tells the rows apart whatever their URLs",
        missing->entry->live->name);
  }

  void judge_losses() {
    PeerClient peer(workers_.options());
    std::string refusal;
    for (const auto& [collection, folder] : selection_.whole_folders()) {
      if (!folder.unreadable_part.empty()) {
        continue;
      }
      if (folder.is_of_urls) {
        refusal = judge_changed_urls(peer, collection).value_or(refusal);
      }
      const uint64_t noted = read_run_of(peer, Trouble::loss, collection);
      const Loss loss{.lost = lost_[collection], .kept = count_kept(collection, noted)};
      const bool is_in_doubt = loss.is_great() && !options_.deletes_despite_doubts;
      if (is_in_doubt != (noted != 0) && !options_.dry_run) {
        survey_.save_run_of(peer, Trouble::loss, collection, is_in_doubt ? survey_.run_number() : 0);
      }
      if (is_in_doubt && options_.deletes) {
        refusal = fmt::format("{} of the {} from {} would go. If that is right, add --force", loss.lost,
                              counted(loss.lost + loss.kept, "listing"), folder.path.string());
      }
    }
    if (!refusal.empty()) {
      refuse(refusal);
    }
  }

  void require_no_hiding_place() {
    const auto may_go = [](const Orphan& orphan) { return orphan.doubt.is_null(); };
    if (options_.deletes_despite_doubts || std::ranges::none_of(orphans_, may_go)) {
      return;
    }
    require_all_files_known(selection_, holdings_);
    if (!blind_spot_.empty()) {
      refuse(fmt::format("{} is empty or a link, so its disk may only be away. If its files are gone, add --force",
                         as_utf8(blind_spot_.string())));
    }
  }

  enum class Fate : uint8_t { kept, ended, overtaken };

  Fate give_up(PeerClient& peer, const Orphan& orphan) {
    Note note = *orphan.entry->note;
    note.claims = orphan.claims;
    if (options_.dry_run) {
      return Fate::kept;
    }
    if (orphan.doubt.is_null()) {
      return end(peer, survey_, *orphan.entry, note) ? Fate::ended : Fate::overtaken;
    }
    return note == orphan.entry->note || survey_.save_unless_changed(peer, {{orphan.entry->key, note}})
               ? Fate::kept
               : Fate::overtaken;
  }

  void remove(Batch& batch) {
    std::vector<Fate> fates(orphans_.size());
    size_t overtaken = 0;
    workers_.for_each(
        orphans_.size(), [&](BatchWorker& worker, size_t n) { fates[n] = give_up(worker.peer, orphans_[n]); },
        [&](size_t n) {
          Json& listing = batch.summary()["gone"][n];
          listing["removed"] = fates[n] == Fate::ended;
          const bool may_go = orphans_[n].doubt.is_null();
          overtaken += fates[n] == Fate::overtaken ? 1 : 0;
          if (!workers_.options().json) {
            const char* verb = fates[n] == Fate::ended      ? "removed"
                               : may_go && options_.dry_run ? "would remove"
                                                            : "keeps";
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
      throw CommandError("bad_request", fmt::format("--delete keeps {} whose texts another file may need",
                                                    counted(awaited_rescans_, "listing")));
    }
  }

  Selection& selection_;
  const Plan& plan_;
  Survey& survey_;
  Likeness& likeness_;
  const PublishOptions& options_;
  Workers& workers_;
  // Only deletions change the survey.
  const Holdings before_deletions_ = options_.deletes ? survey_.holdings() : Holdings();
  const Holdings& holdings_ = options_.deletes ? before_deletions_ : survey_.holdings_in_place();
  const std::set<ImageId> disputed_ = disputed_images(selection_, plan_);
  std::map<std::string, std::vector<size_t>> files_named_;
  std::map<std::string_view, std::vector<const File*>> urls_named_;
  std::map<ImageId, size_t> listed_names_showing_;
  std::vector<Orphan> orphans_;
  std::map<Key, std::vector<Claim>> receipts_;
  std::filesystem::path blind_spot_;
  // Of the second reading of IIIF documents.
  std::vector<std::string> late_problems_;
  std::map<Collection, Entries> kept_;
  std::map<Collection, size_t> lost_;
  size_t awaited_rescans_ = 0;
  // These two are made when first needed. The second has the files' positions.
  Likeness::Finder find_lookalikes_;
  std::map<ImageId, std::vector<std::pair<size_t, Key>>> holders_;
};

}  // namespace

void note_great_losses(PeerClient& peer, const Selection& selection, const Holdings& holdings, Survey& survey) {
  std::map<Collection, Loss> losses;
  for (const auto& [key, entry] : holdings.all()) {
    for (const Claim& claim : entry.live&& entry.note ? entry.note->claims : std::vector<Claim>()) {
      if (selection.speaks_for(claim) && !claim.has_lapsed) {
        Loss& loss = losses[claim.collection];
        ++(selection.has_file_named(entry.live->name) ? loss.kept : loss.lost);
      }
    }
  }
  for (const auto& [collection, loss] : losses) {
    if (loss.is_great() && read_run_of(peer, Trouble::loss, collection) == 0) {
      survey.save_run_of(peer, Trouble::loss, collection, survey.run_number());
    }
  }
}

void settle_orphans(Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness,
                    const PublishOptions& options, Workers& workers, Batch& batch) {
  Orphans(selection, plan, survey, likeness, options, workers).settle(batch);
}

}  // namespace mosaic::app::client::sync
