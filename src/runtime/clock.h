#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

namespace mosaic {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// Comparable only with other readings of the same peer's clock.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Even an idle peer wakes this often.
inline constexpr Duration kSlackOfChores = 1s;

// A peer's time, and its one thread: every callback of every runtime service runs on it, one at a time.
class Clock {
 public:
  enum class TimerId : uint64_t { none = 0 };

  virtual ~Clock() = default;

  // Never goes back, and keeps running while the process is paused or the machine sleeps.
  virtual Time now() const = 0;
  // Calendar time. It may be wrong or jump, so no promise rests on it.
  virtual std::chrono::sys_time<Duration> exact_calendar_time() const = 0;
  std::chrono::sys_seconds calendar_time() const { return floor<std::chrono::seconds>(exact_calendar_time()); }
  virtual TimerId schedule(Time when, std::function<void()> callback) = 0;
  // For work that is not worth a wake-up of its own. It runs once the thread is awake anyway, but no more than `slack`
  // after `when`.
  virtual TimerId schedule_loosely(Time when, Duration /*slack*/, std::function<void()> callback) {
    return schedule(when, std::move(callback));
  }
  // Does nothing if the timer has fired.
  virtual void cancel(TimerId timer) = 0;
  // Runs `callback` after the current one returns, in the order posted, before the thread waits for anything.
  virtual void post(std::function<void()> callback) = 0;
};

// A timer that cannot outlive its owner.
class Timer {
 public:
  explicit Timer(Clock& clock) : clock_(clock) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any earlier setting. The callback may destroy the timer.
  void set(Time when, std::function<void()> callback) { set_loosely(when, 0s, std::move(callback)); }

  // See `Clock::schedule_loosely`.
  void set_loosely(Time when, Duration slack, std::function<void()> callback) {
    cancel();
    callback_ = std::move(callback);
    id_ = clock_.schedule_loosely(when, slack, [this] {
      id_ = Clock::TimerId::none;
      std::exchange(callback_, nullptr)();
    });
  }

  void cancel() {
    if (pending()) {
      clock_.cancel(std::exchange(id_, Clock::TimerId::none));
      callback_ = nullptr;
    }
  }

  bool pending() const { return id_ != Clock::TimerId::none; }

 private:
  Clock& clock_;
  Clock::TimerId id_ = Clock::TimerId::none;
  // Kept here, so that what the clock is given is small enough to need no allocation.
  std::function<void()> callback_;
};

}  // namespace mosaic
