#include "runtime/stopwatch.h"

#include <gtest/gtest.h>

#include "runtime/simulated/world.h"

namespace mosaic {
namespace {

class Stopwatches : public ::testing::Test {
 protected:
  void expect_one_end(std::string_view phase, Duration at) {
    const PhaseTimes::Counts& counts = times.by_phase().at(phase);
    ASSERT_EQ(counts.size(), 1) << phase;
    const auto [bucket, count] = *counts.begin();
    EXPECT_EQ(count, 1) << phase;
    EXPECT_LE(at / 1.0s, PhaseTimes::bound_in_seconds(bucket)) << phase;
    EXPECT_GT(at / 1.0s, PhaseTimes::bound_in_seconds(bucket - 1)) << phase;
  }

  simulated::World world{1};
  PhaseTimes times;
  const Stopwatch stopwatch{world.add_host().clock(), times};
};

TEST_F(Stopwatches, CountOnlyTheFirstEndOfAPhaseWhicheverCopyNotesIt) {
  world.run_for(3ms);
  EXPECT_TRUE(Stopwatch(stopwatch).note("planned"));
  world.run_for(1s);
  EXPECT_FALSE(stopwatch.note("planned"));
  expect_one_end("planned", 3ms);
}

TEST_F(Stopwatches, TellTheLongTailFromTheBulk) {
  for (size_t ended = 1; ended <= 20; ++ended) {
    world.run_for(ended <= 18 ? 1ms : 100ms);
    EXPECT_EQ(stopwatch.note_parts(ended, 20), ended == 20);
  }
  expect_one_end("half", 10ms);
  expect_one_end("nine_tenths", 18ms);
  expect_one_end("last", 218ms);
}

TEST_F(Stopwatches, PutAPhaseThatTookNoTimeInTheFirstBucket) {
  stopwatch.note("admitted");
  EXPECT_NEAR(PhaseTimes::bound_in_seconds(times.by_phase().at("admitted").begin()->first), 60e-6, 5e-6);
}

}  // namespace
}  // namespace mosaic
