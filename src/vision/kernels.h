// The inner loops on codes, once for each instruction set. All of them give the same results, bit for bit.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

// Comparing every code of one image with every code of another pays for unpacking them first. The work is then done
// in tiles of a few rows by a block of columns, at one multiplication for each dimension.
inline constexpr size_t kTileRows = 4;
inline constexpr size_t kTileColumns = 32;
// The dimensions that share a 32-bit lane.
inline constexpr size_t kLaneDimensions = 4;
inline constexpr size_t kLanesPerCode = kDimensions / kLaneDimensions;

struct UnpackedCode {
  // One level in each byte.
  std::array<uint32_t, kLanesPerCode> lanes;
  int32_t squared_length;

  static UnpackedCode of(const Code& code);
};

struct alignas(64) ColumnBlock {
  std::array<std::array<uint32_t, kTileColumns>, kLanesPerCode> lanes;
  std::array<int32_t, kTileColumns> squared_lengths;

  void set(size_t column, const UnpackedCode& code);
};

struct alignas(64) Tile {
  std::array<std::array<int32_t, kTileColumns>, kTileRows> distances;
  // For each row, a bit for each column whose distance is below the limit.
  std::array<uint32_t, kTileRows> near;
};

struct Kernels {
  std::string_view name;
  Code (*encode)(const Descriptor& descriptor);
  uint32_t (*distance)(const Code& a, const Code& b);
  void (*distances)(const Code& code, const Code* others, size_t count, uint16_t* out);
  // Reads kTileRows rows.
  void (*fill_tile)(const UnpackedCode* rows, const ColumnBlock& columns, int32_t limit, Tile& tile);
};

// Those that this processor can run, fastest first. The last is portable.
std::vector<Kernels> supported_kernels();
const Kernels& fastest_kernels();

}  // namespace mosaic::vision
