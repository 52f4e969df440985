#include "vision/packed_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "runtime/hash.h"

namespace mosaic::vision {
namespace {

using Levels = std::array<int, kDimensions>;

// In the order of packing.
Levels levels_of(const Code& code) {
  Levels levels{};
  for (size_t i = 0; i < kDimensions; ++i) {
    const size_t patch = i % 16;
    const size_t dimension = (8 * patch) + (((i / 16) + 32 - (4 * (patch % 4)) - (2 * (patch / 4))) % 8);
    levels[i] = dimension < 64 ? code[dimension] & 15 : code[dimension - 64] >> 4;
  }
  return levels;
}

Levels ranks_of(const Levels& levels) {
  static const std::vector<int> kNumbers{
#include "vision/packed_code_weights.inc"
  };
  Levels ranks{};
  for (size_t i = 0, row = 0; i < kDimensions; ++i) {
    const size_t earlier = i / 16 * 16;
    int sum = kNumbers[(16 * row) + (i % 16)];
    for (size_t level = 0; level < earlier; ++level) {
      sum += levels[level] * kNumbers[(16 * (row + 1 + level)) + (i % 16)];
    }
    row += i % 16 == 15 ? 1 + earlier : 0;
    const int halves = std::clamp(sum / 32, 0, 31);
    const int lean = halves % 2 == 1 ? 1 : -1;
    std::vector<int> in_order{halves / 2};
    for (int gap = 1; gap < 16; ++gap) {
      in_order.insert(in_order.end(), {(halves / 2) + (lean * gap), (halves / 2) - (lean * gap)});
    }
    std::erase_if(in_order, [](int level) { return level < 0; });
    ranks[i] = static_cast<int>(std::ranges::find(in_order, levels[i]) - in_order.begin());
  }
  return ranks;
}

// As docs/formats/codes.md says.
std::string plainly_packed(const Code& code) {
  const auto written = [](std::string bits, const Levels& ranks, size_t halved) {
    std::string low_bits;
    for (size_t i = 0; i < kDimensions; ++i) {
      bits += std::string(i < halved ? ranks[i] / 2 : ranks[i], '0') + '1';
      low_bits += i < halved ? std::to_string(ranks[i] % 2) : "";
    }
    return std::pair(bits, low_bits);
  };
  const auto guessed = written("1", ranks_of(levels_of(code)), 64);
  const auto plain = written("01", levels_of(code), 128);
  auto [bits, low_bits] = guessed.first.size() + 64 < plain.first.size() + 128 ? guessed : plain;
  bits += std::string(-bits.size() % 8, '0') + low_bits;
  std::string bytes(bits.size() / 8, '\0');
  for (size_t i = 0; i < bits.size(); ++i) {
    bytes[i / 8] = static_cast<char>(bytes[i / 8] | ((bits[i] - '0') << (i % 8)));
  }
  return bytes;
}

// Smooth ones, as of pictures, rough ones of every height, and the extremes.
std::vector<Code> some_codes() {
  std::mt19937 random(1);
  std::vector<Code> codes(3000);
  codes[1].fill(0xff);
  codes[2].fill(0x0f);
  for (size_t i = 3; i < codes.size(); ++i) {
    const unsigned roughness = 1 + (random() % 16);
    std::array<unsigned, 8> directions{};
    std::ranges::generate(directions, [&] { return random() % (17 - roughness); });
    for (size_t byte = 0; byte < sizeof(Code); ++byte) {
      const unsigned low = directions[byte % 8] + (random() % roughness);
      codes[i][byte] = low | ((directions[byte % 8] + (random() % roughness)) << 4);
    }
  }
  return codes;
}

class Packing : public testing::TestWithParam<PackingKernels> {
 protected:
  static std::vector<Code> unpack(ByteReader& reader, size_t count, const PackingKernels& kernels = GetParam()) {
    std::vector<Code> codes(count);
    Unpacker unpacker(kernels);
    std::ranges::for_each(codes, [&](Code& code) { unpacker.read(reader, code); });
    unpacker.finish();
    return codes;
  }
};

TEST_P(Packing, MatchesTheDefinitionAndLosesNothing) {
  const std::vector<Code> codes = some_codes();
  std::string bytes;
  size_t guessed = 0;
  for (const Code& code : codes) {
    const PackedCode packed = GetParam().pack(code);
    ASSERT_EQ(packed.bytes(), plainly_packed(code));
    guessed += packed.bytes().front() & 1;
    bytes += packed.bytes();
  }
  EXPECT_GT(std::min(guessed, codes.size() - guessed), 100);
  ByteReader reader(bytes);
  EXPECT_EQ(unpack(reader, codes.size()), codes);
  EXPECT_TRUE(reader.ok() && reader.done());
}

// Stored codes would turn into others, and no checksum would show it.
TEST_P(Packing, NeverChanges) {
  uint64_t hash = 0;
  for (const Code& code : some_codes()) {
    hash = hash64(GetParam().pack(code).bytes(), hash);
  }
  EXPECT_EQ(hash, 5629049929722340417U);
}

TEST_P(Packing, NoticesACodeThatIsCutShort) {
  const std::vector<Code> codes = some_codes();
  for (const Code& code : std::span(codes).first(100)) {
    const PackedCode packed = GetParam().pack(code);
    for (size_t size = 0; size < packed.size; ++size) {
      // Of just that size, so that a sanitizer sees a read past its end.
      const std::vector<char> start(packed.room.begin(), packed.room.begin() + size);
      ByteReader reader({start.data(), start.size()});
      unpack(reader, 1);
      ASSERT_FALSE(reader.ok());
    }
  }
}

TEST_P(Packing, ReadsAnyBytesAsEveryProcessorDoes) {
  std::mt19937 random(2);
  for (int round = 0; round < 3000; ++round) {
    std::string bytes(random() % 700, '\0');
    const unsigned one_in = 1 + (random() % 12);
    std::ranges::generate(bytes, [&] { return static_cast<char>(random() % one_in == 0 ? random() : 0); });
    ByteReader reader(bytes);
    ByteReader other(bytes);
    ASSERT_EQ(unpack(reader, 3), unpack(other, 3, supported_packing_kernels().back()));
    ASSERT_EQ(std::pair(reader.ok(), reader.rest()), std::pair(other.ok(), other.rest()));
  }
}

INSTANTIATE_TEST_SUITE_P(All, Packing, testing::ValuesIn(supported_packing_kernels()),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace mosaic::vision
