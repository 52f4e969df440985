// A forced recovery starts a range's next era, so its epoch, and its route, tell everybody that it has been rebuilt.
#pragma once

#include <cstdint>

#include "dht/entry.h"

namespace mosaic::dht {

// The high bits of an epoch. A range that had an epoch every 45 s would take 24 years to reach an era by itself.
using Era = uint8_t;
inline constexpr int kEpochBitsWithinEra = 24;
// From here on recoveries stay within their era, so that epochs do not run out.
inline constexpr Era kLastEraOfRecoveries = 200;

inline Era era_of(Epoch epoch) { return static_cast<Era>(epoch >> kEpochBitsWithinEra); }
inline Epoch first_epoch_of(Era era) { return Epoch{era} << kEpochBitsWithinEra; }
// Above every version of an earlier era. It and the one just after it are below all that are handed out in this one.
inline Version dawn_of(Era era) { return Version{uint64_t{first_epoch_of(era)} << kTicketBits}; }
// Just below the dawn, and still above all that were handed out before. REQUIRES: era > 0.
inline Version eve_of(Era era) { return Version{static_cast<uint64_t>(dawn_of(era)) - 1}; }

}  // namespace mosaic::dht
