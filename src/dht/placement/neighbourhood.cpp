#include "dht/placement/neighbourhood.h"

#include <algorithm>

#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// The directory knows more of a peer than its PeerInfo there tells.
bool take_listed(Needs& needs, PeerInfo peer, const PeerRow* row) {
  peer.is_part_time = row != nullptr && row->is_part_time();
  return needs.take(peer, row == nullptr || !row->condition.full);
}

}  // namespace

Needs::Needs(const Landscape& landscape) : landscape_(landscape) {
  const Spread widest = landscape.widest();
  // A peer may serve several needs, and the first are the hardest to meet.
  needs_ = {{Kind::steady_with_room, Hazard::machine, 1, std::min(widest.steady, widest.machines)},
            {Kind::with_room, Hazard::machine, 1, widest.machines},
            {Kind::with_room, Hazard::region, 1, widest.regions},
            {Kind::with_room, Hazard::area, 1, widest.areas, true},
            {Kind::steady, Hazard::night, kVoters, kVoters},
            {Kind::any, Hazard::machine, 1, std::min(kVoters, landscape.machines())}};
  for (const Hazard hazard : {Hazard::machine, Hazard::region, Hazard::area}) {
    if (landscape.guards_against(hazard)) {
      needs_.push_back({Kind::steady, hazard, kMostVotesTogether, kVoters});
      needs_.push_back({Kind::any, hazard, kMostVotesTogether, kVoters});
    }
  }
}

bool Needs::take(const PeerInfo& peer, bool has_room) {
  bool is_needed = false;
  for (Need& need : needs_) {
    const bool lacks_room = !has_room && (need.kind == Kind::with_room || need.kind == Kind::steady_with_room);
    const bool may_sleep = peer.is_part_time && (need.kind == Kind::steady || need.kind == Kind::steady_with_room);
    if (need.taken.size() < need.wanted && !lacks_room && !may_sleep &&
        (!need.only_in_large_areas || landscape_.is_large_area(peer.area)) &&
        stopped_with(need.hazard, peer, need.taken) < need.most_together) {
      need.taken.push_back(peer);
      is_needed = true;
    }
  }
  return is_needed;
}

bool Needs::are_met() const {
  return std::ranges::all_of(needs_, [](const Need& need) { return need.taken.size() == need.wanted; });
}

Needs Needs::attainable() const {
  Needs fresh = *this;
  for (Need& need : fresh.needs_) {
    need.wanted = std::exchange(need.taken, {}).size();
  }
  return fresh;
}

std::vector<PeerInfo> neighbourhood_of(Key key, const PeerTable& table) {
  Needs needs(table.landscape());
  std::vector<PeerInfo> peers;
  table.walk(key, [&](const PeerRow& row) {
    if (take_listed(needs, row.info, &row) || peers.size() < kNeighbourhood) {
      peers.push_back(row.info);
    }
    return peers.size() < kNeighbourhood || !needs.are_met();
  });
  return peers;
}

std::vector<PeerInfo> most_needed(const std::vector<PeerInfo>& peers, size_t count, const PeerTable& table) {
  Needs needs(table.landscape());
  std::vector<PeerInfo> chosen;
  // In this order, needs that any machine could meet are not met by one.
  for (const PeerInfo& peer : table.landscape().varied(peers, peers.size())) {
    if (take_listed(needs, peer, table.find(peer.id))) {
      chosen.push_back(peer);
    }
  }
  for (const PeerInfo& peer : table.landscape().varied(peers, count)) {
    if (!includes(chosen, peer.id)) {
      chosen.push_back(peer);
    }
  }
  chosen.resize(std::min(chosen.size(), count));
  return chosen;
}

}  // namespace mosaic::dht
