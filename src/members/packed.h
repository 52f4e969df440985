// Packed values and lists of them, as they lie in a message's `bytes` fields.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "runtime/bytes.h"

namespace mosaic::members {

// Nothing unless the bytes are exactly one value.
template <Packed T>
std::optional<T> unpack(std::string_view bytes) {
  return bytes.size() == sizeof(T) ? std::optional(ByteReader(bytes).read<T>()) : std::nullopt;
}

// Borrows the bytes, and ignores an incomplete last value.
template <Packed T>
auto list_in(std::string_view bytes) {
  return std::views::iota(0, static_cast<int>(bytes.size() / sizeof(T))) |
         std::views::transform([bytes](int index) { return ByteReader(bytes.substr(index * sizeof(T))).read<T>(); });
}

// A set is a list in ascending order without repeats.
template <Packed T>
std::string pack_set(std::vector<T> values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
  return std::string(bytes_of_all<T>(values));
}

template <Packed T>
bool is_set(std::string_view bytes) {
  const auto values = list_in<T>(bytes);
  return bytes.size() % sizeof(T) == 0 && std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
}

template <Packed T>
bool set_contains(std::string_view bytes, const T& value) {
  return std::ranges::binary_search(list_in<T>(bytes), value);
}

}  // namespace mosaic::members
