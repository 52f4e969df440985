// Descriptors about as far apart as those of photographs, and edits of them.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

using Descriptors = std::vector<Descriptor>;

inline Descriptors made_up_descriptors(size_t count, std::mt19937& random) {
  Descriptors descriptors(count);
  for (Descriptor& descriptor : descriptors) {
    std::ranges::generate(descriptor, [&] { return random() % 3 == 0 ? random() % 128 : random() % 12; });
  }
  return descriptors;
}

// Moves every value by up to `noise`, and replaces each descriptor with a chance of `lost_percent`.
inline Descriptors edited(Descriptors descriptors, int noise, unsigned lost_percent, std::mt19937& random) {
  for (Descriptor& descriptor : descriptors) {
    if (random() % 100 < lost_percent) {
      descriptor = made_up_descriptors(1, random)[0];
    }
    for (uint8_t& value : descriptor) {
      value = std::clamp(value + static_cast<int>(random() % ((2 * noise) + 1)) - noise, 0, 255);
    }
  }
  return descriptors;
}

inline Descriptors joined(Descriptors first, const Descriptors& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

inline std::vector<Code> codes_of(const Descriptors& descriptors) {
  std::vector<Code> codes(descriptors.size());
  std::ranges::transform(descriptors, codes.begin(), encode);
  return codes;
}

}  // namespace mosaic::vision
