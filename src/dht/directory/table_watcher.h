#pragma once

#include <span>

#include "dht/peer_info.h"

namespace mosaic::dht {

// Is told of each change to a directory's tables, just after it. It may read them, but not change them.
class TableWatcher {
 public:
  virtual ~TableWatcher() = default;
  // Its row is new, altered or forgotten.
  virtual void peer_changed(PeerId peer) = 0;
  virtual void route_added(Range range, std::span<const PeerId> holders) = 0;
  // A route is erased before another takes its place.
  virtual void route_erased(Range range, std::span<const PeerId> holders) = 0;
};

}  // namespace mosaic::dht
