#pragma once

#include <array>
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

// Adds row `y`'s positive samples that none of their 26 neighbours exceeds, and the negative ones that none is below,
// except where the difference is flat. REQUIRES: every plane has its rows up to `y` + 1.
void add_extrema_of_row(const Octave& octave, int y, std::vector<Sample>& found);

}  // namespace mosaic::extractor::sift
