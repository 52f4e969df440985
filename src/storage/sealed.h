// Bytes followed by their checksum.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::storage {

inline constexpr size_t kSealBytes = sizeof(uint64_t);

// Seals what `out` holds from `start` on.
inline void seal(std::string& out, size_t start, uint64_t seed) {
  append(out, hash64(std::string_view(out).substr(start), seed));
}

// The bytes without their seal, or nothing if they are damaged.
inline std::optional<std::string_view> unseal(std::string_view sealed, uint64_t seed) {
  if (sealed.size() < kSealBytes) {
    return std::nullopt;
  }
  const std::string_view bytes = sealed.substr(0, sealed.size() - kSealBytes);
  return sealed.ends_with(bytes_of(hash64(bytes, seed))) ? std::optional(bytes) : std::nullopt;
}

}  // namespace mosaic::storage
