#include "app/client/sync/plan.h"

#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

class Planner {
 public:
  Planner(std::span<const File> files, Holdings& holdings, const Run& run, Likeness& likeness)
      : now_(files, holdings, run, likeness) {}

  // One step can settle what another doubted, so they repeat until nothing more follows.
  Plan plan() {
    find_names_from_before_notes();
    forestall_endings();
    for (size_t stages = SIZE_MAX; stages != plan_.stages.size(); is_first_round_ = false) {
      stages = plan_.stages.size();
      plan_.doubts.clear();
      for (const auto step : {&Planner::list, &Planner::end_old_names, &Planner::replace, &Planner::withdraw}) {
        (this->*step)();
        if (!stage_.empty()) {
          plan_.stages.push_back(std::exchange(stage_, {}));
        }
      }
    }
    for (auto& [file, keys] : plan_.leftovers) {
      std::erase_if(keys, [&](Key key) { return !now_.holdings.at(key).live; });
    }
    return std::move(plan_);
  }

 private:
  bool goes_on(const File& file) const {
    return !file.pages.empty() && !file.has_failed && !plan_.doubts.contains(now_.place_of(file));
  }

  // Only a first round sends what is there already.
  void add(Write write) {
    if (write.kind != Write::Kind::put || write.replaces || now_.holdings.at(write.key).live != write.listing ||
        (is_first_round_ && now_.files[write.file].must_be_sent)) {
      write.apply_to(now_.holdings);
      stage_.push_back(std::move(write));
    }
  }

  template <typename Step>
  std::vector<Write> unless_in_doubt(const File& file, const Step& step) {
    try {
      return step();
    } catch (const Doubt& doubt) {
      plan_.doubts[now_.place_of(file)].push_back(doubt);
      return {};
    }
  }

  void find_names_from_before_notes() {
    for (const auto& [key, entry] : now_.holdings.all()) {
      if (!entry.is_unnoted() || !now_.files_named(key.name).empty()) {
        continue;
      }
      for (const File* file : now_.holders_of(key.image)) {
        if (!now_.run.is_alone && now_.holdings.at({now_.name_of(*file), key.image}).is_unnoted()) {
          plan_.leftovers[now_.place_of(*file)].insert(key);
          break;
        }
      }
    }
  }

  // Another sync may be about to end a file's listing, on condition of its version. So that is sent again.
  void forestall_endings() {
    for (const auto& [key, entry] : now_.holdings.all()) {
      if (entry.live && entry.live->state == Listing::State::saved && entry.note && entry.note->announces_ending() &&
          now_.file_with(key) != nullptr) {
        Listing listing = *entry.live;
        listing.state = Listing::State::unfinished;
        now_.holdings.put(key, std::move(listing));
      }
    }
  }

  // All files are judged by the same holdings, so their order does not matter.
  void list() {
    std::vector<Write> writes;
    for (const File* file : now_.files_by_name()) {
      if (goes_on(*file)) {
        std::ranges::move(unless_in_doubt(*file, [&] { return list_file(now_, *file); }), std::back_inserter(writes));
      }
    }
    std::ranges::stable_sort(writes, {}, &Write::file);
    puts_.clear();
    for (Write& write : writes) {
      const size_t place = stage_.size();
      add(std::move(write));
      if (place < stage_.size() && stage_.back().kind == Write::Kind::put) {
        puts_[stage_.back().key] = {plan_.stages.size(), place};
      }
    }
  }

  void end_old_names() {
    for (const auto& [key, old] : now_.holdings.all()) {
      if (!old.note || !old.note->is_moving || !now_.is_loose(old)) {
        continue;
      }
      const Entries homes = homes_of(old);
      const auto successors = now_.files_named(key.name);
      if (homes.empty() || awaits_rescan(now_, old) ||
          !std::ranges::all_of(successors, [&](const File* file) { return goes_on(*file); })) {
        continue;
      }
      const Entries heirs = those(homes, [&](const Entry& home) { return now_.lives_on(old, {&home}); });
      if (!heirs.empty()) {
        end_old_name(old, heirs, homes.size() > 1 && successors.empty());
      } else if (successors.empty()) {
        plan_.leftovers[now_.place_of(*now_.file_with(homes.front()->key))].insert(key);
      }
    }
  }

