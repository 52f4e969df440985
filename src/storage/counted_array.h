// An array in a file: its length, then its packed elements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/bytes.h"

namespace mosaic::storage {

template <Packed T>
void append_array(std::string& out, const std::vector<T>& values) {
  append(out, static_cast<uint32_t>(values.size()));
  out.append(bytes_of_all(std::span(values)));
}

template <Packed T>
std::vector<T> read_array(ByteReader& reader) {
  const std::string_view bytes = reader.take(reader.read<uint32_t>() * sizeof(T));
  std::vector<T> values(bytes.size() / sizeof(T));
  std::ranges::copy(bytes, reinterpret_cast<char*>(values.data()));
  return values;
}

}  // namespace mosaic::storage
