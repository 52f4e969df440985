#include "app/client/sync/looks.h"

#include <memory>

#include "app/client/sync/notes.h"

namespace mosaic::app::client::sync {

using search::ImageId;

void Looks::add(ImageId image, Look look) {
  const std::lock_guard lock(mutex_);
  if (std::optional<Look>& known = known_[image]; !known) {
    known = std::move(look);
  }
}

const Look* Looks::fetch(PeerClient& peer, ImageId image) {
  std::unique_lock lock(mutex_);
  if (!known_.contains(image)) {
    lock.unlock();
    std::optional<Look> look = may_fetch_ ? read_look(peer, image) : std::nullopt;
    lock.lock();
    known_.emplace(image, std::move(look));
  }
  const std::optional<Look>& look = known_.at(image);
  return look ? &*look : nullptr;
}

const Look* Looks::fetch(ImageId image) {
  const std::lock_guard lock(peer_mutex_);
  return fetch(peer_, image);
}

Looks::Index Looks::index_of(const std::vector<ImageId>& candidates) {
  std::vector<const Look*> looks(candidates.size());
  workers_.for_each(looks.size(), [&](BatchWorker& worker, size_t n) { looks[n] = fetch(worker.peer, candidates[n]); });
  static const Look kBlank;
  std::ranges::replace(looks, nullptr, &kBlank);
  return [candidates, index = std::make_shared<LookIndex>(std::move(looks))](const Look& look) {
    std::vector<ImageId> found;
    for (const size_t place : index->find(look)) {
      found.push_back(candidates[place]);
    }
    return found;
  };
}

Resemblance Looks::compare(ImageId page, ImageId other) {
  const Look* ours = fetch(page);
  const Look* theirs = fetch(other);
  return ours != nullptr && theirs != nullptr ? compare_looks(*ours, *theirs) : Resemblance();
}

Likeness::Finder Looks::finder_among(const std::vector<ImageId>& candidates) {
  if (candidates.empty()) {
    return [](ImageId) { return std::vector<ImageId>(); };
  }
  return [this, index = index_of(candidates)](ImageId image) {
    const Look* look = fetch(image);
    return look != nullptr ? index(*look) : std::vector<ImageId>();
  };
}

}  // namespace mosaic::app::client::sync
