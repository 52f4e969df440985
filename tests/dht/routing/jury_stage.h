// Real askers, tellers and jurors, with leases and seats that the test deals.
#pragma once

#include <numeric>
#include <set>

#include "dht/config.h"
#include "dht/juries/hearings.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {

using Peers = std::vector<size_t>;

inline Peers peers_from(size_t first, size_t count) {
  Peers peers(count);
  std::iota(peers.begin(), peers.end(), first);
  return peers;
}

// The first eight peers hold a key each, and the next four the rest of the ring. Then come the voters of six benches:
// one for each place in the even panels, and one for each in the odd. Peer 0 asks, and begins with an even panel.
struct JuryStage {
  static constexpr size_t kHoldersOfKeys = 8;
  static constexpr size_t kFirstJuror = 12;
  static constexpr size_t kBenches = 2 * kJuriesInPanel;

  static Key key_of(size_t holder) { return Key{(uint64_t{24} + holder) << 59}; }
  static Peers bench(size_t number, size_t count = kVoters) {
    return peers_from(kFirstJuror + (number * kVoters), count);
  }

  JuryStage() {
    for (size_t peer = 0; peer < kFirstJuror + (kBenches * kVoters); ++peer) {
      network.add({.machine = static_cast<uint32_t>(peer)});
      network[peer].seats = [this, peer](Key key) { return seat_of(peer, key); };
    }
    for (uint64_t quarter = 0; quarter < 3; ++quarter) {
      network.assign({Key{quarter << 62}, 2}, 1, {8, 9, 10, 11});
    }
    for (const size_t holder : peers_from(0, kHoldersOfKeys)) {
      network.assign({key_of(holder), 5}, 1, {holder});
    }
    world.run_for(20s);
    check(hear().has_value(), "the asker learns its jurors");
    world.run_for(1s);
  }

  JurySeats::Seat seat_of(size_t peer, Key key) {
    const size_t jury = static_cast<uint64_t>(key) / (UINT64_MAX / kJuries);
    const size_t parity = (jury + static_cast<uint64_t>(network.info(0).id)) % 2;
    JurySeats::Seat seat{.range = Range::around(key, 16), .epoch = ahead.contains(peer) ? 2U : 1U, .voters = {}};
    for (const size_t voter : bench((parity * kJuriesInPanel) + (jury / kPanels))) {
      seat.voters.push_back({network.info(voter).id, network.info(voter).contact()});
      seat.may_be_heard |= voter == peer && !restarted.contains(peer);
    }
    seat.told = seat.seated = told_before.at(jury);
    seat.may_be_told = seat.may_be_heard && !have_accepted.contains(peer);
    return seat;
  }

  Duration now() { return network[0].rpc.shared_clock().now(); }
  std::optional<Duration> hear() { return world.run(network[0].reads.hearings().hear()); }
  bool tell(Duration time) { return world.run(network[1].fences.await(time, network.after(1, 5s))); }

  void silence(const Peers& peers) {
    std::ranges::for_each(peers, [this](size_t peer) { world.host(peer).clock().pause(); });
  }
  uint64_t datagrams_of(transport::Method method) {
    uint64_t sum = 0;
    for (size_t peer = 0; peer < network.size(); ++peer) {
      const auto& by_method = network[peer].rpc.counters().datagrams_by_method;
      sum += by_method.contains(method.id) ? by_method.at(method.id) : 0;
    }
    return sum;
  }
  void empty_the_askers_account() {
    while (network[0].rpc.retries().spend(transport::RetryAccount::Odds::best)) {
    }
  }

  // Jurors that know a later epoch than the others, that have restarted, and that have accepted a successor.
  std::set<size_t> ahead;
  std::set<size_t> restarted;
  std::set<size_t> have_accepted;
  std::array<Duration, kJuries> told_before{};
  RoutingNetwork network{1};
  simulated::World& world = network.world();
};

}  // namespace mosaic::dht::testing
