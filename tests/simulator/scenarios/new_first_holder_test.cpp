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
  const std::vector<Peer*> running = cluster.running();
  Peer& writer = **std::ranges::find_if(running, [key](Peer* peer) {
    return std::ranges::none_of(peer->node->dht().status().ranges,
                                [key](const dht::RangeStatus& range) { return range.range.contains(key); });
  });
  for (const transport::Method method :
       {dht::kNewsMethod, dht::kCompareMethod, dht::kFetchMethod, dht::kFindRouteMethod}) {
    simulation.censor.forbid({.method = method, .to = writer.host.address()});
    simulation.censor.forbid({.method = method, .from = writer.host.address()});
  }
  harm(*cluster.holders_of(key).front());
  EXPECT_EQ(simulation.world.run(simulation.users.publish(writer, image, "a", 5s)), Answer::complete);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST(NewFirstHolder, IsFoundWithoutGossipWhenTheOldOneStops) {
  for (const size_t peers : {12, 100}) {
    SCOPED_TRACE(peers);
    expect_publish_within_five_seconds(peers, [](Peer& peer) { peer.host.clock().pause(); });
  }
}

}  // namespace
}  // namespace mosaic::simulator
