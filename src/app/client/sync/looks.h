// The looks that one command needs: those of the files that it has read, and others from the network.
#pragma once

#include <map>
#include <mutex>

#include "app/client/sync/look.h"
#include "app/client/workers.h"

namespace mosaic::app::client::sync {

// Thread-safe. The calls of Likeness fetch a missing look over one shared connection.
class Looks : public Likeness {
 public:
  explicit Looks(Workers& workers) : workers_(workers), peer_(workers.options()) {}

  // As if no sync had noted any. REQUIRES: it comes before all other calls.
  void fetch_nothing() { may_fetch_ = false; }
  void add(search::ImageId image, Look look);
  // Null if no sync has noted it. It stays valid.
  const Look* fetch(PeerClient& peer, search::ImageId image);

  // Those of the candidates that a look is like. The result is thread-safe.
  using Index = std::function<std::vector<search::ImageId>(const Look&)>;
  Index index_of(const std::vector<search::ImageId>& candidates);

  Resemblance compare(search::ImageId page, search::ImageId other) override;
  Finder finder_among(const std::vector<search::ImageId>& candidates) override;

 private:
  const Look* fetch(search::ImageId image);

  Workers& workers_;
  bool may_fetch_ = true;
  std::mutex peer_mutex_;
  PeerClient peer_;
  std::mutex mutex_;
  std::map<search::ImageId, std::optional<Look>> known_;
};

}  // namespace mosaic::app::client::sync
