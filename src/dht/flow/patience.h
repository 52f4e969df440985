#pragma once

#include <functional>

#include "transport/rpc.h"

namespace mosaic::dht {

// A timer for a wait whose end would make more work. Under pressure it goes on for as long as `has_hope`.
class Patience {
 public:
  Patience(Clock& clock, const transport::Rpc& rpc, std::function<bool()> has_hope, std::function<void()> on_end)
      : clock_(clock),
        pressure_(rpc.pressure()),
        has_hope_(std::move(has_hope)),
        on_end_(std::move(on_end)),
        timer_(clock) {}

  void set(Time since, Duration usual) { look_at(since + usual, usual / 4); }

 private:
  void look_at(Time when, Duration gap) {
    timer_.set(when, [this, gap] {
      const bool goes_on = (pressure_.on_publishes() > 0 || pressure_.is_strained()) && has_hope_();
      goes_on ? look_at(clock_.now() + gap, gap) : on_end_();
    });
  }

  Clock& clock_;
  const transport::Pressure& pressure_;
  std::function<bool()> has_hope_;
  std::function<void()> on_end_;
  Timer timer_;
};

}  // namespace mosaic::dht
