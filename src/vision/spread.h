// Tells a copy from a shared overlay. Both give many inliers; only a copy has them wherever the pictures overlap.
#pragma once

#include <span>
#include <vector>

#include "vision/placement.h"

namespace mosaic::vision {

// An upright rectangle. It starts empty.
struct Box {
  Point low{1, 1};
  Point high{0, 0};

  static Box around(std::span<const Spot> spots);
  void include(Point point);
  bool contains(Point point) const;
  Point size() const { return high - low; }
  float area() const;
};

// One picture's keypoints, and the part of it in which they were looked for.
struct Layout {
  std::vector<Spot> spots;
  Box extent;
};

struct Overlap {
  // See Evidence::spread.
  float spread = 0;
  // In each picture, around the keypoints that fall within both.
  Box query;
  Box stored;
};

// From 0 to 1: how unlikely a keypoint is to be noise, given how it lies in the two pictures.
float reliability(const Spot& here, const Spot& there);

// `inliers` are pairs of the pictures' spots, and `placement` is where they put the query.
Overlap measure_overlap(const Layout& query, const Layout& stored, std::span<const SpotPair> inliers,
                        const Placement& placement);

}  // namespace mosaic::vision
