#include "runtime/simulated/timeline.h"

#include <algorithm>

namespace mosaic::simulated {

std::chrono::sys_time<Duration> Timeline::exact_calendar_time() const {
  constexpr std::chrono::sys_days kFirstDay = std::chrono::January / 1 / 2030;
  return kFirstDay + now_.time_since_epoch();
}

Clock::TimerId Timeline::schedule(Time when, std::function<void()> callback) {
  // Time passes even for a task that only ever sleeps for zero.
  return timers_.add(std::max(when, now_ + 1us), std::move(callback));
}

bool Timeline::step(Time limit) {
  std::function<void()> event;
  if (!posted_.empty()) {
    event = std::move(posted_.front());
    posted_.pop_front();
  } else if (!timers_.empty() && timers_.earliest() <= limit) {
    now_ = timers_.earliest();
    event = timers_.take_earliest();
  } else {
    now_ = std::max(now_, limit);
    return false;
  }
  event();
  return true;
}

}  // namespace mosaic::simulated
