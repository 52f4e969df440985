#include "vision/centres.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

namespace mosaic::vision {
namespace {

std::vector<Code> random_codes(size_t count, std::mt19937& random) {
  std::vector<Code> codes(count);
  for (Code& code : codes) {
    std::ranges::generate(code, std::ref(random));
  }
  return codes;
}

TEST(Centres, SearchesAgreeWithSorting) {
  std::mt19937 random(1);
  for (const size_t count : {2, 8, 13, 700}) {
    std::vector<Code> codes = random_codes(count, random);
    std::copy_n(codes.begin(), count / 2, codes.rbegin());
    const Centres centres(codes);
    for (const Code& query : random_codes(50, random)) {
      std::vector<Neighbour> expected;
      for (uint32_t i = 0; i < count; ++i) {
        expected.push_back({.index = i, .distance = distance(query, codes[i])});
      }
      std::ranges::sort(expected, {}, [](Neighbour n) { return std::pair(n.distance, n.index); });
      EXPECT_EQ(centres.nearest(query), expected[0]);
      EXPECT_EQ(centres.nearest_two(query).first, expected[0]);
      EXPECT_EQ(centres.nearest_two(query).second, expected[1]);
    }
  }
}

TEST(Centres, TrainingSeparatesClustersAndRepeatsFromItsSeed) {
  std::mt19937 random(2);
  const std::vector<Code> origins = random_codes(8, random);
  std::vector<Code> sample;
  for (size_t i = 0; i < 800; ++i) {
    sample.push_back(origins[i % 8]);
    sample.back()[random() % sizeof(Code)] ^= 0x11;
  }
  const Centres centres = Centres::train(sample, 8, 7);
  EXPECT_EQ(std::set(centres.codes().begin(), centres.codes().end()), std::set(origins.begin(), origins.end()));
  EXPECT_EQ(Centres::train(sample, 8, 7), centres);
}

TEST(Centres, RoughTrainingFindsTheMeansAndDropsRepeatedCentres) {
  std::mt19937 random(5);
  const std::vector<Code> origins = random_codes(3, random);
  std::vector<Code> sample{origins[0], origins[0]};
  for (size_t i = 1; i < 300; ++i) {
    sample.push_back(origins[i % 3]);
    sample.back()[random() % sizeof(Code)] ^= 0x11;
  }
  std::vector<const Code*> addresses(sample.size());
  std::iota(addresses.begin(), addresses.end(), sample.data());
  EXPECT_EQ(Centres::train_roughly(addresses, 4), Centres(origins));
}

TEST(Centres, IdenticalCodesGiveOneCentreWithNoBorder) {
  std::mt19937 random(3);
  const std::vector<Code> sample(100, random_codes(1, random)[0]);
  const Centres centres = Centres::train(sample, 8, 1);
  ASSERT_EQ(centres.size(), 1);
  EXPECT_EQ(centres.nearest_two(sample[0]).margin(), kMaxDistance);
}

TEST(Centres, ParsesOnlyWholeCodes) {
  std::mt19937 random(4);
  const Centres centres(random_codes(8, random));
  EXPECT_EQ(Centres::parse(centres.bytes()), centres);
  EXPECT_FALSE(Centres::parse(centres.bytes().substr(1)));
  EXPECT_FALSE(Centres::parse(""));
}

}  // namespace
}  // namespace mosaic::vision
