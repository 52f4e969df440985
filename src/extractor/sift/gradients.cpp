#include "extractor/sift/gradients.h"

#include <cmath>
#include <opencv2/core.hpp>
// This one needs the other first.
#include <opencv2/core/hal/hal.hpp>

namespace mosaic::extractor::sift {

void Gradients::begin(int radius) {
  count_ = 0;
  const size_t side = (2 * radius) + 1;
  for (std::vector<float>* values : {&rightward_, &upward_, &degrees_, &strengths_}) {
    values->resize(std::max(values->size(), side * side));
  }
}

void Gradients::finish() {
  const auto count = static_cast<int>(count_);
  // Both are approximations, and descriptors depend on their exact errors.
  cv::hal::exp32f(strengths_.data(), strengths_.data(), count);
  cv::hal::fastAtan2(upward_.data(), rightward_.data(), degrees_.data(), count, /*angleInDegrees=*/true);
  for (int i = 0; i < count; ++i) {
    strengths_[i] *= std::sqrt((rightward_[i] * rightward_[i]) + (upward_[i] * upward_[i]));
  }
}

}  // namespace mosaic::extractor::sift
