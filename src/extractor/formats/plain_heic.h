// Decodes an ordinary HEIC once, on several cores, to the very bytes that libheif 1.15 gives. That takes three times as
// long, and passes over libde265's warnings of damage. See journal/picture-wait.md.
#pragma once

#include <optional>
#include <string_view>

#include "extractor/resize.h"

namespace mosaic::extractor {

// The primary picture, upright. Nothing if the file is unusual in any way, or if libde265 warns of anything.
// `size` and `bits` are what libheif has read in the header.
std::optional<Rows> decode_plain_heic(std::string_view file, cv::Size size, int bits);

}  // namespace mosaic::extractor
