#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "extractor/picture.h"

namespace mosaic::extractor {

struct JpegHeader {
  Shape shape;
  // As EXIF counts.
  int orientation = 1;
  std::string profile;
  bool is_cmyk = false;
};

// Is given the pixels of a JPEG that is neither grey nor RGB, at a size that suits the wish.
using RareJpegReader = Picture (*)(const cv::Mat& pixels, const JpegHeader& header, Wish wish);

// Throws Refused if it is damaged. Its channels may mean anything, as inside a TIFF.
void require_sound_jpeg(std::string_view file);

// Throws Refused. An `orientation` is used in place of the JPEG's own.
Picture read_jpeg_with(RareJpegReader read_rare, std::string_view file, Wish wish, std::optional<int> orientation = {});

}  // namespace mosaic::extractor
