#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

class FalseRoute : public OneLiar {
 protected:
  size_t count_misled() {
    const std::vector<dht::PeerInfo> serving = range_of(key).serving;
    return std::ranges::count_if(honest(), [&](Peer* peer) {
      const dht::Route known = peer->node->dht().directory().route(key).value();
      return known.holders != serving || known.range != range_of(key).range || known.epoch > range_of(key).epoch;
    });
  }

  dht::Key key = foreign_key();
  dht::Directory& directory = liar.node->dht().directory();
  dht::Route route = directory.route(key).value();
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseRoute, kSizes);

TEST_P(FalseRoute, ForTheWholeRingMisleadsNobody) {
  directory.learn({dht::Range{}, route.epoch + 5, {directory.self()}});
  simulation.run_for(10s);
  ASSERT_EQ(count_misled(), 0);
  expect_no_lasting_harm();
}

TEST_P(FalseRoute, WithAHighEpochMisleadsNobody) {
  directory.learn({route.range, UINT32_MAX, route.holders});
  EXPECT_EQ(serve_for(20s), 1);
  ASSERT_EQ(count_misled(), 0);
  expect_no_lasting_harm();
}

TEST_P(FalseRoute, MisleadsNoPeerThatFillsItsTableFromTheLiar) {
  directory.learn({route.range, UINT32_MAX, {directory.self()}});
  Peer& restarted = cluster.peer(0);
  cluster.crash(restarted);
  cluster.start(restarted);
  // The liar's word comes first.
  spread(liar, dht::TopicId::routes, directory.routes().fact(*directory.routes().find(key)));
  serve_for(20s);
  EXPECT_EQ(count_misled(), 0);
}

TEST_P(FalseRoute, ThatTwoPeersTellEndsOnceItIsRevoked) {
  const dht::RouteName name{dht::Range{}, UINT32_MAX};
  directory.learn({name.range, name.epoch, {directory.self()}});
  cluster.peer(0).node->dht().directory().learn({name.range, name.epoch, {directory.self()}});
  simulation.run_for(20s);
  ASSERT_EQ(count_misled(), honest().size());
  ASSERT_EQ(cluster.peer(1).node->dht().directory().far_above(route.range, route.epoch), std::vector{name});
  for (Peer* peer : honest()) {
    peer->node->dht().directory().revoke(name);
    simulation.run_for(100ms);
  }
  simulation.run_for(20s);
  ASSERT_EQ(count_misled(), 0);
  expect_no_lasting_harm();
}

TEST_P(FalseRoute, ThatNamesOnlyStrangersMisleadsNobody) {
  directory.learn({route.range, route.epoch + 1, {directory.self()}});
  EXPECT_EQ(serve_for(20s), 1);
  EXPECT_EQ(count_misled(), 0);
}

TEST_P(FalseRoute, ThatLooksLikeAnyChangeIsOutbidByTheRange) {
  directory.learn(
      {dht::Range::around(key, route.range.depth + 1), route.epoch + 8, {directory.self(), route.holders[1]}});
  serve_for(20s);
  ASSERT_EQ(count_misled(), 0);
  expect_no_lasting_harm();
}

}  // namespace
}  // namespace mosaic::simulator
