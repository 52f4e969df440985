#include "app/client/sync/remains.h"

#include <algorithm>

namespace mosaic::app::client::sync {

RemainsFinder::RemainsFinder(const std::vector<RemovedFile>& files, Workers& workers, Looks& looks)
    : files_(files),
      workers_(workers),
      looks_(looks),
      catalogue_(std::async(std::launch::deferred, &RemainsFinder::read_catalogue, this)) {}

void RemainsFinder::read_catalogue() {
  PeerClient peer(workers_.options());
  survey_.read_catalogue(peer);
  for (const RemovedFile& file : files_) {
    noted_at_[file.place];
  }
  std::set<Collection> here;
  std::set<Collection> elsewhere;
  const Holdings holdings = survey_.holdings();
  for (const auto& [key, entry] : holdings.all()) {
    has_unnoted_ |= entry.is_unnoted();
    if (entry.note && noted_at_.contains(entry.note->place)) {
      noted_at_[entry.note->place].push_back(key);
      here.insert(entry.note->collection);
    } else if (entry.note && entry.live) {
      elsewhere.insert(entry.note->collection);
    }
  }
  has_other_places_ = std::ranges::any_of(here, [&](Collection one) { return elsewhere.contains(one); });
}

bool RemainsFinder::leaves_nothing(PeerClient& peer, const RemovedFile& file) {
  catalogue_.get();
  for (const std::string& name : has_unnoted_ ? file.listed_as : std::set<std::string>()) {
    survey_.read_endings(peer, {.name = name});
  }
  std::vector<Entry> near = survey_.named(tag_of(file.name));
  for (const ImageId image : file.images) {
    survey_.read_record(peer, image);
    for (const Entry& own : survey_.of(image)) {
      std::ranges::copy(survey_.named(own.key.name), std::back_inserter(near));
    }
  }
  for (const Key key : noted_at_.at(file.place)) {
    survey_.read_if_unfinished(peer, key);
    near.push_back(survey_.at(key));
  }
  const auto is_other = [&](const Entry& entry) {
    return !file.images.contains(entry.key.image) &&
           (entry.live || std::ranges::any_of(survey_.of(entry.key.image), &Entry::is_unnoted));
  };
  if (!has_other_places_ && std::ranges::none_of(near, is_other)) {
    return true;
  }
  // The plan would fetch these looks one by one.
  for (const ImageId image : file.images) {
    looks_.fetch(peer, image);
  }
  return false;
}

std::vector<Remains> RemainsFinder::find_remains() {
  Holdings holdings = survey_.holdings();
  // A twin's record may have been read before the other twin had removed it.
  for (const RemovedFile& file : files_) {
    for (const ImageId image : file.images) {
      for (const Entry* entry : holdings.of(image)) {
        holdings.end(entry->key, entry->live ? Ending::removed : entry->ending);
      }
    }
  }
  return plan_removal(files_, holdings, looks_);
}

}  // namespace mosaic::app::client::sync
