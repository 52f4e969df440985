#include "app/http/client_shares.h"

#include <gtest/gtest.h>

#include "runtime/simulated/world.h"

namespace mosaic::app {
namespace {

class Clients : public ::testing::Test {
 protected:
  simulated::World world{1};
  ClientShares shares{world.clock()};
};

TEST_F(Clients, ThatAskAlikeGainNothing) {
  for (int round = 0; round < 100; ++round) {
    shares.count("a", 1);
    shares.count("b", 1);
  }
  EXPECT_EQ(shares.count("a", 1), 1);
  EXPECT_EQ(shares.count("b", 1), 1);
}

TEST_F(Clients, AFloodStandsOutAmongAnyNumberAndIsForgiven) {
  shares.count("flood", 10'000);
  for (int other = 0; other < 1000; ++other) {
    EXPECT_LT(shares.count(std::to_string(other), 1), 0.01);
  }
  EXPECT_EQ(shares.count("flood", 1), 1);
  world.run_for(1min);
  shares.count("next flood", 1000);
  EXPECT_LT(shares.count("flood", 1), 0.01);
}

}  // namespace
}  // namespace mosaic::app
