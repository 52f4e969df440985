// How likely each of an image's descriptors is to survive an edit, judged by the image alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "vision/code.h"

namespace mosaic::search {

struct Prospect {
  // In the image.
  uint16_t position = 0;
  // It is so near to a likelier code that a lookup would bring back the same hits.
  bool repeat = false;
  // To find an original, give or take a factor.
  float chance = 0;
};

// One for each code, roughly the likeliest first. The first are anchors, so stored images depend on this order, though
// not on the chances. It compares every pair.
std::vector<Prospect> prospects_of(std::span<const vision::Code> codes);

}  // namespace mosaic::search
