// What an audit says, and what it costs the holders.
#include <gtest/gtest.h>

#include <algorithm>

#include "dht/context.h"
#include "dht/routing_methods.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

search::Outcome<index::Audit> audit(Simulation& simulation, Peer& via, const Image& image) {
  return simulation.world.run(via.node->audit(image.picture.id, via.host.clock().now() + 10s));
}

Peer& stranger_to(Simulation& simulation, const std::vector<Peer*>& holders) {
  const std::vector<Peer*> peers = simulation.cluster.running();
  return **std::ranges::find_if(peers, [&](Peer* peer) { return std::ranges::count(holders, peer) == 0; });
}

TEST(Audit, IsBusyWhileItCannotHearEnoughHoldersToCountTheCopies) {
  Simulation simulation(1, {.peers = 8});
  simulation.require_settling();
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
  const std::vector<Peer*> holders = simulation.cluster.holders_of(index::kFirstWord);
  Peer& asker = stranger_to(simulation, holders);

  // The others still hear these two, so they stay holders.
  simulation.world.fabric().block(holders[2]->host.address(), asker.host.address());
  simulation.world.fabric().block(holders[3]->host.address(), asker.host.address());
  const auto deaf = audit(simulation, asker, image);
  ASSERT_FALSE(deaf) << "it counted " << deaf->min_copies << " copies";
  EXPECT_EQ(deaf.failure().kind, search::Failure::Kind::busy);

  simulation.world.fabric().heal();
  const auto healed = audit(simulation, asker, image);
  ASSERT_TRUE(healed);
  EXPECT_EQ(healed->min_copies, 4);
}

// As when its thread waits for a stalled disk.
TEST(Audit, WaitsForAFourthHolderThatIsSilentForAMomentButNotForGood) {
  Simulation simulation(1, {.peers = 8});
  simulation.require_settling();
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
  const std::vector<Peer*> holders = simulation.cluster.holders_of(index::kFirstWord);
  Peer& asker = stranger_to(simulation, holders);

  simulation.world.fabric().block(holders[3]->host.address(), asker.host.address());
  const auto for_good = audit(simulation, asker, image);
  ASSERT_TRUE(for_good);
  EXPECT_EQ(for_good->min_copies, 3);

  Timer healing(simulation.world.clock());
  healing.set(simulation.world.now() + 4s, [&] { simulation.world.fabric().heal(); });
  const auto for_a_moment = audit(simulation, asker, image);
  ASSERT_TRUE(for_a_moment);
  EXPECT_EQ(for_a_moment->min_copies, 4);
}

// As after a partition of a large network, when gossip is minutes behind.
TEST(Audit, LearnsOfNewHoldersFromThoseThatStayed) {
  Simulation simulation(1, {.peers = 16});
  simulation.require_settling();
  Cluster& cluster = simulation.cluster;
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(cluster.peer(0), image)), Answer::complete);
  const std::vector<Peer*> holders = cluster.holders_of(index::kFirstWord);
  const auto known_epoch = [](Peer* peer) {
    return peer->node->dht().directory().route(index::kFirstWord).value_or(dht::Route()).epoch;
  };
  const dht::Epoch old_epoch = known_epoch(holders[0]);
  simulation.censor.forbid({.method = dht::kNewsMethod});
  simulation.censor.forbid({.method = dht::kFetchMethod});
  cluster.kill_for_good(*holders[2]);
  cluster.kill_for_good(*holders[3]);
  simulation.run_for(90s);

  const std::vector<Peer*> peers = cluster.running();
  const auto stale = std::ranges::find(peers, old_epoch, known_epoch);
  ASSERT_NE(stale, peers.end());
  const auto counted = audit(simulation, **stale, image);
  ASSERT_TRUE(counted);
  EXPECT_EQ(counted->min_copies, 4);
}

TEST(Audit, IsBusyWhileTheThirdCopyIsAtAHolderThatStillFills) {
  Simulation simulation(1, {.peers = 3});
  simulation.require_settling();
  Cluster& cluster = simulation.cluster;
  simulation.censor.forbid({.method = dht::method::kDifference});
  cluster.crash(cluster.peer(2));
  cluster.peer(2).host.disk().wipe();
  cluster.start(cluster.peer(2));
  simulation.run_for(15s);
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(cluster.peer(0), image)), Answer::complete);
  const auto counted = audit(simulation, cluster.peer(0), image);
  ASSERT_FALSE(counted) << "it counted " << counted->min_copies << " copies";
  EXPECT_EQ(counted.failure().kind, search::Failure::Kind::busy);
}

TEST(Audit, CountsTwoCopiesWhereOnlyTwoHoldersAreLeft) {
  Simulation simulation(1, {.peers = 3});
  simulation.require_settling();
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
  simulation.cluster.crash(simulation.cluster.peer(2));
  simulation.run_for(30s);
  const auto counted = audit(simulation, simulation.cluster.peer(0), image);
  ASSERT_TRUE(counted);
  EXPECT_EQ(counted->min_copies, 2);
}

}  // namespace
}  // namespace mosaic::simulator
