// Programs that edit metadata put directories behind a TIFF's last page: EXIF's thumbnail, or a C2PA manifest.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace mosaic::extractor {

enum class Trailer : uint8_t {
  // libtiff refuses it.
  without_size,
  // libtiff takes it for a page in old-style JPEG, as it is in a document of such pages.
  small_jpeg,
};

// All that follow the directory at that offset. Empty if any of them may be a page, or damage. Takes any bytes.
std::vector<Trailer> trailers_after(std::string_view tiff, uint64_t directory);

}  // namespace mosaic::extractor
