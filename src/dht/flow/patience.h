#pragma once

#include <functional>

#include "runtime/clock.h"

namespace mosaic::dht {

// A timer for a wait whose end would make more work. It goes on for as long as `goes_on` says.
class Patience {
 public:
  Patience(Clock& clock, std::function<bool()> goes_on, std::function<void()> on_end)
      : clock_(clock), goes_on_(std::move(goes_on)), on_end_(std::move(on_end)), timer_(clock) {}

  void set(Time since, Duration usual) { look_at(since + usual, usual / 4); }

 private:
  void look_at(Time when, Duration gap) {
    timer_.set(when, [this, gap] { goes_on_() ? look_at(clock_.now() + gap, gap) : on_end_(); });
  }

  Clock& clock_;
  std::function<bool()> goes_on_;
  std::function<void()> on_end_;
  Timer timer_;
};

}  // namespace mosaic::dht
