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
  // It is all but equal to a likelier code. Anchors depend on this.
  bool repeat = false;
  // It shows the same texture as a likelier code, so a lookup would only bring that texture's images again.
  bool is_redundant = false;
  // To find an original, give or take a factor.
  float chance = 0;
};

// One for each code, roughly the likeliest first. The first are anchors, so stored images depend on this order, though
// not on the chances. It compares every pair.
std::vector<Prospect> prospects_of(std::span<const vision::Code> codes);

}  // namespace mosaic::search
