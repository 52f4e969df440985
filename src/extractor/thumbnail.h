#pragma once

#include <string>

#include "extractor/picture.h"

namespace mosaic::extractor {

// A small sRGB JPEG of the picture on white, without metadata.
std::string make_thumbnail(const Picture& picture);

}  // namespace mosaic::extractor
