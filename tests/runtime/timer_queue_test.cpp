#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "runtime/simulated/seeded_random.h"

namespace mosaic {
namespace {

TEST(TimerQueue, AgreesWithASortedMap) {
  simulated::SeededRandom random(1);
  TimerQueue queue;
  std::map<std::pair<Time, int>, int> model;
  std::vector<std::pair<Clock::TimerId, std::pair<Time, int>>> added;
  int fired = -1;
  for (int step = 0; step < 20000; ++step) {
    if (random.chance(0.5)) {
      const Time when(random.between(0us, 50us));
      added.emplace_back(queue.add(when, [&fired, step] { fired = step; }), std::pair(when, step));
      model[{when, step}] = step;
    } else if (!added.empty() && random.chance(0.5)) {
      const auto& [timer, key] = added[random.below(added.size())];
      queue.cancel(timer);
      model.erase(key);
    } else if (!model.empty()) {
      ASSERT_EQ(queue.earliest(), model.begin()->first.first);
      queue.take_earliest()();
      ASSERT_EQ(fired, model.begin()->second);
      model.erase(model.begin());
    }
    ASSERT_EQ(queue.empty(), model.empty());
  }
}

}  // namespace
}  // namespace mosaic
