#pragma once

#include <cstdint>
#include <string>

#include "runtime/bytes.h"

namespace mosaic::extractor {

// The high byte comes first. Zero past the end.
inline uint64_t read_number(ByteReader& reader, size_t bytes) {
  uint64_t number = 0;
  for (const char byte : reader.take(bytes)) {
    number = (number << 8) | static_cast<uint8_t>(byte);
  }
  return number;
}

inline std::string big_endian(uint64_t number, size_t bytes) {
  std::string text;
  while (bytes-- > 0) {
    text += static_cast<char>(number >> (8 * bytes));
  }
  return text;
}

}  // namespace mosaic::extractor
