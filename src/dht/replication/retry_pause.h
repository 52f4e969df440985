#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace mosaic::dht {

// The one back-off of writes. Publishes that are refused for unfinished ones wait even for those in the background.
inline Duration retry_pause(Random& random, int failures, bool background) {
  return random.jitter(std::min<Duration>(4ms * (1 << std::min(failures, 16)), background ? 6s : 250ms));
}

}  // namespace mosaic::dht
