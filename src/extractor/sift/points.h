// Finding the points of a picture that stand out at some scale.
#pragma once

#include <vector>

#include "extractor/sift/scale_space.h"

namespace mosaic::extractor::sift {

// Lengths are in the picture's pixels.
struct Point {
  // From the middle of the first pixel of the doubled picture.
  float x = 0;
  float y = 0;
  float diameter = 0;
  // Clockwise from the x axis. A place with several strong directions gives a point for each.
  float degrees = 0;
  // As a fraction of white.
  float contrast = 0;
  // The plane nearest to its scale.
  int octave = 0;
  int step = 0;
};

struct Selection {
  // Points need a contrast of this, divided by kSteps.
  float least_contrast = 0;
  // Beyond this many the faintest are left out, except those that tie with one that is kept.
  size_t most_points = 0;
};

// In the order of y, x, diameter and direction.
std::vector<Point> find_points(const ScaleSpace& space, Selection selection);

}  // namespace mosaic::extractor::sift
