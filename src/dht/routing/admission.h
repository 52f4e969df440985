#pragma once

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
