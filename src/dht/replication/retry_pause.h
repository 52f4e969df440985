#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace mosaic::dht {

// The one back-off of writes. Thousands of peers may have background writes for one holder, and nobody waits for them.
inline Duration retry_pause(Random& random, int failures, bool background) {
  return random.jitter(std::min<Duration>(4ms * (1 << std::min(failures, 16)), background ? 8s : 250ms));
}

}  // namespace mosaic::dht
