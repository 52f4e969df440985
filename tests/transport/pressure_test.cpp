#include "transport/pressure.h"

#include <gtest/gtest.h>

#include <cmath>

#include "runtime/simulated/world.h"

namespace mosaic::transport {
namespace {

class PressureTest : public ::testing::Test {
 protected:
  struct Load {
    Duration queue{};
    // A second, if all were let in.
    double lookups = 0;
    double writes = 0;
  };

  // Lookups are shed as doors would shed them. Returns how many came in a second.
  double bear(Load load, Duration length) {
    constexpr int kStepsInASecond = 1000;
    double came = 0;
    for (int step = 0; step < length / 1ms; ++step, world.run_for(1ms)) {
      if (step % 100 == 0) {
        pressure.note({.queue = load.queue});
      }
      for (lookups_due += load.lookups * std::exp2(-pressure.on_searches()) / kStepsInASecond; lookups_due >= 1;
           --lookups_due) {
        pressure.pace().count(true);
        ++came;
      }
      for (writes_due += load.writes / kStepsInASecond; writes_due >= 1; --writes_due) {
        pressure.pace().count(false);
      }
    }
    return came / std::chrono::duration<double>(length).count();
  }

  // The network carries 100 lookups a second at this peer, and is offered ten times as many.
  void flood() {
    double came = 0;
    for (int spell = 0; spell < 100; ++spell) {
      came = bear({.queue = came > 100 ? 120ms : 30ms, .lookups = 1000}, 200ms);
    }
  }

  simulated::World world{1};
  Pressure pressure{world.clock()};
  double lookups_due = 0;
  double writes_due = 0;
};

TEST_F(PressureTest, ShortQueuesShedNothingAtAnyRate) {
  EXPECT_NEAR(bear({.queue = 20ms, .lookups = 50'000}, 5s), 50'000, 1);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_EQ(pressure.background_gap(), 0s);
  EXPECT_EQ(pressure.stretched(1s), 1s);
}

TEST_F(PressureTest, BackgroundWorkAndPublishesYieldBeforeSearches) {
  EXPECT_NEAR(bear({.queue = 45ms, .lookups = 100}, 10s), 100, 1);
  EXPECT_GT(pressure.on_publishes(), 2);
  EXPECT_GT(pressure.background_gap(), 1s);
  EXPECT_GT(pressure.stretched(1s), 3s);
}

TEST_F(PressureTest, ALargeNetworkBearsShorterQueues) {
  bear({.queue = 10ms}, 3s);
  EXPECT_FALSE(pressure.has_lasted());
  pressure.set_peer_count(4800);
  bear({.queue = 10ms}, 3s);
  EXPECT_TRUE(pressure.has_lasted());
}

TEST_F(PressureTest, TheQueuesOfCoresThatAreHalfIdleHoldBackOnlyWhatCanWait) {
  pressure.set_peer_count(60'000);
  EXPECT_NEAR(bear({.queue = 1ms, .lookups = 20}, 30s), 20, 0.1);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_TRUE(pressure.is_strained());
  EXPECT_GT(pressure.background_gap(), 1s);
}

TEST_F(PressureTest, TheStrainOutlastsALull) {
  bear({.queue = 40ms}, 2s);
  bear({}, 2s);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_TRUE(pressure.is_strained());
  bear({}, 2s);
  EXPECT_FALSE(pressure.is_strained());
}

TEST_F(PressureTest, SearchesAllPassAsSoonAsAFloodEnds) {
  flood();
  bear({.lookups = 60}, 1s);
  EXPECT_NEAR(bear({.lookups = 60}, 2s), 60, 1);
}

TEST_F(PressureTest, AmongFewPeersSoDoPublishesWithinFiveSecondsOfTheUsualLoad) {
  flood();
  ASSERT_GT(pressure.on_publishes(), 4);
  bear({.queue = 10ms, .lookups = 50}, 5s);
  EXPECT_EQ(pressure.on_publishes(), 0);
}

TEST_F(PressureTest, AFloodThatComesBackIsShedBeforeAnyQueueShows) {
  flood();
  bear({.lookups = 30}, 10s);
  EXPECT_LT(bear({.lookups = 1000}, 1s), 250);
}

TEST_F(PressureTest, APaceThatIsTooLowRises) {
  flood();
  bear({.lookups = 1000}, 25s);
  EXPECT_NEAR(bear({.lookups = 1000}, 1s), 1000, 1);
}

TEST_F(PressureTest, AFloodOfPublishesTeachesNoPace) {
  bear({.queue = 60ms, .lookups = 10, .writes = 100}, 20s);
  bear({}, 1s);
  EXPECT_NEAR(bear({.lookups = 1000}, 1s), 1000, 1);
}

TEST_F(PressureTest, AllEbbsAtAPeerThatHearsNothingMore) {
  flood();
  world.run_for(30s);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_EQ(pressure.background_gap(), 0s);
}

}  // namespace
}  // namespace mosaic::transport
