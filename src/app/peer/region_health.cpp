#include "app/peer/region_health.h"

#include <algorithm>

namespace mosaic::app {
namespace {

using dht::Hazard;

// Whether one of this peer's ranges would lose its quorum to the hazard, and whether it has the means not to.
struct Exposure {
  bool exists = false;
  bool can_be_mended = false;
};

Exposure exposure_to(Hazard hazard, const dht::Status& status, const dht::PeerTable& peers) {
  const dht::Headcount& groups = hazard == Hazard::region ? peers.regions() : peers.areas();
  Exposure exposure;
  for (const dht::RangeStatus& range : status.ranges) {
    std::vector<dht::PeerInfo> members;
    for (const auto* some : {&range.serving, &range.filling, &range.witnesses}) {
      std::ranges::transform(*some, std::back_inserter(members), std::bind_front(&dht::PeerTable::located, &peers));
    }
    const size_t majority = (std::min(members.size(), dht::kVoters) / 2) + 1;
    for (const dht::PeerInfo& member : members) {
      if (!range.outdated && members.size() - stopped_with(hazard, member, members) < majority) {
        exposure.exists = true;
        exposure.can_be_mended |= peers.landscape().guards_against(hazard) &&
                                  peers.count() - groups.of(*group_of(hazard, member)) > dht::kMostVotesTogether &&
                                  std::ranges::none_of(members, &dht::PeerInfo::is_part_time);
      }
    }
  }
  return exposure;
}

}  // namespace

void judge_regions(Health& health, const dht::Status& status, const dht::PeerTable& peers) {
  const Exposure labelled = peers.regions().groups().size() >= dht::kRegionsToSpareOne
                                ? exposure_to(Hazard::region, status, peers)
                                : Exposure();
  const Exposure learned =
      peers.landscape().guards_against(Hazard::area) ? exposure_to(Hazard::area, status, peers) : Exposure();
  // A lone volunteer in a third region must not make a network `degraded` for good, which would hide real trouble.
  // Nor must an area that labels or machines keep ranges from sparing.
  if (labelled.can_be_mended) {
    health.add(Health::State::degraded,
               "Some ranges have most of their votes in one region, and would stop without it. Keep it running while "
               "the network moves them. If this lasts, check the connection to the other regions.");
  } else if (labelled.exists || learned.exists) {
    health.add(Health::State::healthy,
               "Some ranges have most of their votes in one region, and would stop without it. To outlast the loss of "
               "any region, run a seventh of the peers outside each, and at least four that stay up.");
  }
}

}  // namespace mosaic::app
