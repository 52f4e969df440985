// Centres laid out for comparing one code with many. Sixteen lie side by side, four bytes of each at a time, so that a
// vector lane sums one centre's distance and no sum has to cross lanes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

struct alignas(64) CentreBlock {
  static constexpr size_t kCentres = 16;
  static constexpr size_t kGroupBytes = 4;
  static constexpr size_t kGroups = sizeof(Code) / kGroupBytes;

  std::array<std::array<uint8_t, kCentres * kGroupBytes>, kGroups> groups{};
  // Squared. A lane without a centre has one so great that it ranks after every centre.
  std::array<uint32_t, kCentres> lengths{};

  static size_t blocks_for(size_t centres) { return (centres + kCentres - 1) / kCentres; }
  static void append(std::vector<CentreBlock>& blocks, std::span<const Code> centres);
};

// A squared distance above a 16-bit index, so that the least rank is the nearest centre, and the lower index in a tie.
using Rank = uint32_t;
inline constexpr Rank kNoRank = UINT32_MAX;

inline uint32_t index_of(Rank rank) { return rank & 0xffffU; }
inline uint32_t distance_of(Rank rank) { return rank >> 16; }

// The inner loops, once for each instruction set. All of them give the same results, bit for bit.
struct BlockKernels {
  std::string_view name;
  // Writes a rank for every lane, with indexes that count up from `first_index`. That of an empty lane has a distance
  // above kMaxDistance.
  void (*rank)(const Code& code, std::span<const CentreBlock> blocks, uint32_t first_index, Rank* ranks);
  // The least of what `rank` would write from index 0.
  Rank (*nearest)(const Code& code, std::span<const CentreBlock> blocks);
  // Writes the index of each code's `nearest`. Many codes share each read of a centre, and wait for memory together.
  void (*nearest_each)(std::span<const Code* const> codes, std::span<const CentreBlock> blocks, uint16_t* indexes);
  // Fills `least` with the least of the ranks, in order, and returns how many of them belong to centres.
  // REQUIRES: the ranks are those of whole blocks, and differ from each other.
  size_t (*pick)(std::span<const Rank> ranks, std::span<Rank> least);
};

// Those that this processor can run, fastest first. The last is portable.
std::vector<BlockKernels> supported_block_kernels();
const BlockKernels& block_kernels();

}  // namespace mosaic::vision
