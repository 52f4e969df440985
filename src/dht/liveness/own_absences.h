#pragma once

#include <array>

#include "dht/network_clock.h"

namespace mosaic::dht {

// Remembers when the network has long run without this peer, which shows as a leap of the network's clock. A partition
// or a power cut everywhere makes none.
class OwnAbsences {
 public:
  OwnAbsences(const NetworkClock& network_clock, Store& store);

  // Call it about once a second.
  void tick();
  // Whether there have been three within a week. The time before it joined may be one.
  bool are_frequent() const;

 private:
  const NetworkClock& network_clock_;
  Store& store_;
  int64_t last_reading_ = network_clock_.seconds();
  // When they ended, the oldest first. Zero for none.
  std::array<int64_t, 3> ends_{};
};

}  // namespace mosaic::dht
