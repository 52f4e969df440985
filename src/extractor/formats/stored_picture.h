// Pages as libvips holds them.
#pragma once

#include <optional>
#include <string>
#include <vips/vips8>

#include "extractor/picture.h"
#include "extractor/resize.h"

namespace mosaic::extractor {

inline Shape shape_of(const vips::VImage& image) { return {.width = image.width(), .height = image.height()}; }

// `stored` is the page of that shape, or a reduction of it, with its orientation and profile as libvips keeps them. A
// band after the colours is alpha. Large pages are streamed. With `decoded`, only the header of `stored` is read.
Picture to_picture(vips::VImage stored, const Shape& shape, double pixels, std::optional<Rows> decoded = {});

// REQUIRES: the values run from 0 to 255.
cv::Mat to_rgba(vips::VImage image);

// Bytes without padding, as grey or RGB with or without alpha. They must outlive the result.
vips::VImage view_of(void* pixels, int64_t width, int64_t height, size_t bands);

// An image's ICC profile, or nothing.
std::string profile_of(const vips::VImage& image);
void set_profile(vips::VImage& image, std::string_view profile);

}  // namespace mosaic::extractor
