#include "app/peer/region_health.h"

#include <algorithm>

#include "dht/placement/shape.h"

namespace mosaic::app {

void judge_regions(Health& health, const dht::Status& status, const dht::PeerTable& peers) {
  if (peers.region_count() < dht::kRegionsToSpareOne) {
    return;
  }
  bool needs_one = false;
  bool can_be_mended = false;
  for (const dht::RangeStatus& range : status.ranges) {
    std::vector<dht::PeerInfo> members = range.serving;
    std::ranges::copy(range.filling, std::back_inserter(members));
    std::ranges::copy(range.witnesses, std::back_inserter(members));
    const size_t majority = (std::min(members.size(), dht::kVoters) / 2) + 1;
    for (const dht::PeerInfo& member : members) {
      if (!range.outdated &&
          members.size() - std::ranges::count(members, member.region, &dht::PeerInfo::region) < majority) {
        needs_one = true;
        can_be_mended |= peers.count() - peers.count_in_region(member.region) > dht::kMostVotesInARegion &&
                         std::ranges::none_of(members, &dht::PeerInfo::is_part_time);
      }
    }
  }
  // A lone volunteer in a third region must not make a network `degraded` for good, which would hide real trouble.
  if (can_be_mended) {
    health.add(Health::State::degraded,
               "Some ranges have most of their votes in one region, and would stop without it. Keep it running while "
               "the network moves them. If this lasts, check the connection to the other regions.");
  } else if (needs_one) {
    health.add(Health::State::healthy,
               "Some ranges have most of their votes in one region, and would stop without it. To outlast the loss of "
               "any region, run four peers that stay up outside each.");
  }
}

}  // namespace mosaic::app
