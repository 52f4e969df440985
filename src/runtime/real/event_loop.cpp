#include "runtime/real/event_loop.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <ctime>

namespace mosaic::real {
namespace {

// So that busy sockets cannot starve the timers.
constexpr int kMaxHandlersBetweenTimers = 16;

}  // namespace

Time EventLoop::now() const {
  timespec reading{};
  clock_gettime(CLOCK_BOOTTIME, &reading);
  return Time(std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec / 1000));
}

std::chrono::sys_time<Duration> EventLoop::exact_calendar_time() const {
  return floor<Duration>(std::chrono::system_clock::now());
}

Clock::TimerId EventLoop::schedule_loosely(Time when, Duration slack, std::function<void()> callback) {
  const TimerId timer = schedule(when + slack, std::move(callback));
  if (slack > 0s) {
    loose_.push_back({when, timer});
  }
  return timer;
}

void EventLoop::cancel(TimerId timer) {
  std::erase_if(loose_, [timer](const Loose& loose) { return loose.timer == timer; });
  timers_.cancel(timer);
}

void EventLoop::run() {
  const auto keep_running = boost::asio::make_work_guard(io_);
  run_posted();
  while (!io_.stopped()) {
    if (timers_.empty()) {
      io_.run_one();
    } else if (const Duration wait = timers_.earliest() - now(); wait > Duration()) {
      io_.run_one_for(std::min<Duration>(wait, 1h));
    } else {
      // What has arrived goes first: a reply that is already here must not be taken for a timeout.
      run_ready_handlers();
      run_due_timers();
    }
    run_posted();
    run_ripe_timers();
  }
  io_.restart();
}

void EventLoop::run_ripe_timers() {
  const Time round = now();
  const auto is_ripe = [round](const Loose& loose) { return loose.ripe < round; };
  for (auto ripe = std::ranges::find_if(loose_, is_ripe); ripe != loose_.end();
       ripe = std::ranges::find_if(loose_, is_ripe)) {
    const std::function<void()> callback = timers_.take(ripe->timer);
    loose_.erase(ripe);
    if (callback) {
      callback();
      run_posted();
    }
  }
}

void EventLoop::run_posted() {
  while (!posted_.empty()) {
    const std::function<void()> callback = std::move(posted_.front());
    posted_.pop_front();
    callback();
  }
}

void EventLoop::run_ready_handlers() {
  for (int handled = 0; handled < kMaxHandlersBetweenTimers && io_.poll_one() > 0; ++handled) {
    run_posted();
  }
}

void EventLoop::run_due_timers() {
  // Strictly earlier, so that a timer set from here for the present waits for the next round.
  const Time round = now();
  while (!timers_.empty() && timers_.earliest() < round) {
    timers_.take_earliest()();
    run_posted();
  }
}

}  // namespace mosaic::real
