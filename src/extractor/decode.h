// From a picture file to a small upright picture, with libvips.
#pragma once

#include <cstdint>
#include <opencv2/core/mat.hpp>
#include <string>
#include <variant>

#include "vision/extraction.h"

namespace mosaic::extractor {

inline constexpr int64_t kMaxPixels = 500'000'000;
inline constexpr int kMaxSide = 100'000;

// Call once, before the rest. It leaves only the loaders of our formats, and only arithmetic that every processor does
// alike.
void start_decoders();

struct Picture {
  // 8-bit sRGB with alpha, enlarged or reduced to the size at which features are found.
  cv::Mat rgba;
  // Of the upright original.
  uint32_t width = 0;
  uint32_t height = 0;
};

// Reads the first page or frame of the open file, judging its format by content. Large pictures are streamed.
std::variant<Picture, vision::Refusal> decode(int file);

// A small JPEG of the picture on white, without metadata.
std::string make_thumbnail(const Picture& picture);

}  // namespace mosaic::extractor
