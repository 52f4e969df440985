// What founding, repair and balancing agree on.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// Members come from the peers nearest the range, so that a lost route can be found by asking there. There are more of
// them only where these are on too few machines.
inline constexpr size_t kNeighbourhood = 48;
inline constexpr size_t kWidestNeighbourhood = 512;

// From this many regions on, a range must keep its majority without any one of them.
inline constexpr size_t kRegionsToSpareOne = 3;
inline constexpr size_t kMostVotesInARegion = kVoters / 2;

// Of a range's holders, so many are on machines that stay up. Part-time ones may all go off at once.
inline constexpr size_t kSteadyHolders = 2;

// The depth that gives a network of this size about two ranges for each peer.
inline uint8_t natural_depth(size_t peers) {
  constexpr int kShallowest = 4;
  return std::max<int>(kShallowest, std::lround(std::log2(2.0 * static_cast<double>(std::max<size_t>(peers, 1)))));
}

inline bool includes(const std::vector<PeerInfo>& peers, PeerId id) {
  return std::ranges::count(peers, id, &PeerInfo::id) > 0;
}

// How many machines or regions the peers are in.
inline size_t distinct(const std::vector<PeerInfo>& peers, uint32_t PeerInfo::* label) {
  std::set<uint32_t> labels;
  std::ranges::transform(peers, std::inserter(labels, labels.end()), label);
  return labels.size();
}

// Whether seven of the peers could vote, and keep their majority without any one region.
inline bool can_spare_any_region(const std::vector<PeerInfo>& peers) {
  std::map<uint32_t, size_t> votes;
  const auto may_vote = [&](const PeerInfo& peer) { return ++votes[peer.region] <= kMostVotesInARegion; };
  return std::cmp_greater_equal(std::ranges::count_if(peers, may_vote), kVoters);
}

// The machines and regions that some peers are in, and how many of the peers stay up, each counted only as far as a
// range has use for it. The earlier fields matter more.
struct Spread {
  Spread() = default;
  Spread(size_t on_machines, size_t in_regions)
      : machines(std::min(on_machines, kHolders)), steady(kSteadyHolders), regions(std::min(in_regions, kHolders)) {}
  explicit Spread(const std::vector<PeerInfo>& peers)
      : Spread(distinct(peers, &PeerInfo::machine), distinct(peers, &PeerInfo::region)) {
    if (std::ranges::any_of(peers, &PeerInfo::is_part_time)) {
      steady = std::min<size_t>(std::ranges::count(peers, false, &PeerInfo::is_part_time), kSteadyHolders);
    }
  }

  bool falls_short_of(Spread other) const {
    return machines < other.machines || steady < other.steady || regions < other.regions;
  }
  auto operator<=>(const Spread&) const = default;

  size_t machines = 0;
  size_t steady = 0;
  size_t regions = 0;
};

// Up to `count` of the peers, the earlier ones first, and on as many machines and in as many regions as can be. Enough
// to be a range's voters can also spare any region, if all of them can.
inline std::vector<PeerInfo> varied(const std::vector<PeerInfo>& peers, size_t count) {
  std::vector<PeerInfo> chosen;
  const auto take_new = [&](auto label, size_t most_in_region) {
    for (const PeerInfo& peer : peers) {
      if (chosen.size() < count && std::ranges::count(chosen, peer.*label, label) == 0 &&
          std::cmp_less(std::ranges::count(chosen, peer.region, &PeerInfo::region), most_in_region)) {
        chosen.push_back(peer);
      }
    }
  };
  take_new(&PeerInfo::machine, 1);
  if (count >= kVoters && can_spare_any_region(peers)) {
    for (size_t most = 2; most <= kMostVotesInARegion + 1; ++most) {
      take_new(&PeerInfo::machine, most);
      take_new(&PeerInfo::id, most);
    }
  }
  take_new(&PeerInfo::machine, count);
  take_new(&PeerInfo::id, count);
  return chosen;
}

}  // namespace mosaic::dht
