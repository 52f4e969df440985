#include "storage/signature.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

namespace mosaic::storage {
namespace {

template <typename Bytes>
Bytes random_bytes(std::mt19937& random) {
  Bytes bytes;
  std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
  return bytes;
}

int level_of(const vision::Code& code, size_t dimension) { return (code[dimension % 64] >> (dimension / 64 * 4)) & 15; }

class Signatures : public ::testing::TestWithParam<SignatureKernels> {};

TEST_P(Signatures, SetABitWhereTheCodeIsAboveTheCentre) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const auto code = random_bytes<vision::Code>(random);
    const auto centre = random_bytes<vision::Code>(random);
    Signature expected{};
    for (size_t dimension = 0; dimension < vision::kDimensions; ++dimension) {
      expected[dimension / 8] |= (level_of(code, dimension) > level_of(centre, dimension) ? 1 : 0) << (dimension % 8);
    }
    EXPECT_EQ(GetParam().sign(code, centre), expected);
  }
}

TEST_P(Signatures, ABitIsFirmIfNoChangeOfOneLevelTurnsIt) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const auto code = random_bytes<vision::Code>(random);
    const auto centre = random_bytes<vision::Code>(random);
    Signature firm{};
    for (size_t dimension = 0; dimension < vision::kDimensions; ++dimension) {
      const auto bit_after = [&](int step) { return level_of(code, dimension) + step > level_of(centre, dimension); };
      firm[dimension / 8] |= (bit_after(-1) == bit_after(1) ? 1 : 0) << (dimension % 8);
    }
    EXPECT_EQ(GetParam().bearing(code, centre).firm, firm);
    EXPECT_EQ(GetParam().bearing(code, centre).signature, GetParam().sign(code, centre));
  }
}

TEST_P(Signatures, CompareCountsDifferingBitsAtEveryLength) {
  std::mt19937 random(2);
  for (size_t count = 0; count < 70; ++count) {
    const auto query = random_bytes<Signature>(random);
    const auto firm = random_bytes<Signature>(random);
    std::vector<Signature> signatures(count);
    std::vector<uint8_t> expected(count);
    for (size_t i = 0; i < count; ++i) {
      signatures[i] = random_bytes<Signature>(random);
      for (size_t byte = 0; byte < query.size(); ++byte) {
        signatures[i][byte] = i % 9 == 0 ? ~query[byte] : signatures[i][byte];
        const unsigned turned = signatures[i][byte] ^ query[byte];
        const int weight = std::popcount(turned) + (2 * std::popcount(turned & firm[byte]));
        expected[i] = std::min<int>(expected[i] + weight, kMaxDifference);
      }
    }
    std::vector<uint8_t> differences(count + kDifferenceBlock);
    EXPECT_EQ(GetParam().compare({query, firm}, signatures.data(), count, differences.data()),
              signature_sum(signatures.data(), count));
    differences.resize(count);
    EXPECT_EQ(differences, expected);
  }
}

TEST_P(Signatures, PickTheLeastDifferencesAsSortingDoes) {
  std::mt19937 random(3);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<uint8_t> differences(kDifferenceBlock * (random() % 5));
    const unsigned spread = 1 + (random() % (kMaxDifference + 1));
    const unsigned least = random() % (kMaxDifference + 2 - spread);
    std::ranges::generate(differences, [&] { return random() % 4 == 0 ? kTaken : least + (random() % spread); });
    const size_t wanted = random() % (trial % 2 == 0 ? 10 : 300);
    const uint32_t draw = random();
    const auto pick = [&](const SignatureKernels& kernels) {
      std::vector<uint32_t> positions(wanted);
      positions.resize(kernels.pick_least(differences.data(), differences.size(), wanted, draw, positions.data()));
      return positions;
    };
    const std::vector<uint32_t> positions = pick(GetParam());
    EXPECT_EQ(positions, pick(supported_signature_kernels().back()));
    EXPECT_EQ(std::ranges::adjacent_find(positions, std::greater_equal()), positions.end());

    std::vector<uint8_t> picked;
    std::ranges::transform(positions, std::back_inserter(picked), [&](uint32_t at) { return differences[at]; });
    std::ranges::sort(picked);
    std::erase(differences, kTaken);
    std::ranges::sort(differences);
    differences.resize(std::min(differences.size(), wanted));
    EXPECT_EQ(picked, differences);
  }
}

INSTANTIATE_TEST_SUITE_P(Kernels, Signatures, ::testing::ValuesIn(supported_signature_kernels()),
                         [](const auto& tested) { return std::string(tested.param.name); });

}  // namespace
}  // namespace mosaic::storage
