#include "dht/flow/queue_gauge.h"

#include <gtest/gtest.h>

#include <vector>

namespace mosaic::dht {
namespace {

// A second apart, on a path that took 1 ms before.
Duration queueing_after(const std::vector<Duration>& round_trips) {
  QueueGauge gauge;
  Time now{};
  gauge.add(now, 1ms, 1ms);
  for (const Duration round_trip : round_trips) {
    gauge.add(now += 1s, round_trip, round_trip);
  }
  return gauge.queueing();
}

TEST(QueueGauge, FourRoundTripsAlikeAreDistance) {
  EXPECT_GT(queueing_after({150ms, 156ms, 152ms}), 140ms);
  EXPECT_EQ(queueing_after({150ms, 156ms, 152ms, 154ms}), 4ms);
}

TEST(QueueGauge, AQueueShowsOnTopOfTheNewDistance) {
  EXPECT_EQ(queueing_after({150ms, 150ms, 150ms, 150ms, 400ms}), 250ms);
}

TEST(QueueGauge, RoundTripsThatVaryOrAreTooLongForAnyPathAreQueues) {
  EXPECT_GT(queueing_after({150ms, 180ms, 140ms, 200ms, 170ms, 150ms}), 130ms);
  EXPECT_GT(queueing_after(std::vector<Duration>(10, 400ms)), 370ms);
}

TEST(QueueGauge, OneQuickRoundTripTakesTheDistanceBack) {
  EXPECT_GT(queueing_after({150ms, 150ms, 150ms, 150ms, 1ms, 150ms}), 140ms);
}

}  // namespace
}  // namespace mosaic::dht
