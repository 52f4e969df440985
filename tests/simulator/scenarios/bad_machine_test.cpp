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

// Publishes at the given peers, about ten times a second.
void publish_for(Simulation& simulation, const std::vector<Peer*>& at, Duration length) {
  simulated::SeededRandom& random = simulation.world.random();
  for (const Time end = simulation.world.now() + length; simulation.world.now() < end;) {
    (void)simulation.users.publish(*at[random.below(at.size())], simulation.users.new_image(100));
    simulation.run_for(random.between(0ms, 200ms));
  }
}

std::set<Address> suspended_as_seen_by(Peer& peer) {
  std::set<Address> found;
  for (const dht::RangeStatus& range : peer.node->dht().status().ranges) {
    std::ranges::transform(range.suspended, std::inserter(found, found.end()), &dht::PeerInfo::address);
  }
  return found;
}

// To the ranges that the peer leads and that the other serves. Nothing is waited for.
void write_large_entries(TaskScope& tasks, Peer& first_holder, Peer& other) {
  for (const dht::RangeStatus& range : first_holder.node->dht().status().ranges) {
    if (range.serving.front() == first_holder.node->dht().self() &&
        std::ranges::count(range.serving, other.node->dht().self()) > 0) {
      dht::Batch batch;
      batch.add({range.range.first, "filler", dht::Version{1}, std::string(3000, '.')});
      tasks.spawn([](dht::Dht* dht, dht::Batch entries, Time deadline) -> Task<> {
        co_await dht->write(std::move(entries), {.deadline = deadline});
      }(&first_holder.node->dht(), std::move(batch), first_holder.host.clock().now() + 10s));
    }
  }
}

void expect_no_suspension_for(Simulation& simulation, const std::vector<Peer*>& sound, Duration length) {
  for (const Time end = simulation.world.now() + length; simulation.world.now() < end; simulation.run_for(500ms)) {
    const std::set<Address> suspended = suspended_as_seen_by(*sound[0]);
    for (const Peer* peer : sound) {
      ASSERT_FALSE(suspended.contains(peer->host.address()));
    }
  }
}

// Some holders have answered the flush, and one never gets it.
TEST(BadMachine, ThatTurnsBadInTheMiddleOfAFlushGetsNoSoundHolderSuspended) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(seed, {.peers = 6, .machines = 3, .index = {}});
    simulation.require_settling();
    Cluster& cluster = simulation.cluster;
    const std::vector<Peer*> sound = {&cluster.peer(1), &cluster.peer(2), &cluster.peer(4), &cluster.peer(5)};
    publish_for(simulation, sound, 2s);
    simulation.run_for(1s);
    simulation.world.fabric().partition({cluster.peer(0).host.address()}, {sound[seed % 4]->host.address()});
    TaskScope writes;
    write_large_entries(writes, cluster.peer(0), *sound[seed % 4]);
    simulation.run_for(100ms);
    const SlowSpell spell(simulation.world, {&cluster.peer(0)}, {.whole_machines = true, .line = {.mtu = 831}});
    simulation.world.fabric().heal();
    expect_no_suspension_for(simulation, sound, 8s);
  }
}

// In some ranges only the first holder's neighbour on the machine is then left to set the pace.
TEST(BadMachine, DoesNotTimeTheOneOtherHolderAgainstItself) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(seed, {.peers = 6, .machines = 3, .index = {}});
    simulation.require_settling();
    Cluster& cluster = simulation.cluster;
    const std::vector<Peer*> sound = {&cluster.peer(1), &cluster.peer(2), &cluster.peer(4)};
    cluster.kill_for_good(cluster.peer(5));
    publish_for(simulation, sound, 8s);
    simulation.run_for(1s);
    const SlowSpell spell(simulation.world, {&cluster.peer(0)}, {.whole_machines = true, .line = {.mtu = 1100}});
    TaskScope writes;
    write_large_entries(writes, cluster.peer(0), cluster.peer(3));
    expect_no_suspension_for(simulation, sound, 8s);
  }
}

// Peers 0 and 3 share a machine. After the death some ranges have only them and one other holder.
TEST(BadMachine, DoesNotOutvoteTheOneOtherHolderThatADeathHasLeft) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Simulation simulation(seed, {.peers = 6, .machines = 3, .index = {}});
    simulation.require_settling();
    Cluster& cluster = simulation.cluster;
    const std::vector<Peer*> sound = {&cluster.peer(1), &cluster.peer(2), &cluster.peer(4)};
    publish_for(simulation, sound, 2s);
    cluster.kill_for_good(cluster.peer(5));
    publish_for(simulation, sound, simulation.world.random().between(3s, 7s));
    // Proposals still get through.
    const SlowSpell spell(simulation.world, {&cluster.peer(0)}, {.whole_machines = true, .line = {.mtu = 1100}});
    for (int second = 0; second < 12; ++second) {
      publish_for(simulation, sound, 1s);
      const std::set<Address> suspended = suspended_as_seen_by(*sound[0]);
      for (const Peer* peer : sound) {
        ASSERT_FALSE(suspended.contains(peer->host.address())) << seed;
      }
    }
    EXPECT_EQ(simulation.checker.violation(), std::nullopt) << seed;
  }
}

// In some ranges only the two peers of one machine are left to judge it, and their own line is sound.
TEST(BadMachine, IsNoExcuseForASlowPeerWhoseJudgesShareAMachine) {
  for (const Slowness& slowness : {Slowness{.line = {.mtu = 1100}}, Slowness{.sync_time = 5s}}) {
    for (const size_t machines : {1, 2, 3}) {
      for (uint64_t seed = 1; seed <= 3; ++seed) {
        Simulation simulation(seed, {.peers = 6, .machines = machines, .index = {}});
        simulation.require_settling();
        Cluster& cluster = simulation.cluster;
        const std::vector<Peer*> sound = {&cluster.peer(0), &cluster.peer(2), &cluster.peer(3)};
        cluster.kill_for_good(cluster.peer(5));
        publish_for(simulation, sound, 5s);
        Peer& victim = cluster.peer(1);
        const SlowSpell spell(simulation.world, {&victim}, slowness);
        publish_for(simulation, sound, 12s);
        for (const dht::RangeStatus& range : sound[0]->node->dht().status().ranges) {
          EXPECT_EQ(std::ranges::count(range.serving, victim.node->dht().self()), 0) << machines << " " << seed;
        }
      }
    }
  }
}

}  // namespace
}  // namespace mosaic::simulator
