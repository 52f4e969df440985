#pragma once

#include <algorithm>
#include <utility>

#include "runtime/clock.h"

namespace mosaic::transport {

// One time for the whole network. Every datagram carries its sender's, and a receiver that is behind moves forward to
// it. So two peers' times differ by about the way between them at most, and nobody sets a clock.
class SharedClock {
 public:
  explicit SharedClock(const Clock& clock) : clock_(clock), offset_(-clock.now().time_since_epoch()) {}

  Duration now() const { return at(clock_.now()); }
  // No earlier than what it showed at that moment of this peer's clock.
  Duration at(Time moment) const { return moment.time_since_epoch() + offset_; }

  void hear(Duration sent) {
    if (const Time own = clock_.now(); own >= settles_at_) {
      settled_ = std::exchange(settling_, offset_);
      settles_at_ = own + kTimeToSpread;
    }
    offset_ += std::max(sent - now(), Duration::zero());
  }

  // How long ago a datagram left that has just been heard. After a leap of the time, it is too short until all have
  // followed, and never too long.
  Duration age_of(Duration sent) const { return clock_.now().time_since_epoch() + settled_ - sent; }

 private:
  static constexpr Duration kTimeToSpread = 3s;

  const Clock& clock_;
  Duration offset_;
  // What the offset was one and two such times ago.
  Duration settling_ = offset_;
  Duration settled_ = offset_;
  Time settles_at_{};
};

}  // namespace mosaic::transport
