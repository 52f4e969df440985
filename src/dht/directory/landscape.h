// Which machines, regions and areas a network has, and what that asks of a range. See docs/peers.md.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "dht/config.h"
#include "dht/directory/headcount.h"

namespace mosaic::dht {

// From this many regions or large areas on, a range must keep its majority without any one of them.
inline constexpr size_t kRegionsToSpareOne = 3;
// For the peers that one hazard stops together.
inline constexpr size_t kMostVotesTogether = kVoters / 2;
// Of a range's holders, so many are on machines that stay up. Part-time ones may all go off at once.
inline constexpr size_t kSteadyHolders = 2;

// The PeerInfo::region of a peer without a label.
uint32_t no_region();

// Whether a group of that size could have a copy of every range, for at most twice its share. One that `was_large` is
// given some slack, so that nothing changes back and forth with a few peers.
bool is_large(size_t group, size_t peers, bool was_large);

// What stops many peers at once. The earlier ones are the more likely.
enum class Hazard : uint8_t { night, machine, region, area };
inline constexpr std::array kHazards = {Hazard::night, Hazard::machine, Hazard::region, Hazard::area};
inline constexpr std::array kRegionalHazards = {Hazard::region, Hazard::area};

// The same for all the peers that it stops together. Nothing if it spares this one.
std::optional<uint32_t> group_of(Hazard hazard, const PeerInfo& peer);
// How many of `peers` it would stop along with `peer`.
size_t stopped_with(Hazard hazard, const PeerInfo& peer, const std::vector<PeerInfo>& peers);
// Whether a majority of them is left, whichever group it stops.
bool outlast(Hazard hazard, const std::vector<PeerInfo>& voters);

// How widely some holders are spread, with each field counted only as far as a range has use for it. The earlier fields
// matter more.
struct Spread {
  size_t machines = 0;
  size_t steady = 0;
  size_t regions = 0;
  // Large ones.
  size_t areas = 0;

  bool falls_short_of(Spread other) const {
    return machines < other.machines || steady < other.steady || regions < other.regions || areas < other.areas;
  }
  auto operator<=>(const Spread&) const = default;
};

class Landscape {
 public:
  Landscape() = default;
  // With regions of one size, and no areas.
  Landscape(size_t machines, size_t regions)
      : machines_(machines), regions_(regions), regions_to_hold_(std::min(regions, kHolders)) {}
  explicit Landscape(const std::vector<PeerInfo>& peers);

  // Unless it `may_grow`, no small group becomes a large one: in an outage they only seem to have grown.
  void update(size_t machines, const Headcount& regions, const Headcount& areas, bool may_grow);

  size_t machines() const { return machines_; }
  size_t large_areas() const { return large_areas_.size(); }
  bool is_large_area(uint32_t area) const { return share_of(area) > 0; }
  // Whether ranges try to keep their majorities through it.
  bool guards_against(Hazard hazard) const;
  // Whether they do, and it would stop `most` of the voters along with the peer.
  bool would_tip(Hazard hazard, const PeerInfo& peer, const std::vector<PeerInfo>& voters, size_t most) const {
    return guards_against(hazard) && stopped_with(hazard, peer, voters) >= most;
  }

  Spread spread_of(const std::vector<PeerInfo>& holders) const;
  // Whether a move would cost the range some of its spread, or its copy in a group that is nearly large. That slack
  // rests on no memory, since peers that remembered differently would undo each other's moves for ever.
  bool is_narrower(const std::vector<PeerInfo>& after, const std::vector<PeerInfo>& before) const;
  // What a range tries to reach.
  Spread widest() const;
  // How many times that many holders in the area make up its share of `holders`, rounded down.
  size_t fullness(uint32_t area, size_t holders_there, size_t holders) const;
  // Up to `count` of the peers, the earlier ones first, and as widely spread as can be.
  std::vector<PeerInfo> varied(const std::vector<PeerInfo>& peers, size_t count) const;

 private:
  struct LargeArea {
    uint32_t area = 0;
    double share = 0;
  };

  // Zero for a small one.
  double share_of(uint32_t area) const;

  size_t machines_ = 0;
  size_t regions_ = 0;
  // In so many can every range have a holder, with none at over twice its share.
  size_t regions_to_hold_ = 0;
  std::vector<LargeArea> large_areas_;
  // The same two, with the groups that are nearly large.
  size_t regions_to_keep_ = 0;
  std::vector<uint32_t> areas_to_keep_;
};

}  // namespace mosaic::dht
