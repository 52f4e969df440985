// The ways in which other programs store SIFT descriptors. Each reader takes untrusted bytes, and yields 1 to
// vision::kMaxDescriptors descriptors or says what is wrong.
#pragma once

#include <string_view>
#include <vector>

#include "search/outcome.h"
#include "vision/features.h"

namespace mosaic::app {

using ParsedDescriptors = search::Outcome<std::vector<vision::Descriptor>>;

// n x 128 bytes.
ParsedDescriptors parse_raw_descriptors(std::string_view bytes);
// A NumPy array of shape (n, 128), uint8 or float32, in either byte order and either memory order. Floats are rounded.
ParsedDescriptors parse_npy(std::string_view bytes);
bool looks_like_npy(std::string_view bytes);
// Rows of a 32-bit dimension followed by that many bytes, or floats.
ParsedDescriptors parse_bvecs(std::string_view bytes);
ParsedDescriptors parse_fvecs(std::string_view bytes);

}  // namespace mosaic::app
