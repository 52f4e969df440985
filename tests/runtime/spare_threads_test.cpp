#include "runtime/real/spare_threads.h"

#include <gtest/gtest.h>

#include <latch>

namespace mosaic::real {
namespace {

// The highest share that a thread reads while it computes for `work` in every `period`.
double highest_share(Duration work, Duration period) {
  BusyShare share;
  Time now(1h);
  Duration used{};
  double highest = 0;
  for (int round = 0; round < 2000; ++round) {
    share.update(now += period - work, used);
    highest = std::max(highest, share.update(now += work, used += work));
  }
  return highest;
}

TEST(BusyShare, StaysLowForLoneSearchesAndOnASharedCore) {
  EXPECT_LT(highest_share(1ms, 50ms), 0.25);
  EXPECT_LT(highest_share(100us, 6ms), 0.05);
}

TEST(BusyShare, FollowsASteadyLoad) { EXPECT_NEAR(highest_share(300us, 400us), 0.75, 0.02); }

TEST(SpareThreads, NeverHelpOnOneCoreOrWithTrifles) {
  EventLoop loop;
  SpareThreads alone(loop, 1);
  SpareThreads several(loop, 4);
  for (const Time end = loop.now() + 30ms; loop.now() < end;) {
    ASSERT_FALSE(alone.would_help(1s));
    ASSERT_FALSE(several.would_help(20us));
  }
}

TEST(SpareThreads, HelpALoneRequestOnlyWithMuchWorkAhead) {
  EventLoop loop;
  SpareThreads alone(loop, 1);
  SpareThreads several(loop, 4);
  EXPECT_FALSE(alone.would_help_ahead_of(1s));
  EXPECT_FALSE(alone.try_start([] {}));
  EXPECT_FALSE(several.would_help_ahead_of(100us));
  EXPECT_TRUE(several.would_help_ahead_of(2ms));
}

TEST(SpareThreads, LeaveWorkToThePeersThreadOnceTheyAreFarBehind) {
  std::latch stall(1);
  EventLoop loop;
  SpareThreads threads(loop, 4);
  int taken = 0;
  while (taken < 100 && threads.try_start([&stall] { stall.wait(); })) {
    ++taken;
  }
  EXPECT_EQ(taken, 16);
  EXPECT_FALSE(threads.would_help_ahead_of(2ms));
  stall.count_down();
}

}  // namespace
}  // namespace mosaic::real
