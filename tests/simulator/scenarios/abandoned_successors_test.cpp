// What a handover had copied when a recovery gave up on the holders of its word.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

uint64_t postings_under_successors(Cluster& cluster, const index::Plan& plan) {
  uint64_t postings = 0;
  for (Peer* peer : cluster.members()) {
    for (size_t i = 0; i < plan.fanout(); ++i) {
      postings += peer->node->store().list_length(plan.successor(i));
    }
  }
  return postings;
}

Task<> propose(Peer* peer, index::Plan plan) {
  co_await peer->node->index().propose({std::move(plan)}, peer->host.clock().now() + 10s);
}

TEST(AbandonedSuccessors, WouldGiveBackTheirRoom) {
  Simulation simulation{1, {.peers = 30, .index = {.frozen = true}}};
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  for (int i = 0; i < 10; ++i) {
    ASSERT_EQ(simulation.world.run(simulation.users.publish(cluster.peer(0), simulation.users.new_image(), "")),
              Answer::complete);
  }
  const std::vector<Peer*> holders = cluster.holders_of(index::kFirstWord);
  const index::Plan plan = index::Plan::stripe(index::kFirstWord, 4, index::Cause::length, 0);
  TaskScope proposing;
  proposing.spawn(propose(holders.front(), plan));
  for (const Time limit = simulation.world.now() + 10s; postings_under_successors(cluster, plan) == 0;) {
    ASSERT_LT(simulation.world.now(), limit);
    simulation.world.run_for(100us);
  }

  simulation.checker.set_forked(true);
  for (Peer* holder : holders) {
    cluster.kill_for_good(*holder);
  }
  simulation.run_for(15s);
  ASSERT_EQ(simulation.world.run(cluster.members().front()->node->dht().force_recovery()).failure, std::nullopt);
  simulation.run_for(10min);
  ASSERT_FALSE(cluster.members().front()->node->index().vocabulary().knows(plan));
  // An expected failure while the images live: see journal/bugs/abandoned-successors-keep-postings.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(postings_under_successors(cluster, plan), 0U), "postings_under_successors");

  const std::vector<Peer*> members = cluster.members();
  const auto remove_every = [&](size_t stride) {
    for (size_t i = 0; i < simulation.images.size(); i += stride) {
      Peer& publisher = **std::ranges::find(members, 0, [](Peer* peer) { return peer->number % Cluster::kPublishers; });
      ASSERT_EQ(simulation.world.run(simulation.users.remove(publisher, simulation.images[i])), Answer::complete);
    }
    simulation.run_for(2min);
  };
  const uint64_t abandoned = postings_under_successors(cluster, plan);
  remove_every(2);
  EXPECT_LT(postings_under_successors(cluster, plan), abandoned);
  size_t live = 0;
  for (const Image& image : simulation.images) {
    const Time deadline = members.front()->host.clock().now() + 10s;
    live += simulation.world.run(members.front()->node->get(image.picture.id, {}, deadline))
                ? image.picture.codes.size()
                : 0;
  }
  EXPECT_GT(live, 0U);
  EXPECT_EQ(cluster.holders_of(index::kFirstWord).front()->node->store().list_length(index::kFirstWord), live);
  remove_every(1);
  EXPECT_EQ(postings_under_successors(cluster, plan), 0U);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::simulator
