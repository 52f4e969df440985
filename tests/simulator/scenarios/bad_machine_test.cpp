// Two peers share a machine whose line is bad, and get on well with each other.
#include <gtest/gtest.h>

#include "tests/simulator/slowness.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

// A wrong verdict needs a large batch to come before any probe, which it does in one run of twenty.
TEST(BadMachine, ThatLosesLargePacketsGetsNoSoundHolderSuspended) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Simulation simulation(seed, {.peers = 6, .machines = 3});
    simulation.require_settling();
    const Workload workload(simulation, {.mean_gap = 100ms});
    simulation.run_for(simulation.world.random().between(3s, 7s));
    Peer& victim = simulation.cluster.peer(0);
    const SlowSpell spell(simulation.world, {&victim}, {.whole_machines = true, .line = {.mtu = 831}});
    simulation.run_for(8s);
    std::set<uint32_t> machines;
    for (const dht::RangeStatus& range : simulation.cluster.peer(1).node->dht().status().ranges) {
      std::ranges::transform(range.suspended, std::inserter(machines, machines.end()), &dht::PeerInfo::machine);
    }
    EXPECT_EQ(machines, std::set{victim.node->dht().self().machine}) << seed;
    EXPECT_EQ(simulation.checker.violation(), std::nullopt) << seed;
  }
}

}  // namespace
}  // namespace mosaic::simulator
