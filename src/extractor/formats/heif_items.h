#pragma once

#include <string_view>
#include <vector>

namespace mosaic::extractor {

// The pieces of a HEIC or AVIF file that hold coded pictures or tiles, and not metadata. What cannot be parsed is left
// out, for the decoder to refuse.
std::vector<std::string_view> coded_pieces_of_heif(std::string_view file);

}  // namespace mosaic::extractor
