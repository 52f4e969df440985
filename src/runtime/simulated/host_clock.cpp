#include "runtime/simulated/host_clock.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::simulated {
namespace {

std::function<void()> take_front(std::deque<std::function<void()>>& queue) {
  std::function<void()> front = std::move(queue.front());
  queue.pop_front();
  return front;
}

}  // namespace

Time HostClock::now() const {
  if (running_) {
    busy_until_ = thread_time() + cost_of_reading_;
  }
  return reading();
}

Time HostClock::reading() const {
  return frozen_ ? base_reading_ : base_reading_ + std::chrono::floor<Duration>((thread_time() - base_time_) * rate_);
}

Time HostClock::true_time_of(Time local) const {
  constexpr Duration kFarAhead = 24h * 365;
  return base_time_ +
         std::chrono::ceil<Duration>((std::clamp(local, base_reading_, reading() + kFarAhead) - base_reading_) / rate_);
}

void HostClock::set_reading(Time reading) {
  base_time_ = thread_time();
  base_reading_ = reading;
}

void HostClock::set_drift(double drift) {
  set_reading(reading());
  rate_ = 1 + drift;
  plan_wake();
}

Clock::TimerId HostClock::schedule(Time when, std::function<void()> callback) {
  const TimerId timer = timers_.add(when, std::move(callback));
  plan_wake();
  return timer;
}

void HostClock::post(std::function<void()> callback) {
  posted_.push_back(std::move(callback));
  plan_wake();
}

void HostClock::freeze() {
  set_reading(reading());
  paused_ = frozen_ = true;
}

void HostClock::resume() {
  if (std::exchange(frozen_, false)) {
    set_reading(base_reading_);
  }
  paused_ = false;
  plan_wake();
}

void HostClock::reset() {
  timers_.clear();
  posted_.clear();
  backlog_.clear();
  resume();
}

void HostClock::finish_running() {
  while (!posted_.empty() && !paused_) {
    take_front(posted_)();
  }
  running_ = false;
  plan_wake();
}

// Overdue timers and batches of waiting datagrams take turns, as they do in a real event loop.
void HostClock::wake() {
  const bool timer_due = !timers_.empty() && timers_.earliest() <= reading();
  if (free() && !posted_.empty()) {
    run([] {});
  } else if (free() && timer_due && (backlog_.empty() || !timer_ran_last_)) {
    timer_ran_last_ = true;
    run(timers_.take_earliest());
  } else if (free() && !backlog_.empty()) {
    timer_ran_last_ = false;
    run([this] {
      for (size_t taken = 0; taken < kBacklogBatch && !backlog_.empty() && !paused_; ++taken) {
        take_front(backlog_)();
      }
    });
  } else {
    plan_wake();
  }
}

void HostClock::plan_wake() {
  const bool has_work = !posted_.empty() || !backlog_.empty();
  if (running_ || paused_ || (!has_work && timers_.empty())) {
    return;
  }
  const Time next = has_work ? thread_time() : std::max(thread_time(), true_time_of(timers_.earliest()));
  if (!wake_.pending() || next < wake_time_) {
    wake_time_ = next;
    wake_.set(next, [this] { wake(); });
  }
}

}  // namespace mosaic::simulated
