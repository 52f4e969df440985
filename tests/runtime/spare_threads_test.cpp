#include "runtime/real/spare_threads.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace mosaic::real
