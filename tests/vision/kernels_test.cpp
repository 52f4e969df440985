#include "vision/kernels.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace mosaic::vision {
namespace {

int level_of(const Code& code, size_t dimension) {
  return dimension < 64 ? code[dimension] & 15 : code[dimension - 64] >> 4;
}

// The greatest level with level - 1/2 <= kCodeLength * sqrt(value / sum), squared to stay exact.
int plain_level(uint64_t value, uint64_t sum) {
  uint64_t level = 0;
  while (value > 0 && level < kMaxLevel &&
         (2 * level + 1) * (2 * level + 1) * sum <= 4 * value * kCodeLength * kCodeLength) {
    ++level;
  }
  return static_cast<int>(level);
}

uint32_t plain_distance(const Code& a, const Code& b) {
  uint32_t sum = 0;
  for (size_t dimension = 0; dimension < kDimensions; ++dimension) {
    const int difference = level_of(a, dimension) - level_of(b, dimension);
    sum += difference * difference;
  }
  return sum;
}

class KernelsTest : public testing::TestWithParam<Kernels> {};

TEST_P(KernelsTest, EncodeMatchesTheDefinition) {
  std::mt19937 random(1);
  std::vector<Descriptor> descriptors(3000);
  descriptors[1].fill(255);
  descriptors[2][77] = 1;
  for (size_t i = 3; i < descriptors.size(); ++i) {
    const unsigned bound = 1 + (random() % 256);
    const unsigned one_in = 1 + (random() % 8);
    std::ranges::generate(descriptors[i], [&] { return random() % one_in == 0 ? random() % bound : 0; });
  }
  for (const Descriptor& descriptor : descriptors) {
    const Code code = GetParam().encode(descriptor);
    const int sum = std::accumulate(descriptor.begin(), descriptor.end(), 0);
    for (size_t dimension = 0; dimension < kDimensions; ++dimension) {
      ASSERT_EQ(level_of(code, dimension), plain_level(descriptor[dimension], sum));
    }
  }
}

TEST_P(KernelsTest, DistancesMatchTheDefinitionAtEveryLengthAndStayInBounds) {
  std::mt19937 random(2);
  std::vector<Code> codes(41);
  codes[1].fill(0xff);
  for (size_t i = 2; i < codes.size(); ++i) {
    std::ranges::generate(codes[i], std::ref(random));
  }
  ASSERT_EQ(plain_distance(codes[0], codes[1]), kMaxDistance);
  constexpr uint16_t kUntouched = 0xffff;
  for (const Code& query : codes) {
    for (size_t count = 0; count <= codes.size(); ++count) {
      std::vector<uint16_t> out(count + 1, kUntouched);
      GetParam().distances(query, codes.data(), count, out.data());
      for (size_t i = 0; i < count; ++i) {
        ASSERT_EQ(out[i], plain_distance(query, codes[i]));
        ASSERT_EQ(out[i], GetParam().distance(query, codes[i]));
      }
      ASSERT_EQ(out[count], kUntouched);
    }
  }
}

TEST_P(KernelsTest, TilesMatchTheDefinition) {
  std::mt19937 random(3);
  std::array<Code, kTileColumns> codes{};
  codes[1].fill(0xff);
  std::array<UnpackedCode, kTileColumns> rows;
  ColumnBlock columns;
  for (size_t i = 0; i < codes.size(); ++i) {
    if (i >= 2) {
      std::ranges::generate(codes[i], std::ref(random));
    }
    rows[i] = UnpackedCode::of(codes[i]);
    columns.set(i, rows[i]);
  }
  const uint32_t limit = plain_distance(codes[2], codes[3]);
  for (size_t row = 0; row < rows.size(); ++row) {
    Tile tile;
    GetParam().fill_tile(&rows[row - (row % kTileRows)], columns, static_cast<int32_t>(limit), tile);
    for (size_t column = 0; column < kTileColumns; ++column) {
      const uint32_t expected = plain_distance(codes[row], codes[column]);
      ASSERT_EQ(tile.distances[row % kTileRows][column], expected);
      ASSERT_EQ((tile.near[row % kTileRows] >> column) & 1U, expected < limit);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Supported, KernelsTest, testing::ValuesIn(supported_kernels()),
                         [](const auto& test) { return std::string(test.param.name); });

}  // namespace
}  // namespace mosaic::vision
