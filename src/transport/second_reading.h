#pragma once

#include <algorithm>
#include <optional>

#include "transport/messages.h"

namespace mosaic::transport {

// A broken peer may misstate its address, and one that restarts is another run.
inline bool are_two_peers(Contact one, Contact other) {
  return one.address != other.address && one.incarnation != other.incarnation;
}

// For a clock that only moves forward, and so must not follow one peer that is wrong.
class SecondReading {
 public:
  // Returns what two peers' clocks have each reached by `now`, as far as this reading shows it.
  std::optional<Duration> hear(Contact from, Duration reading, Time now) {
    if (!first_ || now > first_->heard_at + kMemory || !are_two_peers(from, first_->from)) {
      first_ = {from, reading, now};
      return std::nullopt;
    }
    const Duration since = now - first_->heard_at;
    if (reading <= first_->reading || reading - since <= first_->reading) {
      return reading;
    }
    const Duration earlier = first_->reading + since;
    first_ = {from, reading, now};
    return earlier;
  }

 private:
  // Or two peers that went wrong at different times would confirm each other.
  static constexpr Duration kMemory = 1min;

  struct Heard {
    Contact from;
    Duration reading;
    Time heard_at;
  };

  // The one that is furthest ahead.
  std::optional<Heard> first_;
};

}  // namespace mosaic::transport
