#pragma once

#include <cstdint>

#include "dht/store.h"
#include "runtime/clock.h"
#include "transport/second_reading.h"

namespace mosaic::dht {

// Counts the seconds for which any peer of the network has been running. Copies are dated by it, since stores forget
// their deletions by running time too, and a calendar may be wrong. Each peer counts on from the highest reading that
// two others have reached, so the count can leap ahead, which at worst makes a copy seem older than it is.
class NetworkClock {
 public:
  static constexpr int64_t kHighestCredible = UINT32_MAX;

  NetworkClock(const Clock& clock, Store& store);

  // Above zero.
  int64_t seconds() const { return (clock_.now() - zero_at_) / 1s; }
  void hear(transport::Contact from, int64_t seconds);
  // For a reading from this peer's own disk, or from a decided configuration.
  void advance_to(int64_t seconds);
  // REQUIRES: it has dated nothing.
  void restart() { zero_at_ = clock_.now() - 1s; }
  // Saves the reading about once a minute. A restart of all peers sets the count back to it.
  void save_if_due();

 private:
  const Clock& clock_;
  Store& store_;
  Time zero_at_;
  transport::SecondReading others_;
  Time followed_one_at_ = clock_.now();
  int64_t saved_seconds_ = 0;
};

}  // namespace mosaic::dht
