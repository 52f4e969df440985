#pragma once

#include <cstddef>
#include <memory>

namespace mosaic::extractor::sift {

// A grey picture in floats. Each row has room up to a multiple of kBlock, and kBorder more at each end, so kernels need
// no code for a remainder or an edge.
class Plane {
 public:
  static constexpr int kBlock = 64;
  static constexpr int kBorder = 16;

  Plane() = default;
  // The values are not set. Whoever fills a row sets all of its room.
  Plane(int width, int height)
      : width_(width),
        height_(height),
        stride_(((width + kBlock - 1) / kBlock * kBlock) + (2 * kBorder)),
        lines_(std::make_unique_for_overwrite<Line[]>(static_cast<size_t>(stride_ / kBorder) * height)) {}

  int width() const { return width_; }
  int height() const { return height_; }
  int padded_width() const { return stride_ - (2 * kBorder); }
  ptrdiff_t stride() const { return stride_; }
  float* row(int y) { return reinterpret_cast<float*>(lines_.get()) + kBorder + (y * stride()); }
  const float* row(int y) const { return reinterpret_cast<const float*>(lines_.get()) + kBorder + (y * stride()); }

 private:
  struct alignas(64) Line {
    float values[kBorder];
  };

  int width_ = 0;
  int height_ = 0;
  int stride_ = 0;
  std::unique_ptr<Line[]> lines_;
};

}  // namespace mosaic::extractor::sift
