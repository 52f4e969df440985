#pragma once

#include <functional>

#include "transport/rpc.h"

namespace mosaic::dht {

// A timer for a wait whose end would make more work. It is `Pressure::stretched`, by the pressure at its end, since it
// may begin in a calm. While the network is strained, it does not end at all as long as `has_hope`.
class Patience {
 public:
  Patience(Clock& clock, const transport::Rpc& rpc, std::function<bool()> has_hope, std::function<void()> on_end)
      : clock_(clock),
        pressure_(rpc.pressure()),
        has_hope_(std::move(has_hope)),
        on_end_(std::move(on_end)),
        timer_(clock) {}

  void set(Time since, Duration usual) { look_at(since + usual, since, usual); }

 private:
  void look_at(Time when, Time since, Duration usual) {
    timer_.set(when, [this, since, usual] {
      const Time now = clock_.now();
      const bool goes_on = now < since + pressure_.stretched(usual) || (pressure_.is_strained() && has_hope_());
      goes_on ? look_at(now + (usual / 4), since, usual) : on_end_();
    });
  }

  Clock& clock_;
  const transport::Pressure& pressure_;
  std::function<bool()> has_hope_;
  std::function<void()> on_end_;
  Timer timer_;
};

}  // namespace mosaic::dht
