// What founding and both kinds of balancing agree on.
#pragma once

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

inline constexpr size_t kMaxExtraHolders = 28;

// The depth that gives a network of this size about two ranges for each peer.
inline uint8_t natural_depth(size_t peers) {
  constexpr int kShallowest = 4;
  return std::max<int>(kShallowest, std::lround(std::log2(2.0 * static_cast<double>(std::max<size_t>(peers, 1)))));
}

inline bool may_split_for_load(const Config& config, size_t peers) {
  // One hot key cannot be divided, so splitting for load has to stop somewhere.
  constexpr int kExtraDepth = 3;
  return config.extra_holders == 0 && config.range.depth < natural_depth(peers) + kExtraDepth;
}

// How many machines or regions the peers are in.
inline size_t distinct(const std::vector<PeerInfo>& peers, uint32_t PeerInfo::* label) {
  std::set<uint32_t> labels;
  std::ranges::transform(peers, std::inserter(labels, labels.end()), label);
  return labels.size();
}

}  // namespace mosaic::dht
