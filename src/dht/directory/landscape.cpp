#include "dht/directory/landscape.h"

#include <functional>

#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

// A copy of every range is a quarter of all copies, which is twice the share of an eighth of the peers.
constexpr size_t kPartsToStayLarge = 2 * kHolders;
constexpr size_t kPartsToBecomeLarge = kPartsToStayLarge - 1;

// A small region bears a copy of a part of the ranges, so several may together bear one of each.
size_t copies_borne(const Headcount& regions, size_t parts) {
  size_t sum = 0;
  for (const auto& [region, peers] : regions.groups()) {
    sum += region == no_region() ? 0 : std::min(parts * peers, regions.total());
  }
  return std::min(sum / std::max<size_t>(regions.total(), 1), kHolders);
}

// Peers that it spares each count as a group, and those that fail the test as none.
template <typename Test>
size_t count_groups(Hazard hazard, const std::vector<PeerInfo>& peers, Test counts) {
  size_t groups = 0;
  for (auto peer = peers.begin(); peer != peers.end(); ++peer) {
    const std::optional<uint32_t> group = group_of(hazard, *peer);
    const auto is_alike = [&](const PeerInfo& other) { return group_of(hazard, other) == group; };
    groups += counts(*peer) && (!group || std::none_of(peers.begin(), peer, is_alike)) ? 1 : 0;
  }
  return groups;
}

bool any(const PeerInfo& /*peer*/) { return true; }

}  // namespace

uint32_t no_region() {
  static const auto region = static_cast<uint32_t>(hash64(""));
  return region;
}

bool is_large(size_t group, size_t peers, bool was_large) {
  return group * (was_large ? kPartsToStayLarge : kPartsToBecomeLarge) >= peers;
}

std::optional<uint32_t> group_of(Hazard hazard, const PeerInfo& peer) {
  switch (hazard) {
    case Hazard::night:
      return peer.is_part_time ? std::optional(0U) : std::nullopt;
    case Hazard::machine:
      return peer.machine;
    case Hazard::region:
      return peer.region != no_region() ? std::optional(peer.region) : std::nullopt;
    case Hazard::area:
      break;
  }
  return peer.area;
}

size_t stopped_with(Hazard hazard, const PeerInfo& peer, const std::vector<PeerInfo>& peers) {
  const std::optional<uint32_t> group = group_of(hazard, peer);
  return group ? std::ranges::count(peers, group, std::bind_front(group_of, hazard)) : 0;
}

bool outlast(Hazard hazard, const std::vector<PeerInfo>& voters) {
  return std::ranges::all_of(
      voters, [&](const PeerInfo& one) { return 2 * stopped_with(hazard, one, voters) < voters.size(); });
}

Landscape::Landscape(const std::vector<PeerInfo>& peers) {
  Headcount machines;
  Headcount regions;
  Headcount areas;
  for (const PeerInfo& peer : peers) {
    machines.add(peer.machine);
    regions.add(peer.region);
    areas.add(peer.area);
  }
  update(machines.groups().size(), regions, areas, true);
}

void Landscape::update(size_t machines, const Headcount& regions, const Headcount& areas, bool may_grow) {
  machines_ = machines;
  regions_ = regions.groups().size();
  regions_to_hold_ = std::min(copies_borne(regions, kPartsToBecomeLarge), may_grow ? kHolders : regions_to_hold_);
  regions_to_keep_ = copies_borne(regions, kPartsToStayLarge);
  areas_to_keep_.clear();
  std::vector<LargeArea> large;
  for (const auto& [area, peers] : areas.groups()) {
    if (is_large(peers, areas.total(), true)) {
      areas_to_keep_.push_back(area);
    }
    if ((may_grow || is_large_area(area)) && is_large(peers, areas.total(), false)) {
      large.push_back({area, static_cast<double>(peers) / static_cast<double>(areas.total())});
    }
  }
  large_areas_ = std::move(large);
}