  // An image's listings have little room, so each of its twins may end an old name as soon as it has its new one.
  void end_old_name(const Entry& old, const Entries& heirs, bool may_follow_put) {
    const auto heir = std::ranges::find_if(heirs, [&](const Entry* one) {
      const auto put = puts_.find(one->key);
      return may_follow_put && put != puts_.end() && !heirs_of_old_names_.contains(one->key) &&
             plan_.stages[put->second.first][put->second.second].continues.contains(old.key);
    });
    const Key home = (heir == heirs.end() ? heirs.front() : *heir)->key;
    Write end{.kind = Write::Kind::end,
              .file = now_.place_of(*now_.file_with(home)),
              .key = old.key,
              .cause = Write::Cause::moved};
    if (heir == heirs.end()) {
      add(std::move(end));
      return;
    }
    heirs_of_old_names_.insert(home);
    Stage& stage = plan_.stages[puts_.at(home).first];
    // So far only another twin may have marked it as moving.
    stage.push_back({.kind = Write::Kind::note, .file = end.file, .key = old.key, .note = *old.note});
    stage.emplace_back(std::move(end)).apply_to(now_.holdings);
  }

  // The listings of the files that now hold its picture.
  Entries homes_of(const Entry& old) const {
    Entries homes;
    for (const File* file : now_.holders_of(old.key.image)) {
      for (const Page& page : file->pages) {
        if (page.is(old.key.image) && !page.strangers.contains(old.key) && goes_on(*file) &&
            Situation::is_ours(old, *file)) {
          homes.push_back(&now_.entry_of(*file, page));
        }
      }
    }
    return those(homes, &Entry::is_live);
  }

  // Each ending is judged after the one before, or two listings could each rely on the other.
  void replace() {
    std::set<NameTag> with_other_images;
    for (const auto& [key, entry] : now_.holdings.all()) {
      if (entry.live && now_.file_with(key) == nullptr) {
        with_other_images.insert(key.name);
      }
    }
    for (const File& file : now_.files) {
      if (!goes_on(file) || !now_.run.only_pages.empty() || !with_other_images.contains(now_.name_of(file))) {
        continue;
      }
      let_go_of_shared_images(file);
      Entries olds = now_.former_listings(file);
      if (now_.run.replace) {
        std::ranges::copy(now_.earlier_images(file), std::back_inserter(olds));
      }
      // Those that have a rescan come first, and leave the remaining pages to the others.
      std::ranges::stable_partition(olds, [&](const Entry* old) { return now_.has_page_like(file, *old); });
      for (const Entry* old : olds) {
        std::vector<Write> writes = unless_in_doubt(file, [&] { return supersede(now_, file, *old); });
        if (!writes.empty() && writes.front().kind == Write::Kind::note) {
          // The ending must not be merged into a stage before its note's.
          puts_.erase(writes.back().key);
        }
        for (Write& write : writes) {
          add_or_merge(std::move(write));
        }
      }
    }
  }

  // The file's pages have their texts by now.
  void let_go_of_shared_images(const File& file) {
    for (const Entry* old : now_.shared_earlier_images(file)) {
      Note note = *old->note;
      for (Claim& claim : note.claims) {
        claim.has_lapsed |= claim.collection == file.collection;
      }
      add({.kind = Write::Kind::note, .file = now_.place_of(file), .key = old->key, .note = note});
    }
  }

  // A rescan is sent once, and ends its earlier scan as it is listed.
  void add_or_merge(Write write) {
    const auto put = puts_.extract(write.key);
    if (put.empty() || !write.replaces || (write.cause == Write::Cause::replaced && now_.is_held(*write.replaces))) {
      add(std::move(write));
      return;
    }
    write.apply_to(now_.holdings);
    Write& first = plan_.stages[put.mapped().first][put.mapped().second];
    write.continues.merge(first.continues);
    write.kept_texts = first.kept_texts;
    first = std::move(write);
  }

  // Any one listing with a thumbnail serves it, so --no-thumbnails also covers old names and earlier scans.
  void withdraw() {
    if (!now_.run.no_thumbnails) {
      return;
    }
    for (const auto& [key, entry] : now_.holdings.all()) {
      if (entry.live && entry.live->state != Listing::State::lost && !is_withdrawn(entry) &&
          now_.file_with(key) == nullptr) {
        if (const File* file = file_behind(entry); file != nullptr && !file->has_failed) {
          add({.kind = Write::Kind::withdraw, .file = now_.place_of(*file), .key = key});
        }
      }
    }
  }

