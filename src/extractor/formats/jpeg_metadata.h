// What a JPEG's segments APP1 and APP2 say of how to show it. They are read as libvips 8.14 reads them.
#pragma once

#include <cstdio>
// This needs the one above.
#include <jpeglib.h>

#include <string>

namespace mosaic::extractor {

// Call it before the header is read, and the others after.
void keep_metadata(jpeg_decompress_struct& jpeg);

// From 1 to 8, as EXIF counts.
int orientation_of(const jpeg_decompress_struct& jpeg);
// The ICC profile, or nothing.
std::string profile_of(const jpeg_decompress_struct& jpeg);

}  // namespace mosaic::extractor
