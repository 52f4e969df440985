// A publish whose record went to holders that a recovery has overruled is not acknowledged without its postings.
#include <gtest/gtest.h>

#include "dht/routing_methods.h"
#include "tests/simulator/fork.h"

namespace mosaic::simulator {
namespace {

// The holders of a picture's record are cut off and overruled. Then their writes get through, ahead of any news.
class OverruledPublish : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WasPublishedBefore, OverruledPublish, ::testing::Bool());

TEST_P(OverruledPublish, IsBusyUntilItsPeerHasHeardOfTheRecovery) {
  Simulation simulation(1, {.peers = 24, .index = {.frozen = true}});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  simulation.run_for(2min);
  const std::vector<Peer*> of_word = cluster.holders_of(index::kFirstWord);
  std::vector<Peer*> overruled = of_word;
  while (std::ranges::find_first_of(overruled, of_word) != overruled.end()) {
    overruled = cluster.holders_of(simulation.users.new_image().picture.id.key);
  }
  Image& image = simulation.images.back();
  const auto publish = [&] { return simulation.world.run(simulation.users.publish(*overruled.front(), image, "")); };
  if (GetParam()) {
    ASSERT_EQ(publish(), Answer::complete);
  }
  Fork fork(simulation, overruled);
  simulation.run_for(15s);
  ASSERT_EQ(fork.recover().failure, std::nullopt);
  simulation.run_for(30s);

  for (const transport::Method news : {dht::kNewsMethod, dht::kFetchMethod, dht::kFindRouteMethod}) {
    simulation.censor.forbid({.method = news});
  }
  fork.heal();
  const Time began = simulation.world.now();
  EXPECT_EQ(publish(), Answer::busy);
  EXPECT_LT(simulation.world.now() - began, 1s);

  simulation.censor.allow_all();
  simulation.run_for(10s);
  fork.meet();
  EXPECT_EQ(publish(), Answer::complete);
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

// As after two recoveries that reach one era, the routes show nothing.
TEST(OverruledPostings, AreRefusedInTheForegroundUnderATombstoneOfALaterEpoch) {
  Simulation simulation(1, {.peers = 4, .index = {.frozen = true}});
  simulation.require_settling();
  Peer& peer = simulation.cluster.peer(0);
  index::Index& index = peer.node->index();
  const dht::Key image{1};
  const std::vector<storage::PostingValue> postings(1);
  const auto version = [](uint64_t epoch, uint64_t ticket) {
    return dht::Version{(epoch << dht::kTicketBits) | ticket};
  };
  const auto save = [&](dht::Version at, bool background) {
    return simulation.world.run(index.save(
        image, at, postings, {}, {.deadline = peer.host.clock().now() + kWriteTime, .background = background}));
  };
  ASSERT_TRUE(simulation.world.run(index.erase(image, version(5, 10), {postings.front().code}, {}, {})));

  EXPECT_FALSE(save(version(4, 20), false));
  EXPECT_TRUE(save(version(4, 20), true));
  // A removal has overtaken it.
  EXPECT_TRUE(save(version(5, 8), false));
  // A later publish has saved the same posting.
  EXPECT_TRUE(save(version(6, 2), false));
  EXPECT_TRUE(save(version(4, 20), false));
}

}  // namespace
}  // namespace mosaic::simulator
