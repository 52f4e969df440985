#pragma once

#include <gtest/gtest.h>

#include <unordered_map>

#include "dht/directory/directory.h"
#include "tests/simulator/stress/traffic.h"

namespace mosaic::simulator {

// A settled network in three regions 150 ms apart, under traffic. Its gossip lags as that of 60,000 peers would.
class ThreeRegions {
 public:
  struct Service {
    size_t asked = 0;
    // Sorted. Of those that were answered completely, or acknowledged.
    std::vector<Duration> times;

    double share_served() const { return static_cast<double>(times.size()) / static_cast<double>(asked); }
    Duration percentile(size_t percent) const { return times.at(times.size() * percent / 100); }
  };

  ThreeRegions(size_t peers, size_t machines, uint64_t seed, bool has_labels = true)
      : world(seed),
        cluster(world, {.peers = peers,
                        .machines = machines,
                        .regions = has_labels ? 3U : 1U,
                        .store = {.min_free_bytes = 0},
                        .index = {.frozen = true}}),
        traffic(world, cluster) {
    std::unordered_map<uint64_t, size_t> machine_at;
    for (const Peer& peer : cluster.peers()) {
      machine_at[peer.host.address().packed()] = cluster.machine_of(peer.number);
    }
    world.fabric().set_links([machine_at](Address from, Address to) {
      const size_t one = machine_at.at(from.packed());
      const size_t other = machine_at.at(to.packed());
      const simulated::Link between{.delay = one % 3 == other % 3 ? 2ms : 74ms, .jitter = 1ms};
      return one == other ? simulated::Link() : between;
    });
    for (int second = 0; second < 200 && cluster.why_unsettled(); ++second) {
      world.run_for(1s);
    }
    traffic.seed(5 * peers);
    for (Peer& peer : cluster.peers()) {
      peer.node->dht().gossip().limit_allowances(static_cast<double>(peers) / 60'000);
    }
    // Until then, gossip takes the tables for new, and charges nothing for a fact that makes them larger.
    world.run_for(3min);
    traffic.set_rates({.searches = 25, .publishes = 2});
    world.run_for(15s);
  }

  // Of the requests that began in that time at a peer that is not `struck`.
  Service service(Request::Kind kind, Time from, Time to) const {
    Service sum;
    for (const Request& request : traffic.requests()) {
      if (request.kind == kind && !struck.contains(request.peer) && from <= request.began && request.began < to) {
        ++sum.asked;
        if (request.took) {
          sum.times.push_back(*request.took);
        }
      }
    }
    std::ranges::sort(sum.times);
    return sum;
  }

  void finish() {
    traffic.set_rates({});
    world.run_for(10s);
    EXPECT_EQ(traffic.wrong_answers(), std::vector<std::string>());
  }

  simulated::World world;
  Cluster cluster;
  Traffic traffic;
  std::set<size_t> struck;
};

}  // namespace mosaic::simulator
