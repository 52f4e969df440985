// The two loops that visit every pixel. A vector's lanes are separate pixels, so every width gives the same bits.
#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "extractor/sift/plane.h"

namespace mosaic::extractor::sift {

// The steps of blur in which the scale doubles.
inline constexpr int kSteps = 3;
// Nothing is found this close to a plane's edge.
inline constexpr int kMargin = 5;

// Planes of one size, each blurred a step more than the last. Difference d is plane d + 1 less plane d.
using Octave = std::array<Plane, kSteps + 3>;

// A place in one of an octave's differences, from 1 to kSteps.
struct Sample {
  int x = 0;
  int y = 0;
  int step = 0;
};

struct Kernels {
  std::string_view name;
  // Along the rows and then down the columns, mirroring at the edges. REQUIRES: `weights` is symmetric and of odd size.
  Plane (*blur)(const Plane& plane, std::span<const float> weights);
  // The positive samples that none of their 26 neighbours exceeds, and the negative ones that none is below, except
  // where the difference is flat.
  std::vector<Sample> (*find_extrema)(const Octave& octave);
};

// Those that this processor can run, the fastest first.
std::span<const Kernels> supported_kernels();

}  // namespace mosaic::extractor::sift
