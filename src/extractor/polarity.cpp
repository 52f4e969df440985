#include "extractor/polarity.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <opencv2/core.hpp>
#include <valarray>
#include <vector>

#include "extractor/colour_profile.h"

namespace mosaic::extractor {
namespace {

// By rows. OpenCV's matrix expressions would bring LAPACK with them.
using Values = std::valarray<float>;

// From bench/pictures/fit_polarity.py, which measures the same signs.
constexpr std::array kWeights{-11.06, 0.56, 0.70, 4.28, 1.30, 0.65, -0.57, -2.91, 2.26, 0.66, 1.39};
// The log of the odds that a picture is a positive.
constexpr double kSureOfPositive = 0.5;

float mean_of(const Values& values) {
  return std::reduce(std::begin(values), std::end(values)) / static_cast<float>(values.size());
}

double share_above(float limit, const Values& values) {
  return std::ranges::count_if(values, [&](float value) { return value > limit; }) / static_cast<double>(values.size());
}

double skew(const Values& values) {
  return std::tanh(mean_of(values * values * values) / std::pow(std::sqrt(mean_of(values * values)) + 1e-4, 3));
}

// At half the size, from 0 to 1.
Values small_grey(const cv::Mat& rgba, cv::Size size) {
  Values grey(size.area());
  for (int row = 0; row < 2 * size.height; ++row) {
    for (int column = 0; column < 2 * size.width; ++column) {
      grey[((row / 2) * size.width) + (column / 2)] += brightness_of(rgba.at<cv::Vec4b>(row, column)) / (4 * 255.0F);
    }
  }
  return grey;
}

// The means of the values within `reach` in each row, transposed.
Values blurred_and_turned(const Values& values, int width, int height, int reach) {
  Values turned(values.size());
  for (int row = 0; row < height; ++row) {
    const auto at = [&](int column) { return values[(row * width) + std::clamp(column, 0, width - 1)]; };
    float sum = 0;
    for (int column = -reach; column < reach; ++column) {
      sum += at(column);
    }
    for (int column = 0; column < width; ++column) {
      sum += at(column + reach);
      turned[(column * height) + row] = sum / static_cast<float>((2 * reach) + 1);
      sum -= at(column - reach);
    }
  }
  return turned;
}

Values detail_within(int reach, const Values& grey, cv::Size size) {
  const Values turned = blurred_and_turned(grey, size.width, size.height, reach);
  return grey - blurred_and_turned(turned, size.height, size.width, reach);
}

// A colour film's lightest parts are its orange base, and no part of it is dark. A light table or a holder around it
// is white or black.
bool has_orange_mask(const cv::Mat& rgba) {
  constexpr size_t kStep = 37;
  std::array<std::vector<uint8_t>, 3> channels;
  for (size_t i = 0; i < rgba.total(); i += kStep) {
    if (const cv::Vec4b pixel = rgba.ptr<cv::Vec4b>()[i]; std::min(pixel[0], pixel[2]) < 200) {
      for (int channel = 0; channel < 3; ++channel) {
        channels[channel].push_back(pixel[channel]);
      }
    }
  }
  const size_t count = channels[0].size();
  if (5 * count * kStep <= 2 * rgba.total()) {
    return false;
  }
  const auto lightest = [&](int channel) {
    const auto place = channels[channel].begin() + static_cast<ptrdiff_t>(count * 95 / 100);
    std::ranges::nth_element(channels[channel], place);
    return *place;
  };
  const double red = lightest(0);
  const size_t dark =
      std::ranges::count_if(channels[0], [&](int value) { return value > 0.04 * red && value < 0.2 * red; });
  return lightest(2) < 0.78 * red && lightest(1) < 0.93 * red && 40 * dark < count;
}

}  // namespace

// Photographs are mostly dark and warm, with a light top and small highlights.
bool may_be_negative(const cv::Mat& rgba) {
  const cv::Size size(rgba.cols / 2, rgba.rows / 2);
  if (size.area() < 4) {
    return false;
  }
  const cv::Scalar colour = cv::mean(rgba) / 255;
  const Values grey = small_grey(rgba, size);
  const Values centred = grey - mean_of(grey);
  const double contrast = std::sqrt(mean_of(centred * centred)) + 1e-3;
  const Values fine = detail_within(1, grey, size);
  const Values coarse = detail_within(7, grey, size);
  const auto lightness_at = [&](const Values& detail) {
    return mean_of(std::abs(detail) * centred) / (mean_of(std::abs(detail)) + 1e-5) / contrast;
  };
  const std::array<double, kWeights.size()> signs{
      mean_of(grey) - 0.5,
      skew(centred),
      mean_of(centred[std::slice(0, centred.size() / 4, 1)]) / contrast,
      std::sqrt(share_above(0.97F, grey)) - std::sqrt(share_above(-0.03F, -grey)),
      skew(fine),
      skew(coarse),
      lightness_at(fine),
      lightness_at(coarse),
      share_above(0.002F, coarse) - share_above(0.002F, -coarse),
      std::tanh(25 * (colour[0] - colour[2])),
      std::tanh(25 * (colour[1] - colour[2]))};
  return has_orange_mask(rgba) ||
         std::inner_product(signs.begin(), signs.end(), kWeights.begin(), 0.0) < kSureOfPositive;
}

}  // namespace mosaic::extractor
