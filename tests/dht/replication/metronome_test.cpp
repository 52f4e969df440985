#include "dht/consensus/metronome.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "runtime/simulated/timeline.h"

namespace mosaic::dht {
namespace {

Task<> keep_beating(Clock* clock, Metronome* metronome, std::vector<Time>* beats) {
  while (true) {
    beats->push_back(clock->now());
    co_await metronome->next_beat();
  }
}

TEST(Metronome, FallsInWithItsLeaderFromAnyPhaseAndNeverPausesMuchLonger) {
  for (Duration phase = 10ms; phase < kHeartbeatInterval; phase += 70ms) {
    simulated::Timeline timeline;
    Metronome metronome(timeline);
    std::vector<Time> beats;
    TaskScope tasks;
    tasks.spawn(keep_beating(&timeline, &metronome, &beats));
    const Time last = timeline.now() + phase + (25 * kHeartbeatInterval);
    for (Time beat = timeline.now() + phase; beat <= last; beat += kHeartbeatInterval) {
      timeline.schedule(beat, [&] { metronome.hear_leader(); });
    }
    while (timeline.step(last + (3 * kHeartbeatInterval))) {
    }

    EXPECT_EQ(std::ranges::count(beats, last - kHeartbeatInterval) + std::ranges::count(beats, last), 2);
    EXPECT_GT(beats.back(), last + kHeartbeatInterval);
    for (size_t i = 1; i < beats.size(); ++i) {
      EXPECT_GE(beats[i] - beats[i - 1], 750ms);
      EXPECT_LE(beats[i] - beats[i - 1], 1040ms);
    }
  }
}

}  // namespace
}  // namespace mosaic::dht
