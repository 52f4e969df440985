#pragma once

#include <span>

#include "bench/density/collection.h"

namespace mosaic::bench {

inline int level_of(const vision::Code& code, size_t dimension) {
  return (code[dimension % code.size()] >> (dimension / code.size() * 4)) & 0x0f;
}

// Gaussian codes with the mean and covariance of a word's members. They stand in for the millions that nobody has.
Codes lookalikes_of(std::span<const vision::Code> members, size_t count, uint64_t seed);

}  // namespace mosaic::bench
