// From a picture file to a small upright picture. These throw Refused.
#pragma once

#include <cstdint>
#include <string_view>

#include "extractor/picture.h"

namespace mosaic::extractor {

// Loads what the file's format needs from the disk, and looks at no more than its signature. Call it before the rest.
void load_decoder_for(std::string_view file);

// As an ordinary viewer shows it. The format is judged by content.
Picture decode(std::string_view file, Wish wish);

// As features version 1 saw the file, mistakes included: listings made then have ids that follow from this.
Picture decode_as_version_1(std::string_view file);

}  // namespace mosaic::extractor
