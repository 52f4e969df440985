#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"

namespace mosaic::dht {

// For a message's field of milliseconds. The clock moves between two readings, so the time that is left can be below
// zero, and unsigned that would be weeks.
inline uint32_t to_wire_ms(Duration span) { return std::clamp<int64_t>(span / 1ms, 0, UINT32_MAX); }

}  // namespace mosaic::dht
