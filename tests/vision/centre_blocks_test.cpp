#include "vision/centre_blocks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace mosaic::vision {
namespace {

std::vector<Code> random_codes(size_t count, std::mt19937& random) {
  std::vector<Code> codes(count);
  for (Code& code : codes) {
    const unsigned kind = random() % 6;
    std::ranges::generate(code, [&] { return static_cast<uint8_t>(kind == 0 ? 0 : (kind == 1 ? 0xff : random())); });
  }
  return codes;
}

TEST(CentreBlocks, EveryKernelAgreesWithPlainDistances) {
  std::mt19937 random(1);
  for (const size_t count : {1, 15, 16, 17, 100, 256}) {
    const std::vector<Code> centres = random_codes(count, random);
    std::vector<CentreBlock> blocks;
    CentreBlock::append(blocks, centres);
    const std::vector<Code> codes = random_codes(30, random);
    std::vector<const Code*> addresses;
    std::vector<uint16_t> nearest;
    for (const Code& code : codes) {
      std::vector<Rank> expected;
      for (uint32_t i = 0; i < count; ++i) {
        expected.push_back((distance(code, centres[i]) << 16) | i);
      }
      std::ranges::sort(expected);
      addresses.push_back(&code);
      nearest.push_back(static_cast<uint16_t>(index_of(expected.front())));

      for (const BlockKernels& kernels : supported_block_kernels()) {
        SCOPED_TRACE(kernels.name);
        EXPECT_EQ(kernels.nearest(code, blocks), expected.front());
        std::vector<Rank> ranks(blocks.size() * CentreBlock::kCentres);
        kernels.rank(code, blocks, 0, ranks.data());
        for (const size_t wanted : {count + 3, count, 1 + (random() % count)}) {
          std::vector<Rank> least(wanted);
          least.resize(kernels.pick(ranks, least));
          EXPECT_TRUE(std::ranges::equal(least, std::span(expected).first(std::min(wanted, count)))) << wanted;
        }
        std::vector<uint16_t> indexes(addresses.size());
        kernels.nearest_each(addresses, blocks, indexes.data());
        EXPECT_EQ(indexes, nearest);
      }
    }
  }
}

}  // namespace
}  // namespace mosaic::vision