double Landscape::share_of(uint32_t area) const {
  const auto found = std::ranges::find(large_areas_, area, &LargeArea::area);
  return found == large_areas_.end() ? 0 : found->share;
}

bool Landscape::guards_against(Hazard hazard) const {
  switch (hazard) {
    case Hazard::night:
      return true;
    case Hazard::machine:
      return machines_ >= kMachinesToSpareOne;
    case Hazard::region:
      // Votes outside a region are of no use without a copy there.
      return regions_ >= kRegionsToSpareOne && regions_to_hold_ > 1;
    case Hazard::area:
      break;
  }
  return large_areas() >= kRegionsToSpareOne;
}

Spread Landscape::spread_of(const std::vector<PeerInfo>& holders) const {
  const size_t part_time = std::ranges::count(holders, true, &PeerInfo::is_part_time);
  const auto is_in_large_area = [this](const PeerInfo& peer) { return is_large_area(peer.area); };
  return {std::min(count_groups(Hazard::machine, holders, any), kHolders),
          part_time == 0 ? kSteadyHolders : std::min(holders.size() - part_time, kSteadyHolders),
          std::min(count_groups(Hazard::region, holders, any), regions_to_hold_),
          std::min(count_groups(Hazard::area, holders, is_in_large_area), kHolders)};
}

bool Landscape::is_narrower(const std::vector<PeerInfo>& after, const std::vector<PeerInfo>& before) const {
  const auto is_kept = [this](const PeerInfo& peer) { return std::ranges::count(areas_to_keep_, peer.area) > 0; };
  const auto kept_by = [&](const std::vector<PeerInfo>& holders) {
    return Spread{.regions = std::min(count_groups(Hazard::region, holders, any), regions_to_keep_),
                  .areas = std::min(count_groups(Hazard::area, holders, is_kept), kHolders)};
  };
  return spread_of(after).falls_short_of(spread_of(before)) || kept_by(after).falls_short_of(kept_by(before));
}

Spread Landscape::widest() const {
  return {std::min(machines_, kHolders), machines_ > 0 ? kSteadyHolders : 0, regions_to_hold_,
          std::min(large_areas(), kHolders)};
}

size_t Landscape::fullness(uint32_t area, size_t holders_there, size_t holders) const {
  const double fair = share_of(area) * static_cast<double>(holders);
  return fair > 0 ? static_cast<size_t>(static_cast<double>(holders_there) / fair) : holders_there;
}

std::vector<PeerInfo> Landscape::varied(const std::vector<PeerInfo>& peers, size_t count) const {
  std::vector<PeerInfo> chosen;
  const auto take_if = [&](auto is_wanted) {
    for (const PeerInfo& peer : peers) {
      if (chosen.size() < count && std::ranges::count(chosen, peer.id, &PeerInfo::id) == 0 && is_wanted(peer)) {
        chosen.push_back(peer);
      }
    }
  };
  const auto is_new = [&](Hazard hazard, const PeerInfo& peer) {
    return stopped_with(Hazard::machine, peer, chosen) == 0 && stopped_with(hazard, peer, chosen) == 0;
  };
  take_if(
      [&](const PeerInfo& peer) { return chosen.empty() || (is_large_area(peer.area) && is_new(Hazard::area, peer)); });
  take_if([&](const PeerInfo& peer) {
    return is_new(Hazard::region, peer) && count_groups(Hazard::region, chosen, any) < regions_to_hold_;
  });
  const auto keeps_votes_even = [&](const PeerInfo& peer) {
    return std::ranges::none_of(kRegionalHazards,
                                [&](Hazard hazard) { return would_tip(hazard, peer, chosen, kMostVotesTogether); });
  };
  take_if([&](const PeerInfo& peer) { return is_new(Hazard::machine, peer) && keeps_votes_even(peer); });
  take_if(keeps_votes_even);
  take_if([&](const PeerInfo& peer) { return is_new(Hazard::machine, peer); });
  take_if(any);
  return chosen;
}

}  // namespace mosaic::dht
