// What a reply says of time, by each keeper's clock. See docs/formats/routing.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "runtime/bytes.h"
#include "runtime/clock.h"

namespace mosaic::dht {

// Either proves a lease, so nothing depends on any one peer.
inline constexpr size_t kKeepers = 2;
// A hash of the keeper's incarnation.
enum class KeeperId : uint32_t { none = 0 };

struct TimeNote {
  struct ByKeeper {
    // None if the replier cannot tell this keeper's time.
    KeeperId keeper = KeeperId::none;
    // The time was no earlier, whatever any clock did.
    Duration earliest{};
    // Unless the replier's clock has stood still, every lease that ends after this was still running.
    Duration latest{};
    // The first end of the leases on which the reply's answers rest.
    std::optional<Duration> leases_end{};
  };
  static constexpr size_t kBytes = (16 * kKeepers) + 5;

  static TimeNote read(ByteReader& reader);
  // Rounds each time to the safe side.
  void append_to(std::string& out) const;

  std::array<ByKeeper, kKeepers> by_keeper{};
  // If any answer rests on a lease: the holder's ReplicaView::admissions.
  std::optional<uint32_t> admissions{};
  // Some answer has waited for the voters.
  bool was_confirmed = false;
};

}  // namespace mosaic::dht
