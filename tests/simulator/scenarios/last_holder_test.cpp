#include <gtest/gtest.h>

#include "dht/context.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

TEST(LastHolder, WitnessesReplaceItFromTheDisksOfThoseThatWereDropped) {
  Simulation simulation(1, {.peers = 8});
  simulation.require_settling();
  Image& image = simulation.users.new_image();
  ASSERT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
  const std::vector<Peer*> holders = simulation.cluster.holders_of(image.picture.id.key);

  // Neither a stranger nor a witness that stands in gets a copy.
  simulation.censor.forbid({.method = dht::method::kOffer});
  simulation.censor.forbid({.method = dht::method::kDifference});
  for (size_t dropped = 1; dropped < holders.size(); ++dropped) {
    simulation.world.fabric().isolate(holders[dropped]->host.address());
  }
  ASSERT_TRUE(
      simulation.run_until([&] { return simulation.cluster.holders_of(image.picture.id.key).size() == 1; }, 30s));
  simulation.run_for(1s);
  simulation.cluster.kill_for_good(*holders[0]);
  simulation.censor.allow_all();
  simulation.world.fabric().heal();

  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::simulator
