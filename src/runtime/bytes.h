// Packed little-endian encoding, for the arrays and hot messages that protobuf would make slow.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

namespace mosaic {

static_assert(std::endian::native == std::endian::little);

// A value whose bytes are its encoding: it has no pointers and no padding.
template <typename T>
concept Packed = std::has_unique_object_representations_v<T>;

template <Packed T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <Packed T>
std::string_view bytes_of_all(std::span<const T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

template <Packed T>
void append(std::string& out, const T& value) {
  out.append(bytes_of(value));
}

// Reads packed values from untrusted bytes. Reading past the end yields zeros or nothing, and makes `ok` false.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(size_t count) {
    if (count > rest_.size()) {
      ok_ = false;
      rest_ = {};
      return {};
    }
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }

  template <Packed T>
  T read() {
    T value{};
    if (const std::string_view taken = take(sizeof value); !taken.empty()) {
      std::memcpy(&value, taken.data(), sizeof value);
    }
    return value;
  }

  std::string_view rest() const { return rest_; }
  bool done() const { return rest_.empty(); }
  bool ok() const { return ok_; }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

}  // namespace mosaic
