// A signature is 128 bits that say in which direction a code lies from a centre near it. Near codes agree in most
// bits, so a scan of signatures finds the few postings whose codes are worth reading.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "vision/code.h"

namespace mosaic::storage {

using Signature = std::array<uint8_t, 16>;

// What a code is compared with signatures by.
struct Bearing {
  Signature signature{};
  // The bits that a change of one level would not turn. An edit seldom does, so they count three times.
  Signature firm{};
};

// Greater differences are written as this.
inline constexpr uint8_t kMaxDifference = 253;
// The kernels read and write arrays of differences in blocks of this many.
inline constexpr size_t kDifferenceBlock = 64;
// Stands for a difference that must not be picked.
inline constexpr uint8_t kTaken = 255;

// The inner loops, once for each instruction set. All of them give the same results, bit for bit.
struct SignatureKernels {
  std::string_view name;
  // A bit for each dimension, set where the code is above the centre.
  Signature (*sign)(const vision::Code& code, const vision::Code& centre);
  Bearing (*bearing)(const vision::Code& code, const vision::Code& centre);
  // Writes how much each signature differs from `query`, and may spoil up to kDifferenceBlock bytes after them.
  // Returns `signature_sum` of the signatures, so that a scan checks what it reads at no cost.
  uint64_t (*compare)(const Bearing& query, const Signature* signatures, size_t count, uint8_t* differences);
  // Writes the positions of the `wanted` least differences in order of position, and returns how many there were.
  // `draw` chooses among ties. REQUIRES: `count` is a whole number of blocks, filled up with kTaken.
  size_t (*pick_least)(const uint8_t* differences, size_t count, size_t wanted, uint32_t draw, uint32_t* positions);
};

// Those that this processor can run, fastest first. The last is portable.
std::vector<SignatureKernels> supported_signature_kernels();
const SignatureKernels& signature_kernels();

// The sum of the signatures' 64-bit halves.
uint64_t signature_sum(const Signature* signatures, size_t count);

}  // namespace mosaic::storage
