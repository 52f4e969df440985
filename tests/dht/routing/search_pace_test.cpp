#include "dht/flow/search_pace.h"

#include <gtest/gtest.h>

namespace mosaic::dht {
namespace {

class SearchPaceTest : public ::testing::Test {
 protected:
  void search(Duration length, Duration every, Duration each_takes, Duration congestion) {
    for (const Time end = now + length; now < end;) {
      now += every;
      pace.note_arrival(now, congestion);
      pace.note_end(now, each_takes, congestion);
    }
  }

  Time now = Time() + 1h;
  SearchPace pace;
};

TEST_F(SearchPaceTest, SlowSearchesCountAsAQueueOnlyBesideCongestion) {
  search(10s, 100ms, 200ms, 0ms);
  search(1s, 100ms, 2s, 0ms);
  EXPECT_EQ(pace.queue_met(now), 0s);
  search(10s, 100ms, 200ms, 0ms);
  search(1s, 100ms, 2s, 20ms);
  EXPECT_GT(pace.queue_met(now), 300ms);
  EXPECT_EQ(pace.queue_met(now + 10s), 0s);
}

TEST_F(SearchPaceTest, AFloodKeepsGapsAfterLongQueuesAndTheUsualSearchesDoNot) {
  search(2min, 6s, 200ms, 0ms);
  search(6s, 400ms, 2s, 800ms);
  search(400ms, 400ms, 200ms, 0ms);
  EXPECT_GT(pace.gap(now), 1s);
  search(3s, 3s, 200ms, 0ms);
  EXPECT_EQ(pace.gap(now), 0s);
}

TEST_F(SearchPaceTest, ASteadyClientKeepsNoGapsAfterQueuesThatOthersCaused) {
  search(2min, 400ms, 200ms, 0ms);
  search(6s, 400ms, 2s, 800ms);
  EXPECT_EQ(pace.gap(now), 0s);
}

}  // namespace
}  // namespace mosaic::dht
