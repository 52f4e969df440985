#pragma once

#include <algorithm>
#include <functional>

#include "transport/rpc.h"

namespace mosaic::dht {

// A timer for a wait that is `Pressure::stretched`. It goes by the pressure at the end, since it may begin in a calm.
class Patience {
 public:
  Patience(Clock& clock, const transport::Rpc& rpc) : clock_(clock), rpc_(rpc), timer_(clock) {}

  void set(Time since, Duration usual, std::function<void()> on_end) {
    const Time now = clock_.now();
    const Time end = since + rpc_.pressure().stretched(usual);
    if (now >= end) {
      timer_.set(now, std::move(on_end));
    } else {
      timer_.set(std::clamp(now + (usual / 2), since + usual, end),
                 [this, since, usual, on_end = std::move(on_end)] { set(since, usual, on_end); });
    }
  }

 private:
  Clock& clock_;
  const transport::Rpc& rpc_;
  Timer timer_;
};

}  // namespace mosaic::dht
