#include "extractor/sift/scale_space.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace mosaic::extractor::sift {
namespace {

// What a picture is taken to have already.
constexpr float kOwnBlur = 0.5F;
constexpr double kDeviationsInWindow = 8;

std::vector<float> gaussian(double deviation) {
  const int radius = static_cast<int>(std::lrint((kDeviationsInWindow * deviation) + 1)) / 2;
  std::vector<double> heights;
  for (int x = -radius; x <= radius; ++x) {
    heights.push_back(std::exp(-0.5 * x * x / (deviation * deviation)));
  }
  const double total = std::accumulate(heights.begin(), heights.end(), 0.0);
  std::vector<float> weights;
  for (const double height : heights) {
    weights.push_back(static_cast<float>(height / total));
  }
  return weights;
}

// What takes an octave's plane `step` - 1 to its plane `step`.
std::vector<float> gaussian_of_step(int step) {
  const double before = kFirstBlur * std::exp2((step - 1.0) / kSteps);
  const double after = kFirstBlur * std::exp2(static_cast<double>(step) / kSteps);
  return gaussian(std::sqrt((after * after) - (before * before)));
}

// `fill_row` is given a row's number and its place.
Plane make_plane(int width, int height, const auto& fill_row) {
  Plane plane(width, height);
  for (int y = 0; y < height; ++y) {
    fill_row(y, plane.row(y));
    std::fill(plane.row(y) + width, plane.row(y) + plane.stride(), 0.0F);
  }
  return plane;
}

Plane as_it_is(const cv::Mat& grey) {
  return make_plane(grey.cols, grey.rows, [&](int y, float* row) { std::copy_n(grey.ptr(y), grey.cols, row); });
}

// Bilinear. The sixteenths are exact in floats.
Plane doubled(const cv::Mat& grey) {
  std::vector<int> between(grey.cols + 2);
  return make_plane(2 * grey.cols, 2 * grey.rows, [&](int y, float* row) {
    const uint8_t* near = grey.ptr(y / 2);
    const uint8_t* far = grey.ptr(std::clamp((y / 2) + (y % 2 == 0 ? -1 : 1), 0, grey.rows - 1));
    const int width = grey.cols;
    for (int x = 0; x < width; ++x) {
      between[x + 1] = (3 * near[x]) + far[x];
    }
    between.front() = between[1];
    between.back() = between[width];
    for (int x = 0; x < width; ++x) {
      row[2 * x] = static_cast<float>((3 * between[x + 1]) + between[x]) / 16;
      row[(2 * x) + 1] = static_cast<float>((3 * between[x + 1]) + between[x + 2]) / 16;
    }
  });
}

Plane halved(const Plane& plane) {
  const int width = plane.width() / 2;
  return make_plane(width, plane.height() / 2, [&](int y, float* row) {
    const float* source = plane.row(2 * y);
    for (int x = 0; x < width; ++x) {
      row[x] = source[2 * x];
    }
  });
}

}  // namespace

ScaleSpace::ScaleSpace(const cv::Mat& grey, int first_octave, const Kernels& kernels)
    : kernels_(kernels), first_octave_(first_octave) {
  const auto wanted = static_cast<float>(kFirstBlur);
  const float present = std::ldexp(kOwnBlur, -first_octave);
  Plane first = kernels.blur(first_octave < 0 ? doubled(grey) : as_it_is(grey),
                             gaussian(std::sqrt((wanted * wanted) - (present * present))));
  while (std::min(first.width(), first.height()) > 2 * kMargin) {
    Octave& octave = octaves_.emplace_back();
    octave[0] = std::move(first);
    for (int step = 1; step < std::ssize(octave); ++step) {
      octave[step] = kernels.blur(octave[step - 1], gaussian_of_step(step));
    }
    first = halved(octave[kSteps]);
  }
}

}  // namespace mosaic::extractor::sift
