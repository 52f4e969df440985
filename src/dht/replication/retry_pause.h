#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace mosaic::dht {

// For a write that somebody waits for.
inline constexpr Duration kLongestRetryPause = 250ms;

// The one back-off of writes.
inline Duration retry_pause(Random& random, int failures, Duration longest = kLongestRetryPause) {
  return random.jitter(std::min<Duration>(4ms * (1 << std::min(failures, 16)), longest));
}

}  // namespace mosaic::dht
