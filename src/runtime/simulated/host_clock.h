#pragma once

#include <deque>

#include "runtime/clock.h"
#include "runtime/timer_queue.h"

namespace mosaic::simulated {

// One simulated peer's clock and thread. The clock may drift from true time, and the thread may be paused or busy.
class HostClock final : public Clock {
 public:
  HostClock(Clock& timeline, Time reading) : timeline_(timeline), wake_(timeline) { set_reading(reading); }

  Time now() const override;
  std::chrono::sys_time<Duration> exact_calendar_time() const override {
    return timeline_.exact_calendar_time() + calendar_error_;
  }
  TimerId schedule(Time when, std::function<void()> callback) override;
  void cancel(TimerId timer) override { timers_.cancel(timer); }
  void post(std::function<void()> callback) override;

  // 0.02 makes the clock gain 2%, and -0.02 lose it.
  void set_drift(double drift);
  void set_calendar_error(Duration error) { calendar_error_ = error; }

  // As SIGSTOP and SIGCONT: time passes, and events wait.
  void pause() { paused_ = true; }
  // As a hypervisor's pause: until `resume`, events wait and the clock stands still.
  void freeze();
  void resume();
  bool paused() const { return paused_; }

  // Computation takes no simulated time, unless a callback says here how long it took. Later events then wait.
  void spend(Duration work) { busy_until_ = thread_time() + work; }
  // Makes two readings in one callback differ, as they do on a real clock.
  void set_cost_of_reading(Duration cost) { cost_of_reading_ = cost; }
  Duration busy_for() const { return thread_time() - timeline_.now(); }

  // Runs an event from outside on the thread: at once if that is free, and otherwise when its turn comes, unless the
  // backlog is full. `make_owning` returns the event in a form that can be kept.
  template <typename Event, typename MakeOwning>
  void interrupt(const Event& event, const MakeOwning& make_owning) {
    if (free() && backlog_.empty() && posted_.empty()) {
      run(event);
    } else if (backlog_.size() < kMaxBacklog) {
      backlog_.emplace_back(make_owning());
      plan_wake();
    }
  }

  // Forgets every event, as when the process ends.
  void reset();

 private:
  // About what a socket's buffer holds.
  static constexpr size_t kMaxBacklog = 4096;
  static constexpr size_t kBacklogBatch = 64;

  template <typename Event>
  void run(const Event& event) {
    running_ = true;
    event();
    finish_running();
  }
  void finish_running();
  void wake();
  void plan_wake();
  void set_reading(Time reading);
  Time thread_time() const { return std::max(timeline_.now(), busy_until_); }
  bool free() const { return !paused_ && busy_until_ <= timeline_.now(); }
  Time reading() const;
  Time true_time_of(Time local) const;

  Clock& timeline_;
  // The clock read `base_reading_` at the true time `base_time_`.
  Time base_time_;
  Time base_reading_;
  double rate_ = 1;
  Duration calendar_error_{};

  TimerQueue timers_;
  std::deque<std::function<void()>> posted_;
  std::deque<std::function<void()>> backlog_;
  bool paused_ = false;
  bool frozen_ = false;
  bool running_ = false;
  bool timer_ran_last_ = false;
  mutable Time busy_until_;
  Duration cost_of_reading_{};
  Time wake_time_;
  Timer wake_;
};

}  // namespace mosaic::simulated
