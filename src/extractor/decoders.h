// From a picture file to a small upright picture. These throw Refused.
#pragma once

#include <string_view>

#include "extractor/picture.h"

namespace mosaic::extractor {

// The formats that one program reads.
struct Decoders {
  // Loads what the file's format needs from the disk, and looks at no more than its signature. Call it before the rest.
  void (*load_for)(std::string_view file);
  // The format is judged by content.
  Picture (*decode)(std::string_view file, Wish wish);
};

// Every format. This starts libvips, so call it once.
Decoders all_decoders();

// Grey and colour JPEGs, without the hundred libraries of libvips. Whatever else is `unsupported`.
Decoders jpeg_decoder();

}  // namespace mosaic::extractor
