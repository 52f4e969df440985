#include "vision/likeness.h"

#include <gtest/gtest.h>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::vision {
namespace {

// The definition, pair by pair. It holds for images in which no two codes are equal.
std::vector<CodeMatch> plain_matches(const std::vector<Code>& query, const std::vector<Code>& stored) {
  std::vector<CodeMatch> matches;
  for (size_t q = 0; q < query.size(); ++q) {
    for (size_t s = 0; s < stored.size(); ++s) {
      uint32_t rival = 500;
      for (size_t other = 0; other < query.size(); ++other) {
        rival = other == q ? rival : std::min(rival, distance(query[other], stored[s]));
      }
      for (size_t other = 0; other < stored.size(); ++other) {
        rival = other == s ? rival : std::min(rival, distance(query[q], stored[other]));
      }
      if (const uint32_t gap = distance(query[q], stored[s]); gap < rival) {
        const float clearance = 1 - (static_cast<float>(gap) / static_cast<float>(rival));
        matches.push_back({.query = static_cast<uint16_t>(q), .weight = clearance * clearance});
      }
    }
  }
  return matches;
}

TEST(Likeness, MatchesTheDefinition) {
  std::mt19937 random(1);
  const Descriptors base = made_up_descriptors(40, random);
  const std::vector<Code> query = codes_of(joined(base, edited(base, 9, 70, random)));
  std::vector<Code> stored = codes_of(joined(edited(base, 6, 30, random), edited(base, 12, 70, random)));
  stored.resize(71);

  const std::vector<CodeMatch> expected = plain_matches(query, stored);
  const std::vector<CodeMatch> matches = match_codes(query, stored);
  ASSERT_GT(expected.size(), 20);
  ASSERT_EQ(matches.size(), expected.size());
  for (size_t i = 0; i < matches.size(); ++i) {
    EXPECT_EQ(matches[i].query, expected[i].query);
    EXPECT_FLOAT_EQ(matches[i].weight, expected[i].weight);
  }
}

TEST(Likeness, ARepeatedCodeCountsOnce) {
  std::mt19937 random(2);
  const std::vector<Code> texture(50, codes_of(made_up_descriptors(1, random))[0]);
  const std::vector<CodeMatch> matches = match_codes(texture, texture);
  ASSERT_EQ(matches.size(), 1);
  EXPECT_EQ(matches[0].weight, 1);
}

TEST(Likeness, UnrelatedOrEmptyImagesHaveNoMatches) {
  std::mt19937 random(3);
  const std::vector<Code> codes = codes_of(made_up_descriptors(kMaxDescriptors, random));
  EXPECT_TRUE(match_codes(codes, codes_of(made_up_descriptors(kMaxDescriptors, random))).empty());
  EXPECT_TRUE(match_codes(codes, {}).empty());
  EXPECT_TRUE(match_codes({}, codes).empty());
}

}  // namespace
}  // namespace mosaic::vision
