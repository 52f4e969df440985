// A jury is the voters of the range that has one of some fixed keys, and a panel is three juries that lie far apart on
// the ring. A time is told to one jury of every panel, and a search hears all three of any one. So it learns every time
// that was told before it began, whichever clocks stand still. All times are by the SharedClock. See journal/juries.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "dht/key.h"

namespace mosaic::dht {

// With so many, a juror gets under 70 summonses a second at the full load. See journal/juries.md.
inline constexpr size_t kPanels = 64;
inline constexpr size_t kJuriesInPanel = 3;
inline constexpr size_t kJuries = kPanels * kJuriesInPanel;

// Its number, in the order of the keys.
using Jury = uint8_t;
using Panel = std::array<Jury, kJuriesInPanel>;

inline Key key_of_jury(Jury jury) {
  constexpr uint64_t kStep = UINT64_MAX / kJuries;
  return Key{(jury * kStep) + (kStep / 2)};
}

inline Panel panel_number(size_t number) {
  return {static_cast<Jury>(number), static_cast<Jury>(number + kPanels), static_cast<Jury>(number + (2 * kPanels))};
}

}  // namespace mosaic::dht
