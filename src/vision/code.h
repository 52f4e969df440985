// Descriptors as the index stores and compares them. The arithmetic is integer, so every processor agrees.
#pragma once

#include <array>
#include <cstdint>

#include "vision/features.h"

namespace mosaic::vision {

// RootSIFT at 4 bits a dimension. Byte i holds dimension i in its low half and dimension i + 64 in its high half.
using Code = std::array<uint8_t, kDimensions / 2>;

Code encode(const Descriptor& descriptor);
// Squared Euclidean distance, at most 128 * 15 * 15.
uint32_t distance(const Code& a, const Code& b);

}  // namespace mosaic::vision
