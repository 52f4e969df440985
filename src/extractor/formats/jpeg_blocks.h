#pragma once

#include <cstdio>
// This needs the one above.
#include <jpeglib.h>

#include <string_view>

namespace mosaic::extractor {

// Whether some block has a coefficient after its 64th, which damage soon gives and libjpeg lets pass. `data` is the
// file from the coded data of the decoder's current scan on. REQUIRES: that scan is sequential and Huffman-coded.
bool has_overlong_block(const jpeg_decompress_struct& jpeg, std::string_view data);

}  // namespace mosaic::extractor
