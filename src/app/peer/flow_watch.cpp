#include "app/peer/flow_watch.h"

#include <set>

#include "app/peer/probes.h"
#include "relay/finder.h"

namespace mosaic::app {

namespace {

constexpr Duration kInterval = 15s;
constexpr size_t kNeighboursAsked = 8;
constexpr size_t kMoreLossesThanChance = 3;
constexpr int kRoundsToProve = 3;

// Heartbeats keep their flows open.
std::vector<Address> some_neighbours(search::Node& node, Random& random) {
  std::set<Address> all;
  for (const dht::RangeStatus& range : node.dht().status().ranges) {
    for (const dht::PeerInfo& peer : range.serving) {
      all.insert(peer.address);
    }
    for (const dht::PeerInfo& peer : range.role == "serving" ? range.witnesses : std::vector<dht::PeerInfo>()) {
      all.insert(peer.address);
    }
  }
  all.erase(node.rpc().self().address);
  std::vector<Address> some(all.begin(), all.end());
  std::ranges::shuffle(some, random);
  some.resize(std::min(some.size(), kNeighboursAsked));
  return some;
}

Task<bool> looks_full(Runtime* runtime, search::Node* node, Knocks* knocks) {
  const std::vector<Address> neighbours = some_neighbours(*node, runtime->random);
  std::vector<Task<std::set<Address>>> tries;
  tries.push_back(silent_at_first_try(&runtime->clock, &node->rpc(), kPing, neighbours));
  tries.push_back(knocks->silent_on_new_flows(neighbours));
  const std::vector<std::set<Address>> silent = co_await when_all(runtime->clock, std::move(tries));
  co_return silent.back().size() >= silent.front().size() + kMoreLossesThanChance;
}

}  // namespace

Task<> until_router_is_full(Runtime* runtime, search::Node* node, Knocks* knocks, std::function<bool()> has_router) {
  for (int rounds = 0; rounds < kRoundsToProve;) {
    co_await Sleep(runtime->clock, runtime->random.jitter(kInterval), kSlackOfChores);
    if (!has_router() || node->dht().directory().peer_count() <= relay::Finder::kFewPeers) {
      continue;
    }
    std::vector<Address> one = some_neighbours(*node, runtime->random);
    one.resize(std::min<size_t>(one.size(), 1));
    if ((co_await knocks->silent_on_new_flows(one)).empty()) {
      continue;
    }
    for (rounds = 0; rounds < kRoundsToProve && co_await looks_full(runtime, node, knocks);) {
      ++rounds;
    }
  }
}

}  // namespace mosaic::app
