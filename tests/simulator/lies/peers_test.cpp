#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

using FalseRow = OneLiar;

INSTANTIATE_TEST_SUITE_P(Peers, FalseRow, ::testing::Values(16));

TEST_P(FalseRow, WithTheLastStampListsNobodyAsGoneForGood) {
  const dht::PeerInfo victim = cluster.peer(0).node->dht().self();
  spread(liar, dht::TopicId::peers, dht::PeerRow{.info = victim, .stamp = UINT32_MAX, .gone_at = 1}.fact());
  simulation.run_for(30s);
  EXPECT_EQ(
      std::ranges::count_if(honest(), [&](Peer* peer) { return peer->node->dht().directory().is_gone(victim.id); }), 0);
}

TEST_P(FalseRow, ThatOwesRecordsDoesNotKeepSearchesPartial) {
  liar.node->dht().directory().declare_owing_records(true);
  simulation.run_for(1min);
  EXPECT_LT(serve_for(10s), 0.5);
  liar.node->dht().directory().declare_owing_records(false);
  simulation.run_for(1min);
  liar.node->dht().directory().declare_owing_records(true);
  simulation.run_for(3min);
  EXPECT_EQ(serve_for(10s), 1);
}

}  // namespace
}  // namespace mosaic::simulator
