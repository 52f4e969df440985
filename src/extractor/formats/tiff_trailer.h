// Programs that edit metadata put a directory behind a TIFF's last page: EXIF's thumbnail, or a C2PA manifest.
#pragma once

#include <cstdint>
#include <string_view>

namespace mosaic::extractor {

enum class Trailer : uint8_t {
  // The next directory may be a page, or damage.
  none,
  // libtiff refuses it.
  without_size,
  // libtiff takes it for a page in old-style JPEG, as it is in a document of such pages.
  small_jpeg,
};

// What follows the directory at that offset, if it is the file's last one, and whole. Takes any bytes.
Trailer trailer_after(std::string_view tiff, uint64_t directory);

}  // namespace mosaic::extractor
