// The smooth bending that a lens or a curled print adds to a placement.
#pragma once

#include <array>
#include <span>

#include "vision/least_squares.h"
#include "vision/placement.h"

namespace mosaic::vision {

class Bend {
 public:
  // From how far the pairs lie from where `placement` puts them. REQUIRES: there are some.
  Bend(std::span<const SpotPair> pairs, const Placement& placement);

  // Where a point of the query would lie without it.
  Point straightened(Point point) const;

 private:
  LeastSquares::Row terms_at(Point point, size_t axis) const;

  Point middle_;
  // For x and for y, the weight of each term.
  std::array<std::array<double, LeastSquares::kUnknowns>, 2> weights_{};
};

}  // namespace mosaic::vision
