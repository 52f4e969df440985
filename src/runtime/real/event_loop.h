#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <vector>

#include "runtime/clock.h"
#include "runtime/timer_queue.h"

namespace mosaic::real {

// The peer's thread. Timers are our own and only set how long the thread waits for sockets, so setting or cancelling
// one costs no system call. They fire up to a millisecond late.
class EventLoop final : public Clock {
 public:
  Time now() const override;
  std::chrono::sys_time<Duration> exact_calendar_time() const override;
  TimerId schedule(Time when, std::function<void()> callback) override {
    return timers_.add(when, std::move(callback));
  }
  TimerId schedule_loosely(Time when, Duration slack, std::function<void()> callback) override;
  void cancel(TimerId timer) override;
  void post(std::function<void()> callback) override { posted_.push_back(std::move(callback)); }

  boost::asio::io_context& io() { return io_; }
  // Until `io().stop()`.
  void run();

 private:
  // A timer that is in `timers_` for the end of its slack, and may be taken out from `ripe` on.
  struct Loose {
    Time ripe;
    TimerId timer;
  };

  void run_posted();
  void run_ripe_timers();
  void run_ready_handlers();
  void run_due_timers();

  // Handlers that are still queued in `io_` may own timers, so it is destroyed first.
  TimerQueue timers_;
  // A handful.
  std::vector<Loose> loose_;
  std::deque<std::function<void()>> posted_;
  boost::asio::io_context io_{1};
};

}  // namespace mosaic::real
