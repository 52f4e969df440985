#include "dht/placement/deal.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <span>

#include "dht/placement/config_draft.h"
#include "dht/placement/neighbourhood.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

constexpr size_t kTeamsForEachLeftOut = kLeastPeersForTeams / kHolders;

// Peers that share all their ranges need few heartbeats and few messages for a search, so ranges are dealt to teams of
// four. A small network that does not divide by four has each peer in several teams, to keep the load even.
// REQUIRES: the roster is in ring order.
std::vector<Config> form_teams(const std::vector<PeerInfo>& roster) {
  const Landscape landscape(roster);
  Needs of_all(landscape);
  std::ranges::for_each(roster, [&](const PeerInfo& peer) { of_all.take(peer); });
  const size_t count =
      roster.size() < kNeighbourhood ? roster.size() / std::gcd(roster.size(), kHolders) : roster.size() / kHolders;
  std::map<PeerId, double> joined;
  std::vector<Config> teams;
  std::vector<Config> apart;
  std::vector<PeerInfo> window;
  for (size_t team = 0; team < count; ++team) {
    const size_t start = team * roster.size() / count;
    // Peers that were passed over, for their machine or region, stay candidates for a while.
    const PeerId oldest = roster[start - std::min(start, kNeighbourhood)].id;
    std::erase_if(window, [&](const PeerInfo& peer) {
      return joined[peer.id] > 0 || peer.id >= roster[start].id || peer.id < oldest;
    });
    Needs needs = of_all.attainable();
    std::ranges::for_each(window, [&](const PeerInfo& peer) { needs.take(peer); });
    for (size_t step = 0; step < roster.size() && (window.size() < kNeighbourhood || !needs.are_met()); ++step) {
      const PeerInfo& peer = roster[(start + step) % roster.size()];
      const bool is_passed_over = start + step >= roster.size() && includes(window, peer.id);
      if (!is_passed_over && (needs.take(peer) || window.size() < kNeighbourhood)) {
        window.push_back(peer);
      }
    }
    // A holder that may be anywhere comes from the area with the most peers left, or the last teams would lack some.
    Headcount left;
    for (const PeerInfo& peer : window | std::views::filter([&](const PeerInfo& one) { return joined[one.id] == 0; })) {
      left.add(peer.area);
    }
    std::vector<Candidate> candidates;
    std::ranges::transform(window, std::back_inserter(candidates), [&](const PeerInfo& peer) {
      return Candidate{peer, joined[peer.id] + (1.0 / static_cast<double>(2 + left.of(peer.area)))};
    });
    teams.push_back(ConfigDraft::found({}, candidates, landscape));
    bool overlaps = false;
    for (const PeerInfo& holder : teams.back().peers(Role::serving)) {
      overlaps |= joined[holder.id]++ > 0;
    }
    if (!overlaps) {
      apart.push_back(teams.back());
    }
  }
  // A few peers left over are better as spares than in a team with one that would then carry double.
  return apart.size() >= count - (count / kTeamsForEachLeftOut) ? std::move(apart) : std::move(teams);
}

}  // namespace

Deal::Deal(std::vector<PeerInfo> roster) : peer_count_(roster.size()) {
  std::ranges::sort(roster, {}, &PeerInfo::id);
  teams_ = form_teams(roster);
  // A team lists only its voters' machines, and each range would need an epoch to add the others.
  if (const SteadyPeers all = SteadyPeers::of_founders(roster); all.ids.size() >= kVoters) {
    for (Config& team : teams_) {
      team.steady_peers = all.ids;
    }
  }
}

std::vector<Config> Deal::ranges_of(size_t team) const {
  const uint8_t depth = natural_depth(peer_count_);
  const uint64_t ranges = uint64_t{1} << depth;
  Config config = teams_[team];
  const std::span holders = std::span(config.members).first(config.holder_count());
  if (peer_count_ >= kLeastPeersForTeams) {
    std::ranges::sort(holders, {}, [](const Member& holder) { return holder.peer.id; });
  }
  std::vector<Config> configs;
  for (uint64_t place = team * ranges / teams_.size(); place < (team + 1) * ranges / teams_.size(); ++place) {
    config.range = {Key{place << (64 - depth)}, depth};
    configs.push_back(config);
    // With one first holder a team passes on one batch instead of four. A small network needs all four's processors.
    if (peer_count_ < kLeastPeersForTeams) {
      std::ranges::rotate(holders, holders.begin() + 1);
    }
  }
  return configs;
}

}  // namespace mosaic::dht
