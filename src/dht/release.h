#pragma once

#include <stdexcept>
#include <string>

#include "transport/level_check.h"

namespace mosaic::dht {

using transport::Level;

// That of a network which has never opened another.
inline constexpr Level kFirstLevel = 1;

// A version of Mosaic. The default levels are those of these sources, and docs/formats/levels.md says when they change.
struct Release {
  std::string name;
  Level lowest = 1;
  Level highest = 2;
};

// Says which version the peer needs instead.
class TooOld : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace mosaic::dht
