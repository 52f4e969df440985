#include "transport/pressure.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "runtime/simulated/world.h"

namespace mosaic::transport {
namespace {

// One queue, of which the peer hears when its requests have passed it.
class PressureTest : public ::testing::Test {
 protected:
  static constexpr double kCapacity = 100;

  // A second.
  struct Load {
    double lookups = 0;
    double writes = 0;
  };

  // Returns what got in, and notes the longest queue.
  Load offer(Load offered, Duration length) {
    Load admitted;
    longest = {};
    for (int step = 0; step < length / 1ms; ++step, world.run_for(1ms)) {
      admitted.lookups += admit(Priority::search, offered.lookups * std::exp2(-pressure.on_searches()));
      admitted.writes += admit(Priority::write, offered.writes * std::exp2(-pressure.on_publishes()));
      for (; !queue_.empty() && queue_.front().leaves <= world.now(); queue_.pop_front()) {
        pressure.count(queue_.front().priority);
        waited_ = queue_.front().leaves - queue_.front().came;
        longest = std::max(longest, waited_);
      }
      if (step % 100 == 0) {
        const double strain = pressure.strain_of(queue_.empty() ? 0us : waited_, 0us);
        pressure.note({.at_worst = strain, .at_many = strain});
      }
    }
    const double seconds = std::chrono::duration<double>(length).count();
    return {.lookups = admitted.lookups / seconds, .writes = admitted.writes / seconds};
  }

  void bear(Pressure::Strains strains, Duration length) {
    for (const Time end = world.now() + length; world.now() < end; world.run_for(100ms)) {
      pressure.note(strains);
    }
  }

  simulated::World world{1};
  Pressure pressure{world.clock()};
  Duration longest{};

 private:
  struct Request {
    Priority priority;
    Time came;
    Time leaves;
  };

  int admit(Priority priority, double rate) {
    int count = 0;
    for (double& due = due_[priority] += rate / 1000; due >= 1; --due, ++count) {
      const Time free_at = queue_.empty() ? world.now() : queue_.back().leaves;
      queue_.push_back({priority, world.now(), free_at + (Duration(1s) / static_cast<int>(kCapacity))});
    }
    return count;
  }

  std::map<Priority, double> due_;
  std::deque<Request> queue_;
  Duration waited_{};
};

TEST_F(PressureTest, ShortQueuesShedNothing) {
  EXPECT_NEAR(offer({.lookups = 90}, 10s).lookups, 90, 0.2);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_EQ(pressure.background_gap(), 0s);
  EXPECT_EQ(pressure.stretched(1s), 1s);
}

TEST_F(PressureTest, AFloodIsShedDownToTheCapacityAndAllPassSoonAfterIt) {
  for (const double times : {2, 10, 30}) {
    offer({.lookups = times * kCapacity}, 10s);
    EXPECT_GT(offer({.lookups = times * kCapacity}, 20s).lookups, 0.85 * kCapacity) << times;
    EXPECT_LT(longest, 500ms) << times;
    EXPECT_GT(pressure.background_gap(), 1s);
    offer({.lookups = 0.6 * kCapacity}, 5s);
    EXPECT_NEAR(offer({.lookups = 0.6 * kCapacity}, 20s).lookups, 0.6 * kCapacity, 0.2) << times;
  }
}

TEST_F(PressureTest, PublishesKeepTheirShareOfAFlood) {
  offer({.lookups = 750, .writes = 250}, 10s);
  const Load admitted = offer({.lookups = 750, .writes = 250}, 20s);
  EXPECT_NEAR(admitted.writes / (admitted.lookups + admitted.writes), 0.25, 0.07);
}

TEST_F(PressureTest, TheKindThatFloodsIsShedFirst) {
  offer({.lookups = 30, .writes = 1000}, 10s);
  const Load admitted = offer({.lookups = 30, .writes = 1000}, 20s);
  EXPECT_GT(admitted.lookups / 30, 6 * admitted.writes / 1000);
  offer({.lookups = 1000, .writes = 10}, 10s);
  EXPECT_GT(offer({.lookups = 1000, .writes = 10}, 20s).writes, 2.5);
}

TEST_F(PressureTest, ALargeNetworkBearsShorterWaitsForThreadsButNotForLines) {
  EXPECT_LT(pressure.strain_of(0ms, 10ms), 1);
  pressure.set_peer_count(4800);
  EXPECT_GT(pressure.strain_of(0ms, 10ms), 1);
  EXPECT_LT(pressure.strain_of(10ms, 0ms), 1);
}

TEST_F(PressureTest, TheQueuesOfCoresThatAreNearlyFullHoldBackOnlyWhatCanWait) {
  pressure.set_peer_count(60'000);
  bear({.at_many = pressure.strain_of(0ms, 2ms)}, 30s);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_TRUE(pressure.is_strained());
  EXPECT_GT(pressure.background_gap(), 1s);
}

TEST_F(PressureTest, AQueueHereAloneLeavesNoTrace) {
  bear({.here = 10}, 10s);
  EXPECT_GT(pressure.on_searches(), 5);
  bear({}, 100ms);
  EXPECT_EQ(pressure.on_searches(), 0);
}

TEST_F(PressureTest, TheStrainOutlastsALull) {
  bear({.at_many = 0.8}, 1s);
  bear({}, 2s);
  EXPECT_TRUE(pressure.is_strained());
  bear({}, 6s);
  EXPECT_FALSE(pressure.is_strained());
}

TEST_F(PressureTest, APeerThatSeesNoQueueTakesTheLevelOfMostOthers) {
  pressure.set_peer_count(120);
  const auto hear = [this](uint32_t pressed) {
    for (int step = 0; step < 30; ++step) {
      for (uint32_t peer = 0; peer < 7; ++peer) {
        pressure.hear_level({.host = peer}, peer < pressed ? 4 : 0);
      }
      bear({}, 100ms);
    }
  };
  hear(3);
  EXPECT_EQ(pressure.level(), 0);
  hear(4);
  EXPECT_GT(pressure.level(), 3);
}

TEST_F(PressureTest, AllEbbsAtAPeerThatHearsNothingMore) {
  offer({.lookups = 10 * kCapacity}, 20s);
  world.run_for(30s);
  EXPECT_EQ(pressure.on_publishes(), 0);
  EXPECT_EQ(pressure.background_gap(), 0s);
}

}  // namespace
}  // namespace mosaic::transport
