#pragma once

#include <tiffio.h>

#include <vips/vips8>

namespace mosaic::extractor {

// The current directory's whole picture, as libvips would give it if its channels lay side by side. Throws Refused.
// REQUIRES: it is CIE Lab of 8 or 16 bits, in planes.
vips::VImage read_lab_planes(TIFF* tiff);

// The same, but with no extra channel other than the first alpha.
// REQUIRES: it is grey of 8, 16 or 32 bits, or CMYK of 8 or 16, in planes.
vips::VImage read_grey_or_ink_planes(TIFF* tiff);

// As the last. libvips decodes such tiles by itself, and fails if they have an extra channel.
// REQUIRES: it is grey, RGB or CMYK of 8 bits, in tiles of JPEG that have all channels.
vips::VImage read_jpeg_tiles(TIFF* tiff);

}  // namespace mosaic::extractor
