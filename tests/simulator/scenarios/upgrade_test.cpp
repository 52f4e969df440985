// Upgrades amid faults and checked requests.
#include <gtest/gtest.h>

#include "dht/upgrade/gate.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

const dht::Level kLevel = dht::Release().highest;
const dht::Release kNext{"next", kLevel, static_cast<dht::Level>(kLevel + 1)};

Task<> try_to_open(Peer* peer) { co_await peer->node->dht().gate().open_now(peer->host.clock().now()); }

class Opening : public ::testing::TestWithParam<int> {
 protected:
  Opening() : simulation(GetParam(), {.peers = 9}) { simulation.require_settling(); }

  // After every event, no peer is at a lower level than it has ever shown.
  void watch_for(Duration length) {
    const auto has_closed = [this] {
      return std::ranges::any_of(cluster.running(), [this](Peer* peer) {
        return std::exchange(shown[peer], peer->node->dht().level()) > peer->node->dht().level();
      });
    };
    EXPECT_FALSE(simulation.run_until(has_closed, length));
  }

  void partition() {
    std::array<std::vector<Address>, 2> sides;
    for (const Peer& peer : cluster.peers()) {
      sides.at(random.below(2)).push_back(peer.host.address());
    }
    simulation.world.fabric().heal();
    simulation.world.fabric().partition(sides[0], sides[1]);
  }

  void cut_power_briefly(Peer& peer) {
    cluster.cut_power(peer);
    cluster.start(peer);
  }

  size_t count_open() {
    return std::ranges::count(cluster.running(), kNext.highest, [](Peer* peer) { return peer->node->dht().level(); });
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster;
  simulated::SeededRandom& random = simulation.world.random();
  std::map<const Peer*, dht::Level> shown;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Opening, ::testing::Range(1, 9));

TEST_P(Opening, ReachesAllOrNoneAndNeverCloses) {
  std::optional<Workload> workload(std::in_place, simulation, WorkloadOptions{.mean_gap = 300ms});
  for (Peer& peer : cluster.peers()) {
    cluster.crash(peer);
    peer.release = kNext;
    cluster.start(peer);
    watch_for(random.between(0s, 3s));
  }
  ASSERT_EQ(count_open(), 0);

  for (int attempt = 0; attempt < 20 && count_open() == 0; ++attempt) {
    workload.emplace(simulation, WorkloadOptions{});
    watch_for(3s);
    Peer& opener = simulation.any_running_peer();
    partition();
    opener.requests.spawn(try_to_open(&opener));
    watch_for(random.between(0us, 100us * (1 << random.below(12))));
    cut_power_briefly(opener);
    for (int fault = 0; fault < 8; ++fault) {
      watch_for(random.between(0s, 1s));
      random.below(3) == 0 ? partition() : cut_power_briefly(simulation.any_running_peer());
    }
    simulation.world.fabric().heal();
    watch_for(5s);
    workload.reset();
    simulation.require_settling();
  }
  EXPECT_EQ(count_open(), cluster.peers().size());
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

// Peers of two wire versions do not hear each other. So each upgrade takes a peer across a partition, on both sides of
// which requests go on, and peers are replaced.
class NewWireVersion : public ::testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, NewWireVersion, ::testing::Range(1, 9));

TEST_P(NewWireVersion, InAnyOrderAndWithAnyPausesLosesNothing) {
  Simulation simulation(GetParam(), {.peers = 4 + static_cast<size_t>(GetParam() % 12)});
  simulation.require_settling();
  simulated::SeededRandom& random = simulation.world.random();
  std::set<Address> upgraded;
  simulation.world.fabric().set_filter([&](Address from, Address to, std::string_view /*datagram*/) {
    return upgraded.contains(from) == upgraded.contains(to);
  });
  const auto pause = [&] {
    simulation.run_for(random.between(0s, 1s * (1 << random.below(9))));
    const Workload workload(simulation, {.mean_gap = 300ms});
    simulation.run_for(random.between(0s, 6s));
  };
  for (std::vector<Peer*> old = simulation.cluster.members(); !old.empty();) {
    pause();
    // Only a group can take a range's majority along, before the old side has replaced its members.
    std::vector<Peer*> group(random.below(3) == 0 ? 1 + random.below(old.size()) : 1);
    for (Peer*& peer : group) {
      peer = old[random.below(old.size())];
      std::erase(old, peer);
      random.below(3) == 0 ? simulation.cluster.cut_power(*peer) : simulation.cluster.terminate({peer});
    }
    if (random.below(2) == 0) {
      pause();
    }
    for (Peer* peer : group) {
      upgraded.insert(peer->host.address());
      simulation.cluster.start(*peer);
    }
  }
  simulation.world.fabric().set_filter(nullptr);
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::simulator
