// What founding, repair and balancing agree on.
#pragma once

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

#include "dht/config.h"
#include "dht/directory/landscape.h"

namespace mosaic::dht {

// The depth that gives a network of this size about two ranges for each peer.
inline uint8_t natural_depth(size_t peers) {
  constexpr int kShallowest = 4;
  return std::max<int>(kShallowest, std::lround(std::log2(2.0 * static_cast<double>(std::max<size_t>(peers, 1)))));
}

inline bool includes(const std::vector<PeerInfo>& peers, PeerId id) {
  return std::ranges::count(peers, id, &PeerInfo::id) > 0;
}

// How many machines, regions or areas the peers are in.
inline size_t distinct(const std::vector<PeerInfo>& peers, uint32_t PeerInfo::* label) {
  std::set<uint32_t> labels;
  std::ranges::transform(peers, std::inserter(labels, labels.end()), label);
  return labels.size();
}

}  // namespace mosaic::dht
