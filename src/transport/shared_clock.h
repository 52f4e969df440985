#pragma once

#include <algorithm>
#include <utility>

#include "runtime/clock.h"
#include "transport/second_reading.h"

namespace mosaic::transport {

// One time for the whole network. Every datagram carries its sender's, and a receiver that is behind moves forward to
// it. So two peers' times differ by about the way between them at most, and nobody sets a clock.
class SharedClock {
 public:
  explicit SharedClock(const Clock& clock) : clock_(clock), offset_(-clock.now().time_since_epoch()) {}

  Duration now() const { return at(clock_.now()); }
  // No earlier than what it showed at that moment of this peer's clock.
  Duration at(Time moment) const { return moment.time_since_epoch() + offset_; }

  // Whether one peer's word is enough for that time. A leap costs only a moment, but the time must not run out.
  bool is_credible(Duration time) const { return time <= std::max(now(), once_reached_) + kLongestLoneLeap; }
  // This peer's own disk shows that time.
  void recall(Duration time) { once_reached_ = time; }

  // It ignores a time that is not credible.
  void hear(Duration time) { advance_to(is_credible(time) ? time : Duration::zero()); }
  // Unless a second peer has reached it too.
  void hear(Contact from, Duration sent) {
    advance_to(is_credible(sent) ? sent : far_.hear(from, sent, clock_.now()).value_or(Duration::zero()));
  }

  // How long ago a datagram left that has just been heard. After a leap of the time, it is too short until all have
  // followed, and never too long.
  Duration age_of(Duration sent) const { return clock_.now().time_since_epoch() + settled_ - sent; }

 private:
  static constexpr Duration kTimeToSpread = 3s;
  // No peer runs alone for so long, and the time has room for 29,000 such leaps.
  static constexpr Duration kLongestLoneLeap = std::chrono::years(10);

  void advance_to(Duration time) {
    if (const Time own = clock_.now(); own >= settles_at_) {
      settled_ = std::exchange(settling_, offset_);
      settles_at_ = own + kTimeToSpread;
    }
    offset_ += std::max(time, now()) - now();
  }

  const Clock& clock_;
  Duration offset_;
  // What the offset was one and two such times ago.
  Duration settling_ = offset_;
  Duration settled_ = offset_;
  Time settles_at_{};
  Duration once_reached_{};
  SecondReading far_;
};

}  // namespace mosaic::transport
