#pragma once

#include <algorithm>

#include "dht/context.h"

namespace mosaic::dht {

// How long a busy holder gathers writes before it passes them on and syncs. The more peers there are, the less of each
// publish one of them gets, and the longer a batch takes to gather.
inline Duration flush_interval(const Context& context) {
  constexpr Duration kForEachPeer = 500us;
  return std::clamp<Duration>(kForEachPeer * static_cast<int64_t>(context.directory.peer_count()), 40ms, 270ms);
}

}  // namespace mosaic::dht
