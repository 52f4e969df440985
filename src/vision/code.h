// Descriptors as the index stores and compares them. The arithmetic is integer, so every processor agrees.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "vision/features.h"

namespace mosaic::vision {

// RootSIFT at 4 bits a dimension. Byte i holds dimension i in its low half and dimension i + 64 in its high half.
using Code = std::array<uint8_t, kDimensions / 2>;

// A dimension's level is round(kCodeLength * sqrt(value / sum of the values)), at most kMaxLevel, so codes are about
// kCodeLength long. Unrelated codes are typically 1,500 apart, and those of one point in two copies 50 to 500.
inline constexpr uint32_t kCodeLength = 48;
inline constexpr uint32_t kMaxLevel = 15;
inline constexpr uint32_t kMaxDistance = kDimensions * kMaxLevel * kMaxLevel;

Code encode(const Descriptor& descriptor);
// Squared Euclidean distance, at most kMaxDistance.
uint32_t distance(const Code& a, const Code& b);
// The distance from `code` to each of `others`, several times faster than one by one. `out` has room for as many.
void distances(const Code& code, std::span<const Code> others, std::span<uint16_t> out);

}  // namespace mosaic::vision
