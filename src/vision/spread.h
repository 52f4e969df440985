// Tells a copy from a shared overlay. Both give many inliers; only a copy has them wherever the pictures overlap.
#pragma once

#include <span>

#include "vision/placement.h"

namespace mosaic::vision {

// An upright rectangle. It starts empty.
struct Box {
  Point low{1, 1};
  Point high{0, 0};

  void include(Point point);
  bool contains(Point point) const;
  float area() const;
};

struct Overlap {
  // See Evidence::spread.
  float spread = 0;
  // Around the keypoints of each picture that fall within the other.
  Box query;
  Box stored;
};

// `inliers` are pairs of those spots, and `placement` is where they put the query.
Overlap measure_overlap(std::span<const Spot> query, std::span<const Spot> stored, std::span<const SpotPair> inliers,
                        const Placement& placement);

}  // namespace mosaic::vision
