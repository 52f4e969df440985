#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "extractor/sift/plane.h"

namespace mosaic::extractor::sift {

// The gradients around one point, gathered so that the costly functions run over arrays. Reuse it for many points.
class Gradients {
 public:
  // Forgets all, and makes room for a square of that radius.
  void begin(int radius);

  // Pixels `first` to `last` of row `y`, whose weights are e to the power of `exponent(x)`.
  // REQUIRES: none of them is on the plane's edge.
  void add_run(const Plane& plane, int y, int first, int last, const auto& exponent) {
    const float* above = plane.row(y - 1);
    const float* row = plane.row(y);
    const float* below = plane.row(y + 1);
    float* __restrict rightward = rightward_.data() + count_;
    float* __restrict upward = upward_.data() + count_;
    float* __restrict exponents = strengths_.data() + count_;
    for (int x = first; x <= last; ++x) {
      rightward[x - first] = row[x + 1] - row[x - 1];
      upward[x - first] = above[x] - below[x];
      exponents[x - first] = exponent(x);
    }
    count_ += std::max(0, last + 1 - first);
  }

  // After this, the two below hold a value for each pixel, in the order of adding.
  void finish();
  // Anticlockwise from the x axis.
  std::span<const float> degrees() const { return {degrees_.data(), count_}; }
  // Length times weight.
  std::span<const float> strengths() const { return {strengths_.data(), count_}; }

 private:
  size_t count_ = 0;
  std::vector<float> rightward_;
  std::vector<float> upward_;
  std::vector<float> degrees_;
  std::vector<float> strengths_;
};

}  // namespace mosaic::extractor::sift
