#pragma once

#include <tiffio.h>

#include <vips/vips8>

namespace mosaic::extractor {

// The current directory's whole picture, as libvips would give it if its channels lay side by side. Throws Refused.
// REQUIRES: it is CIE Lab of 8 or 16 bits, in planes.
vips::VImage read_lab_planes(TIFF* tiff);

}  // namespace mosaic::extractor
