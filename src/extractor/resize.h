// Resizing, to the very bytes that libvips 8.14's `thumbnail` gives without its vector code. Ids depend on them.
#pragma once

#include <cstdint>
#include <functional>
#include <opencv2/core/mat.hpp>

namespace mosaic::extractor {

// A picture of bytes that is read once, from the top.
struct Rows {
  // Those of a picture in memory, which must outlive them.
  static Rows of(const cv::Mat& pixels, bool has_alpha);

  int width = 0;
  int height = 0;
  // Grey, RGB, or RGB and a byte that is either alpha or unused.
  int bands = 0;
  bool has_alpha = false;
  // The result is valid until the next call, and `y` never falls.
  std::function<const uint8_t*(int y)> at;
  // How libvips would have fetched them. It adds up its steps within each tile, and their rounding settles ties.
  bool are_sequential = false;
  bool have_small_tiles = false;
};

// RGBA with that longer side.
cv::Mat resized(const Rows& rows, int side);

}  // namespace mosaic::extractor
