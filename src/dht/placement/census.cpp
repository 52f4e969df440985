#include "dht/placement/census.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

constexpr Duration kAnswersCountFor = 3s;

}  // namespace

void Census::tick() {
  if (context_.now() < fresh_until_ || calling_.size() > 0 ||
      context_.directory.peers().steady_machine_count() < kMachinesToSpareOne) {
    return;
  }
  const auto is_behind = [this](const Replica& replica) {
    return replica.leads() && misses_a_machine(replica.config());
  };
  if (surveyor_.allows_one_machine() || std::ranges::any_of(replicas_.all() | std::views::values, is_behind)) {
    calling_.spawn(call_steady_machines());
  }
}

FloorEvidence Census::evidence() const {
  return {context_.directory.peers(), context_.now() < fresh_until_ ? answered_ : std::vector<PeerInfo>()};
}

bool Census::misses_a_machine(const Config& config) const {
  if (std::ranges::count(config.steady_peers, kFurtherMachines) > 0) {
    return false;
  }
  const PeerTable& peers = context_.directory.peers();
  const auto is_alive = [&](PeerId id) {
    const PeerRow* row = peers.find(id);
    return row != nullptr && row->alive();
  };
  const auto are_alive = [&](const auto& pair) { return is_alive(pair.first) && is_alive(pair.second); };
  std::set<uint32_t> listed;
  for (const PeerId id : config.steady_peers) {
    if (const PeerRow* row = peers.find(id); row != nullptr && row->alive()) {
      listed.insert(row->info.machine);
    }
  }
  return listed.size() < peers.steady_machine_count() || std::ranges::any_of(config.never_together, are_alive);
}

Task<> Census::call_steady_machines() {
  const PeerTable& peers = context_.directory.peers();
  const size_t wanted = peers.steady_machine_count() < kMostSteadyPeers ? kMostSteadyPeers : kVoters;
  const std::vector<wire::Offer> offers = co_await loads_.ask(peers.sample_steady_machines(wanted));
  answered_.clear();
  for (const wire::Offer& offer : offers) {
    answered_.push_back(from_wire(offer.peer()));
  }
  fresh_until_ = context_.now() + kAnswersCountFor;
  if (earn_a_floor(answered_)) {
    surveyor_.stop_allowing_one_machine();
  }
}

}  // namespace mosaic::dht
