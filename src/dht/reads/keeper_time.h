// What one peer knows of one keeper's clock. That clock is only a yardstick by which peers that have never met can
// judge each other's leases: it may stand still, and any peer may be taken for a keeper. See tests/models/vouching.pml.
#pragma once

#include <optional>
#include <vector>

#include "dht/reads/time_note.h"
#include "dht/timing.h"

namespace mosaic::dht {

class KeeperTime {
 public:
  static constexpr Duration kPollInterval = 2s;
  // A lease ends at most this long after the reading that it is counted from, and the latest time lies at least so long
  // after its reading. So a lease that passes counts from the later reading, however the keeper's clock ran. It leaves
  // room to miss a poll.
  static constexpr Duration kReach = kLease + (2 * kPollInterval);
  // For how long a clock is assumed to have run.
  static constexpr Duration kMemory = 12s;

  // The keeper's clock showed `time` no sooner than `before` after the poll left, and `after` before its reply came.
  // Clocks that stand still only make those two shorter, which is safe.
  struct Reading {
    KeeperId keeper = KeeperId::none;
    Duration time{};
    Duration before{};
    Duration after{};
  };

  // A reading of another keeper replaces all that was known.
  void add(const Reading& reading, Time polled_at, Time heard_at);
  // With the end of a lease that was asked for at `leased_at`, if that is given and can be told.
  TimeNote::ByKeeper note(Time now, std::optional<Time> leased_at = std::nullopt) const;

 private:
  struct Sample {
    Reading reading;
    Time polled_at;
    Time heard_at;
  };

  std::vector<Sample> samples_;
};

}  // namespace mosaic::dht
