// The small upright picture that every format is brought to, and the steps that the formats share.
#pragma once

#include <cstdint>
#include <opencv2/core/mat.hpp>
#include <string>

#include "vision/extraction.h"

namespace mosaic::extractor {

// Every picture is brought to the same area, so that a panorama keeps as much detail as a square.
inline constexpr double kWorkingPixels = 160'000;

// What a format's reader is asked for.
struct Wish {
  // The page or frame, counted from 0.
  uint32_t page = 0;
  // In Picture::rgba.
  double pixels = kWorkingPixels;
  // An earlier features version is read with its mistakes, since the ids of listings follow from them.
  uint32_t version = vision::kFeaturesVersion;
  // As in vision::Reading.
  uint32_t instruction_sets_left_out = 0;
  // Somebody waits for this one picture, so a shorter wait is worth more CPU time.
  bool is_urgent = false;
};

struct Picture {
  // 8 bits with alpha, enlarged or reduced to the size at which features are found.
  cv::Mat rgba;
  // The ICC profile of the colours. Empty means sRGB.
  std::string profile;
  // Of the upright original, in square pixels.
  uint32_t width = 0;
  uint32_t height = 0;
  // Of the whole file. An animation's frames count as pages.
  uint32_t pages = 1;
  bool animated = false;
  // As in vision::Paging.
  bool is_revised = false;
};

// A page's full size, before it is turned upright.
struct Shape {
  int64_t width = 0;
  int64_t height = 0;
  // A pixel's height over its width.
  double pixel_aspect = 1;

  // Throws Refused past the limit on pixels.
  void require_within_limits() const;
  // The longer side of a Picture::rgba of so many pixels.
  int working_side(double pixels) const;
  // By how much the page is larger than that.
  double surplus(double pixels) const;
};

// With the size of the upright page. The orientation is from 1 to 8, as EXIF counts.
Picture picture_without_pixels(const Shape& shape, int orientation);

// What brings a stored picture upright, in this order.
struct Turn {
  static Turn of_exif(int orientation);

  // The result may share the pixels.
  cv::Mat apply_to(const cv::Mat& pixels) const;
  // Where part of a picture of that size comes to lie.
  cv::Rect apply_to(cv::Rect part, cv::Size whole) const;
  Turn then_anticlockwise() const { return {!transposes, flips_down, !flips_across}; }
  bool operator==(const Turn&) const = default;

  bool transposes = false;
  bool flips_across = false;
  bool flips_down = false;
};

}  // namespace mosaic::extractor
