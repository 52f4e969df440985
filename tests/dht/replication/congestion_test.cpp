#include "dht/flow/congestion.h"

#include <gtest/gtest.h>

#include "runtime/simulated/world.h"

namespace mosaic::dht {
namespace {

TEST(Congestion, ALargeFoundingGivesSilentPeersLongerAndHoldsBalancingBack) {
  simulated::World world(1);
  Congestion congestion(world.clock());
  congestion.expect_founding(60'000);
  world.run_for(2min);
  EXPECT_GE(congestion.benefit_of_doubt(), 20s);
  EXPECT_FALSE(congestion.allows_balancing());
  world.run_for(2min);
  EXPECT_EQ(congestion.benefit_of_doubt(), 0s);
  EXPECT_TRUE(congestion.allows_balancing());
}

TEST(Congestion, AStallIsRememberedForAWhileAndAnOrdinaryDelayNotAtAll) {
  simulated::World world(1);
  Congestion congestion(world.clock());
  congestion.observe_heartbeat(400ms);
  EXPECT_EQ(congestion.benefit_of_doubt(), 0s);
  congestion.observe_heartbeat(3s);
  world.run_for(15s);
  congestion.observe_heartbeat(1ms);
  EXPECT_GE(congestion.benefit_of_doubt(), 3s);
  world.run_for(30s);
  EXPECT_EQ(congestion.benefit_of_doubt(), 0s);
}

}  // namespace
}  // namespace mosaic::dht
