// A writer that hears no gossip, as in a network so large that news takes longer than a publish may.
#include <gtest/gtest.h>

#include "dht/directory/directory.h"
#include "dht/routing_methods.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

void expect_publish_within_five_seconds(size_t peers, const std::function<void(Peer&)>& harm) {
  Simulation simulation(1, {.peers = peers});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  simulation.run_for(40s);
  Image& image = simulation.users.new_image();
  const dht::Key key = image.picture.id.key;
  // One with no part in the range if there is any, and else a witness.
  Peer& writer = *std::ranges::min(cluster.running(), {}, [key](Peer* peer) {
    return std::ranges::count_if(peer->node->dht().status().ranges,
                                 [key](const dht::RangeStatus& range) { return range.range.contains(key); }) +
           (peer->answers_for(key) ? 1 : 0);
  });
  for (const transport::Method method : {dht::kNewsMethod, dht::kFetchMethod, dht::kFindRouteMethod}) {
    simulation.censor.forbid({.method = method, .to = writer.host.address()});
    simulation.censor.forbid({.method = method, .from = writer.host.address()});
  }
  Peer& first = *cluster.holders_of(key).front();
  harm(first);
  Future<Answer> publish = simulation.users.publish(writer, image, "a", 5s);
  ASSERT_TRUE(simulation.run_until([&] { return cluster.holders_of(key).front() != &first; }, 5s));
  EXPECT_TRUE(simulation.run_until(
      [&] { return writer.node->dht().directory().route(key)->holders.front().address != first.host.address(); },
      200ms));
  EXPECT_EQ(simulation.world.run(std::move(publish)), Answer::complete);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST(NewFirstHolder, IsFoundWithoutGossipWhenTheOldOneStops) {
  for (const size_t peers : {6, 12, 100}) {
    SCOPED_TRACE(peers);
    expect_publish_within_five_seconds(peers, [](Peer& peer) { peer.host.clock().pause(); });
  }
}

// Its receipt tells the writer that it is at work.
TEST(NewFirstHolder, IsFoundWithoutGossipWhenTheOldOneStopsHalfwayThroughTheWrite) {
  expect_publish_within_five_seconds(100, [](Peer& peer) {
    peer.host.disk().set_latency(30s, 30s);
    peer.host.clock().schedule(peer.host.clock().now() + 500ms, [&peer] { peer.host.clock().pause(); });
  });
}

}  // namespace
}  // namespace mosaic::simulator
