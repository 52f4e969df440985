#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transport/messages.h"

namespace mosaic::transport {

// One state of all the formats that peers share. See docs/upgrading.md.
using Level = uint8_t;

// What every frame tells of its sender. The defaults get along with anyone, as knocks must.
struct LevelStamp {
  // The network's level, as far as the sender knows.
  Level open = 0;
  Level lowest = 0;
  Level highest = UINT8_MAX;

  bool speaks(Level level) const { return lowest <= level && level <= highest; }
};

// Keeps out peers whose release does not speak the network's level.
class LevelCheck {
 public:
  virtual ~LevelCheck() = default;

  virtual LevelStamp stamp() const = 0;
  // For people. At most kFragmentBytes.
  virtual std::string_view release() const = 0;

  // Whether to read a frame with this stamp. It may teach this peer that a later level is open.
  virtual bool admits(Contact from, LevelStamp other) = 0;
  // A peer that this one called has not admitted it.
  virtual void hear_refusal(Contact from, LevelStamp other, std::string_view release) = 0;
  // Sentences about such a refusal, if it is recent.
  virtual std::optional<std::string> mismatch() const = 0;
};

}  // namespace mosaic::transport
