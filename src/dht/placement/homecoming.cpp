#include "dht/placement/homecoming.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// Leaves the team as it is if every exchange would cost it a machine, a region or a peer that stays up.
void relieve_a_stand_in(std::vector<PeerInfo>& team, const PeerInfo& returned, const Config& config,
                        const PeerTable& peers) {
  const auto located = [&](std::vector<PeerInfo> holders) {
    std::ranges::transform(holders, holders.begin(), std::bind_front(&PeerTable::located, &peers));
    return holders;
  };
  const std::vector<PeerInfo> before = located(team);
  for (PeerInfo& holder : team) {
    if (!includes(config.former_holders, holder.id)) {
      const PeerInfo stand_in = std::exchange(holder, returned);
      if (!peers.landscape().is_narrower(located(team), before)) {
        return;
      }
      holder = stand_in;
    }
  }
}

}  // namespace

std::vector<PeerInfo> Homecoming::absentees_of(const Replica& replica) const {
  return replica.leads() && replica.is_settled() ? replica.config().absentees(context_.network_clock.seconds())
                                                 : std::vector<PeerInfo>();
}

void Homecoming::tick() {
  if (context_.now() < next_look_) {
    return;
  }
  std::vector<PeerInfo> returned;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    for (const PeerInfo& absentee : absentees_of(replica)) {
      const PeerRow* row = context_.directory.peers().find(absentee.id);
      if (row != nullptr && row->alive() && !includes(returned, absentee.id)) {
        returned.push_back(row->info);
      }
    }
  }
  if (!returned.empty()) {
    next_look_ = context_.now() + kLease;
    tasks_.spawn(take_back(std::move(returned)));
  }
}

Task<> Homecoming::take_back(std::vector<PeerInfo> returned) {
  const std::vector<wire::Offer> offers = co_await loads_.ask(std::move(returned));
  for (const Replica& replica : replicas_.all() | std::views::values) {
    const std::vector<PeerInfo> holders = replica.config().peers(Role::serving);
    std::vector<PeerInfo> team = holders;
    for (const wire::Offer& offer : offers | std::views::filter(&wire::Offer::may_return)) {
      if (const PeerInfo peer = from_wire(offer.peer());
          includes(absentees_of(replica), peer.id) &&
          offer.room_bytes() > context_.store.bytes_in(replica.config().range)) {
        relieve_a_stand_in(team, peer, replica.config(), context_.directory.peers());
      }
    }
    if (team != holders) {
      reconfigurer_.wish(replica, {.team = std::move(team)});
    }
  }
}

}  // namespace mosaic::dht
