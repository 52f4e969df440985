// What founding, repair and balancing agree on.
#pragma once

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// Members come from the peers nearest the range, so that a lost route can be found by asking there. There are more of
// them only where these are on too few machines.
inline constexpr size_t kNeighbourhood = 48;
inline constexpr size_t kWidestNeighbourhood = 512;

// The depth that gives a network of this size about two ranges for each peer.
inline uint8_t natural_depth(size_t peers) {
  constexpr int kShallowest = 4;
  return std::max<int>(kShallowest, std::lround(std::log2(2.0 * static_cast<double>(std::max<size_t>(peers, 1)))));
}

// How many machines or regions the peers are in.
inline size_t distinct(const std::vector<PeerInfo>& peers, uint32_t PeerInfo::* label) {
  std::set<uint32_t> labels;
  std::ranges::transform(peers, std::inserter(labels, labels.end()), label);
  return labels.size();
}

// The machines and regions that some peers are in, counted only as far as a range has use for them. More machines are
// better, and then more regions.
struct Spread {
  Spread() = default;
  Spread(size_t on_machines, size_t in_regions)
      : machines(std::min(on_machines, kHolders)), regions(std::min(in_regions, kHolders)) {}
  explicit Spread(const std::vector<PeerInfo>& peers)
      : Spread(distinct(peers, &PeerInfo::machine), distinct(peers, &PeerInfo::region)) {}

  bool falls_short_of(Spread other) const { return machines < other.machines || regions < other.regions; }
  auto operator<=>(const Spread&) const = default;

  size_t machines = 0;
  size_t regions = 0;
};

// Up to `count` of the peers, the earlier ones first, and on as many machines and in as many regions as can be.
inline std::vector<PeerInfo> varied(const std::vector<PeerInfo>& peers, size_t count) {
  std::vector<PeerInfo> chosen;
  const auto take_new = [&](auto... labels) {
    for (const PeerInfo& peer : peers) {
      if (chosen.size() < count && ((std::ranges::count(chosen, peer.*labels, labels) == 0) && ...)) {
        chosen.push_back(peer);
      }
    }
  };
  take_new(&PeerInfo::region, &PeerInfo::machine);
  take_new(&PeerInfo::machine);
  take_new(&PeerInfo::id);
  return chosen;
}

}  // namespace mosaic::dht
