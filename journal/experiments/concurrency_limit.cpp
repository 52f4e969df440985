// The first door: a limit on running searches, lowered while queues stand. See ../overload.md for why it lost.

#include <cstddef>

#include "runtime/clock.h"

namespace mosaic::dht {

// Limits how many searches this peer runs at once. The limit is far away until queues stand, here or at the holders;
// a burst that drains by itself never lowers it.
class Admission {
 public:
  explicit Admission(const Clock& clock) : clock_(clock) {}

  // If true, call `leave` when the search ends.
  bool enter();
  void leave() { --running_; }
  // How long one message of a search waited in some peer's queue.
  void observe(Duration queue_delay);

 private:
  static constexpr size_t kMostRunning = 1024;

  void close_window();

  const Clock& clock_;
  size_t running_ = 0;
  size_t limit_ = kMostRunning;

  Time window_end_;
  size_t peak_running_ = 0;
  size_t samples_ = 0;
  size_t long_waits_ = 0;
  int congested_windows_ = 0;
};

}  // namespace mosaic::dht

#include <algorithm>

namespace mosaic::dht {
namespace {

constexpr Duration kWindow = 100ms;
constexpr Duration kLongWait = 10ms;
constexpr int kWindowsToConfirm = 2;
constexpr size_t kLeastRunning = 4;

}  // namespace

bool Admission::enter() {
  close_window();
  if (running_ >= limit_) {
    return false;
  }
  peak_running_ = std::max(peak_running_, ++running_);
  return true;
}

void Admission::observe(Duration queue_delay) {
  ++samples_;
  long_waits_ += queue_delay > kLongWait ? 1 : 0;
}

void Admission::close_window() {
  const Time now = clock_.now();
  if (now < window_end_) {
    return;
  }
  congested_windows_ = 2 * long_waits_ > samples_ ? congested_windows_ + 1 : 0;
  if (now > window_end_ + (10 * kWindow)) {
    limit_ = kMostRunning;
    congested_windows_ = 0;
  } else if (congested_windows_ >= kWindowsToConfirm) {
    limit_ = std::max(kLeastRunning, std::min(limit_, peak_running_) * 2 / 3);
  } else if (congested_windows_ == 0) {
    limit_ = std::min(kMostRunning, limit_ + (limit_ / 4));
  }
  window_end_ = now + kWindow;
  peak_running_ = running_;
  samples_ = 0;
  long_waits_ = 0;
}

}  // namespace mosaic::dht
