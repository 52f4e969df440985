// ICC profiles of RGB and grey pictures, with Little CMS.
#pragma once

#include <array>
#include <memory>
#include <opencv2/core/mat.hpp>
#include <string>
#include <string_view>

namespace mosaic::extractor {

// Root mean squares over a picture, in 255ths.
struct ColourChange {
  double colour = 0;
  double brightness = 0;
};

// The many editions of sRGB differ by less.
inline constexpr double kVisibleColourChange = 1;

inline int brightness_of(const cv::Vec4b& pixel) {
  return ((77 * pixel[0]) + (150 * pixel[1]) + (29 * pixel[2]) + 128) >> 8;
}

// As in a viewer, a profile that is missing, broken or for other kinds of values changes nothing.
class ColourProfile {
 public:
  explicit ColourProfile(std::string_view icc);

  // What `to_srgb` would do, from a sample of the pixels and in a small part of its time.
  ColourChange change_of(const cv::Mat& rgba) const;
  cv::Mat to_srgb(const cv::Mat& rgba) const;

 private:
  std::unique_ptr<void, int (*)(void*)> profile_;
};

// The x and y of white, red, green and blue.
using Chromaticities = std::array<double, 8>;
inline constexpr Chromaticities kSrgbChromaticities = {0.3127, 0.329, 0.64, 0.33, 0.3, 0.6, 0.15, 0.06};

// The profile of values whose light is value ^ `exponent`. Empty if the numbers make no sense.
std::string make_profile(double exponent, const Chromaticities& chromaticities);

}  // namespace mosaic::extractor
