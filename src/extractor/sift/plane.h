#pragma once

#include <cstddef>
#include <memory>

namespace mosaic::extractor::sift {

// A grey picture in floats. Each row has room up to a multiple of kBlock, so kernels need no code for a remainder.
class Plane {
 public:
  static constexpr int kBlock = 64;

  Plane() = default;
  // The values are not set. Whoever fills a row sets all of its `stride`.
  Plane(int width, int height)
      : width_(width),
        height_(height),
        stride_((width + kBlock - 1) / kBlock * kBlock),
        blocks_(std::make_unique_for_overwrite<Block[]>(static_cast<size_t>(stride_ / kBlock) * height)) {}

  int width() const { return width_; }
  int height() const { return height_; }
  int stride() const { return stride_; }
  float* row(int y) { return reinterpret_cast<float*>(blocks_.get()) + (ptrdiff_t{y} * stride_); }
  const float* row(int y) const { return reinterpret_cast<const float*>(blocks_.get()) + (ptrdiff_t{y} * stride_); }

 private:
  struct alignas(64) Block {
    float values[kBlock];
  };

  int width_ = 0;
  int height_ = 0;
  int stride_ = 0;
  std::unique_ptr<Block[]> blocks_;
};

}  // namespace mosaic::extractor::sift
