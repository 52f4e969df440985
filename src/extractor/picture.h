// The small upright picture that every format is brought to, and the steps that the formats share.
#pragma once

#include <cstdint>
#include <opencv2/core/mat.hpp>
#include <string>
#include <vips/vips8>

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
  // From 2 on. An earlier features version is read with its mistakes, since the ids of listings follow from them.
  uint32_t version = vision::kFeaturesVersion;
};

struct Picture {
  // 8 bits with alpha, enlarged or reduced to the size at which features are found.
  cv::Mat rgba;
  // The ICC profile of those values. Empty means sRGB.
  std::string profile;
  // Of the upright original, in square pixels.
  uint32_t width = 0;
  uint32_t height = 0;
  // Of the whole file. An animation's frames count as pages.
  uint32_t pages = 1;
  bool animated = false;
};

// A page's full size, before it is turned upright.
struct Shape {
  int64_t width = 0;
  int64_t height = 0;
  // A pixel's height over its width.
  double pixel_aspect = 1;

  static Shape of(const vips::VImage& image) { return {.width = image.width(), .height = image.height()}; }

  // Throws Refused past the limit on pixels.
  void require_within_limits() const;
  // The longer side of a Picture::rgba of so many pixels.
  int working_side(double pixels) const;
  // By how much the page is larger than that.
  double surplus(double pixels) const;
};

// `stored` is the page of that shape, or a reduction of it, with its orientation and profile as libvips keeps them. A
// band after the colours is alpha. Large pages are streamed.
Picture to_picture(vips::VImage stored, const Shape& shape, double pixels);

// REQUIRES: the values run from 0 to 255.
cv::Mat to_rgba(vips::VImage image);

// Bytes without padding, as grey or RGB with or without alpha. They must outlive the result.
vips::VImage view_of(void* pixels, int64_t width, int64_t height, size_t bands);

// An image's ICC profile, or nothing.
std::string profile_of(const vips::VImage& image);
void set_profile(vips::VImage& image, std::string_view profile);

// A small sRGB JPEG of the picture on white, without metadata.
std::string make_thumbnail(const Picture& picture);

}  // namespace mosaic::extractor
