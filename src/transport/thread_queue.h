#pragma once

#include <array>

#include "runtime/clock.h"

namespace mosaic::transport {

// How long datagrams and requests wait for this peer's thread.
class ThreadQueue {
 public:
  explicit ThreadQueue(const Clock& clock) : clock_(clock) {}

  // Returns whether that wait began a new period, as one does every 50 to 150 ms.
  bool add(Duration waited);

  // The mean of the last moment.
  Duration latest() const;
  // The middle one of three periods, since what a stall has held up drains within one.
  Duration standing() const;

 private:
  Duration period_wait(Time until) const;

  const Clock& clock_;
  Time period_began_{};
  Time last_wait_at_{};
  Duration period_sum_{};
  int64_t period_waits_ = 0;
  int64_t waits_in_a_row_ = 0;
  // Of the last two periods that had any waits, the latest first.
  std::array<Duration, 2> earlier_waits_{};
};

}  // namespace mosaic::transport