  // The file that has this listing's picture or a later scan of it, or null.
  const File* file_behind(const Entry& entry) {
    if (!entry.note) {
      return file_behind_unnoted(entry.key);
    }
    for (const File* file : now_.files_named(entry.key.name)) {
      if (may_be_earlier_image(entry, *file) && now_.has_page_like(*file, entry)) {
        return file;
      }
    }
    for (const Claim& claim : entry.note->claims) {
      for (const File* file : now_.files_from(claim.place)) {
        if (now_.has_page_like(*file, entry)) {
          return file;
        }
      }
    }
    if (!now_.is_loose(entry)) {
      return nullptr;
    }
    if (now_.is_held(entry.key.image)) {
      return now_.holders_of(entry.key.image).front();
    }
    if (!held_) {
      held_ = now_.likeness.finder_among(now_.held_images());
    }
    const std::vector<ImageId> rescans = held_(entry.key.image);
    return rescans.empty() ? nullptr : now_.holders_of(rescans.front()).front();
  }

  // A file that only may be behind it is in doubt.
  const File* file_behind_unnoted(Key key) {
    if (now_.is_held(key.image)) {
      return now_.holders_of(key.image).front();
    }
    const File* suspect = nullptr;
    for (const Entry* entry : now_.holdings.of(key.image)) {
      for (const File* file : now_.files_named(entry->key.name)) {
        if (!file->unnoted_copies.contains(key.image)) {
          continue;
        }
        if (entry->note ? may_be_earlier_image(*entry, *file) : now_.is_claimed_by(*file, key.image)) {
          return file;
        }
        suspect = entry->note ? suspect : file;
      }
    }
    if (suspect != nullptr) {
      std::vector<Doubt>& doubts = plan_.doubts[now_.place_of(*suspect)];
      if (std::ranges::count(doubts, key, &Doubt::other) == 0) {
        doubts.push_back({.kind = Doubt::Kind::unnoted_thumbnail, .other = key});
      }
    }
    return nullptr;
  }

  Situation now_;
  Plan plan_;
  Stage stage_;
  bool is_first_round_ = true;
  // The stage and the place of each put that this round's listing made.
  std::map<Key, std::pair<size_t, size_t>> puts_;
  std::set<Key> heirs_of_old_names_;
  Likeness::Finder held_;
};

}  // namespace

bool Page::is(ImageId image) const { return image == id || std::ranges::count(former_ids, image) > 0; }

std::optional<Key> Write::ended_key() const {
  return replaces ? std::optional(Key{key.name, *replaces}) : kind == Kind::end ? std::optional(key) : std::nullopt;
}

void Write::apply_to(Holdings& holdings) const {
  if (kind == Kind::note) {
    holdings.note(key, note);
  } else if (kind == Kind::put) {
    holdings.put(key, listing);
  } else if (kind == Kind::withdraw) {
    Listing withdrawn = *holdings.at(key).live;
    withdrawn.is_withdrawn = true;
    holdings.put(key, std::move(withdrawn));
  }
  if (const std::optional<Key> ended = ended_key()) {
    holdings.end(*ended, Ending::replaced);
  }
}

Plan make_plan(std::span<const File> files, Holdings& holdings, const Run& run, Likeness& likeness) {
  const Holdings::Rehearsal rehearsal(holdings);
  return Planner(files, holdings, run, likeness).plan();
}

std::vector<ImageId> watched_images(const Holdings& holdings, const Run& run) {
  std::set<ImageId> images;
  for (const auto& [key, entry] : holdings.all()) {
    const auto has_only_moved = [&] { return entry.note->is_moving && any(holdings.of(key.image), &Entry::is_live); };
    if (entry.note && (entry.live ? is_withdrawn(entry) && !run.no_thumbnails : !has_only_moved())) {
      images.insert(key.image);
    }
  }
  return {images.begin(), images.end()};
}

bool may_be_earlier_image(const Entry& entry, const File& file) {
  if (file.naming == Naming::shared) {
    return entry.note && entry.note->place == file.place;
  }
  return !entry.note || entry.note->collection == file.collection || file.has_chosen_name();
}

}  // namespace mosaic::app::client::sync
