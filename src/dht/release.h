#pragma once

#include <stdexcept>
#include <string>

#include "transport/level_check.h"

namespace mosaic::dht {

using transport::Level;

// The first of this wire version. Peers of earlier levels cannot be heard, so their folders start here too.
inline constexpr Level kFirstLevel = 3;

// A version of Mosaic. The default levels are those of these sources, and docs/formats/levels.md says when they change.
struct Release {
  std::string name;
  Level lowest = 3;
  Level highest = 3;
};

// Says which version the peer needs instead.
class TooOld : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace mosaic::dht
