// Rewrites the valid headers that libheif 1.15 refuses. See journal/ordinary-files.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "vision/extraction.h"

namespace mosaic::extractor {

// A file that shows the same pictures, or nothing if this one needs no change. Takes any bytes.
std::optional<std::string> mended_heif(std::string_view file, uint32_t version = vision::kFeaturesVersion);

}  // namespace mosaic::extractor
