#include "app/client/sync/removal_plan.h"

#include "app/client/sync/situation.h"

namespace mosaic::app::client::sync {
namespace {

bool is_from(const Entry& entry, const RemovedFile& file) { return entry.note && entry.note->place == file.place; }

class RemovalPlanner {
 public:
  RemovalPlanner(std::span<const RemovedFile> files, const Holdings& holdings, Likeness& likeness)
      : files_(files), holdings_(holdings), likeness_(likeness) {
    for (const RemovedFile& file : files) {
      live_at_[file.place];
      for (const std::string& name : file.listed_as) {
        if (name.ends_with(file.name)) {
          stems_.insert(name.substr(0, name.size() - file.name.size()));
        }
      }
    }
    for (const auto& [key, entry] : holdings.all()) {
      const auto here = entry.note ? live_at_.find(entry.note->place) : live_at_.end();
      if (here != live_at_.end()) {
        collections_.insert(entry.note->collection);
        if (entry.live) {
          here->second.push_back(&entry);
        }
      }
    }
  }

  std::vector<Remains> plan() {
    std::vector<ImageId> strays;
    for (const auto& [key, entry] : holdings_.all()) {
      if (is_stray(entry)) {
        strays.push_back(key.image);
      }
    }
    const Likeness::Finder find_strays = strays.empty() ? nullptr : likeness_.finder_among(strays);
    std::set<Key> reported;
    std::vector<Remains> plan;
    for (const RemovedFile& file : files_) {
      Remains& remains = plan.emplace_back(file.images.empty() ? Remains() : remains_of(file));
      for (const ImageId page : find_strays ? file.images : std::set<ImageId>()) {
        for (const ImageId image : find_strays(page)) {
          for (const Entry* entry : those(holdings_.of(image), [&](const Entry& one) { return is_stray(one); })) {
            if (reported.insert(entry->key).second) {
              remains.doubtful.insert(entry->key);
            }
          }
        }
      }
    }
    return plan;
  }

 private:
  // It was synced from within the folder, from a path that is gone: a file may have been rescanned and renamed.
  bool is_stray(const Entry& entry) const {
    return entry.live && entry.note && collections_.contains(entry.note->collection) &&
           !live_at_.contains(entry.note->place) &&
           std::ranges::any_of(stems_, [&](const std::string& stem) { return entry.live->name.starts_with(stem); });
  }

  bool is_like(const RemovedFile& file, const Entry& entry) const {
    return std::ranges::any_of(file.images, [&](ImageId page) {
      const Resemblance resemblance = likeness_.compare(page, entry.key.image);
      return resemblance.is_alike || (resemblance.has_no_look && is_from(entry, file));
    });
  }

  Remains remains_of(const RemovedFile& file) const {
    Entries own;
    for (const ImageId image : file.images) {
      std::ranges::copy(holdings_.of(image), std::back_inserter(own));
    }
    const Entries synced = those(own, [&](const Entry& entry) { return is_from(entry, file); });
    // If no sync has seen the file as it is, it may have had any of these names.
    std::set<NameTag> names;
    if (synced.empty()) {
      names.insert(tag_of(file.name));
    }
    for (const Entry* entry : synced.empty() ? those(own, &Entry::is_removed) : synced) {
      names.insert(entry->key.name);
    }

    Remains remains;
    for (const Entry* entry : live_at_.at(file.place)) {
      const bool has_its_name = !synced.empty() && names.contains(entry->key.name);
      const bool is_alike = is_like(file, *entry);
      if (has_its_name || is_alike || synced.empty()) {
        (has_its_name && is_alike ? remains.earlier_scans : remains.doubtful).insert(entry->key);
      }
    }
    for (const NameTag name : names) {
      for (const Entry* entry : holdings_.named(name)) {
        if (entry->live && !(entry->note && live_at_.contains(entry->note->place))) {
          const bool is_unrelated = entry->note && !is_stray(*entry) && !is_like(file, *entry);
          (is_unrelated ? remains.namesakes : remains.doubtful).insert(entry->key);
        }
        // An earlier version's rename may have left it an old name.
        if (!entry->note || is_from(*entry, file)) {
          for (const Entry* left : those(holdings_.of(entry->key.image), &Entry::is_unnoted)) {
            remains.doubtful.insert(left->key);
          }
        }
      }
    }
    return remains;
  }

  const std::span<const RemovedFile> files_;
  const Holdings& holdings_;
  Likeness& likeness_;
  // For each file's path, the live listings that were last synced from it.
  std::map<Place, Entries> live_at_;
  std::set<Collection> collections_;
  // What stands before a file's path in its name.
  std::set<std::string> stems_;
};

}  // namespace

std::vector<Remains> plan_removal(std::span<const RemovedFile> files, const Holdings& holdings, Likeness& likeness) {
  return RemovalPlanner(files, holdings, likeness).plan();
}

}  // namespace mosaic::app::client::sync
