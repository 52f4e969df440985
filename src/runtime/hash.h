#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace mosaic {

// For checksums and for spreading keys. It is the same on every machine, and is not cryptographic.
inline uint64_t hash64(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace mosaic
