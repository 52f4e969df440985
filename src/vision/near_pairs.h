#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "vision/kernels.h"

namespace mosaic::vision {

enum class Pairs : uint8_t {
  all,
  // For a set and itself: each pair once, and no code with itself, at half the cost.
  later_with_earlier,
};

// Calls `visit(position in query, position in stored, distance)` for each pair that is less than `limit` apart. For
// any one code, its partners come in order of position. When few pairs are near, this is several times faster than
// `distances` for each code.
template <Pairs kPairs = Pairs::all, typename Visit>
void for_each_near_pair(std::span<const Code> query, std::span<const Code> stored, uint16_t limit, Visit visit) {
  static_assert(kTileColumns % kTileRows == 0);
  std::vector<UnpackedCode> rows((query.size() + kTileRows - 1) / kTileRows * kTileRows);
  std::ranges::transform(query, rows.begin(), UnpackedCode::of);
  const auto fill_tile = fastest_kernels().fill_tile;
  ColumnBlock columns{};
  Tile tile;
  for (size_t left = 0; left < stored.size(); left += kTileColumns) {
    const size_t width = std::min(kTileColumns, stored.size() - left);
    for (size_t column = 0; column < width; ++column) {
      columns.set(column, UnpackedCode::of(stored[left + column]));
    }
    const auto present = static_cast<uint32_t>((uint64_t{1} << width) - 1);
    for (size_t top = kPairs == Pairs::all ? 0 : left; top < query.size(); top += kTileRows) {
      fill_tile(&rows[top], columns, limit, tile);
      for (size_t row = 0; row < kTileRows && top + row < query.size(); ++row) {
        for (uint32_t near = tile.near[row] & present; near != 0; near &= near - 1) {
          const size_t column = std::countr_zero(near);
          if (kPairs == Pairs::all || top + row > left + column) {
            visit(top + row, left + column, static_cast<uint16_t>(tile.distances[row][column]));
          }
        }
      }
    }
  }
}

}  // namespace mosaic::vision
