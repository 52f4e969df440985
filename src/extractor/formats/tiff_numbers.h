// For the directories of a classic TIFF that libtiff cannot read.
#pragma once

#include <cstdint>
#include <string_view>

namespace mosaic::extractor {

constexpr uint64_t kTiffEntryBytes = 12;

// In the file's byte order. Zero beyond its end.
inline uint32_t number_at(std::string_view tiff, uint64_t offset, size_t bytes) {
  uint32_t number = 0;
  for (size_t i = 0; i < bytes && offset + bytes <= tiff.size(); ++i) {
    number = (number << 8) | static_cast<uint8_t>(tiff[offset + (tiff.starts_with("MM") ? i : bytes - 1 - i)]);
  }
  return number;
}

}  // namespace mosaic::extractor
