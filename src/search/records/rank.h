// Versions order the statements of one network. They repeat across a restore and leap across a recovery, so only ranks
// order those of two forks. First holders see to it that both agree, whatever the calendars say.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "runtime/clock.h"
#include "search/hex.h"

namespace mosaic::search {

// Milliseconds by the writer's calendar, or more if that is behind. Statements from before stamps have none.
enum class Stamp : uint64_t { none = 0 };

inline Stamp just_after(Stamp stamp) { return Stamp{static_cast<uint64_t>(stamp) + 1}; }

// The present, unless that would not be later than `latest`.
inline Stamp stamp_after(Stamp latest, const Clock& clock) {
  const int64_t now = floor<std::chrono::milliseconds>(clock.exact_calendar_time()).time_since_epoch().count();
  return std::max(Stamp{static_cast<uint64_t>(std::max<int64_t>(now, 0))}, just_after(latest));
}

// A statement's signed stamp and version. It stays the same wherever the statement is stored, so clients know a
// statement by it.
struct Rank {
  Stamp stamp = Stamp::none;
  dht::Version version = dht::Version::none;

  // 32 hexadecimal digits, which do not sort.
  std::string text() const { return to_hex(bytes_of(*this)); }
  static std::optional<Rank> parse(std::string_view text) { return from_hex<Rank>(text); }
  auto operator<=>(const Rank&) const = default;
};

// Versions that are handed out are even. A tombstone is signed just after one to say that its listing has a successor.
inline bool counts_as_replaced(Rank tombstone) { return static_cast<uint64_t>(tombstone.version) % 2 == 1; }

}  // namespace mosaic::search
