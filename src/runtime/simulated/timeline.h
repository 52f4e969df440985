#pragma once

#include <deque>

#include "runtime/clock.h"
#include "runtime/timer_queue.h"

namespace mosaic::simulated {

// True time, which jumps from one event to the next. It starts at zero.
class Timeline final : public Clock {
 public:
  Time now() const override { return now_; }
  std::chrono::sys_time<Duration> exact_calendar_time() const override;
  TimerId schedule(Time when, std::function<void()> callback) override;
  void cancel(TimerId timer) override { timers_.cancel(timer); }
  void post(std::function<void()> callback) override { posted_.push_back(std::move(callback)); }

  // Runs the next event that is due by `limit`. If there is none, moves time to `limit` and returns false.
  bool step(Time limit);

 private:
  Time now_;
  TimerQueue timers_;
  std::deque<std::function<void()>> posted_;
};

}  // namespace mosaic::simulated
