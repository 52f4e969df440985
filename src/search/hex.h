#pragma once

#include <sodium.h>

#include <optional>
#include <string>
#include <string_view>

#include "runtime/bytes.h"

namespace mosaic::search {

inline std::string to_hex(std::string_view bytes) {
  std::string text(bytes.size() * 2, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  return text;
}

// Nothing unless `text` is exactly the bytes of a T in hexadecimal.
template <Packed T>
std::optional<T> from_hex(std::string_view text) {
  T value{};
  if (text.size() != 2 * sizeof value || sodium_hex2bin(reinterpret_cast<unsigned char*>(&value), sizeof value,
                                                        text.data(), text.size(), nullptr, nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return value;
}

}  // namespace mosaic::search
