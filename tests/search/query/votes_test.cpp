#include "search/query/votes.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace mosaic::search {
namespace {

storage::Hit hit(uint64_t image, uint16_t ordinal, uint16_t distance) {
  return {.image = dht::Key{image}, .ordinal = ordinal, .distance = distance};
}

Findings findings(uint16_t descriptor, const std::vector<storage::Hit>& hits) {
  Findings found{.descriptor = descriptor, .wanted_hits = 3};
  found.add(hits, 600);
  return found;
}

TEST(Votes, AHitCountsByHowFarItStandsOutFromTheLast) {
  const std::vector all = {findings(0, {hit(1, 0, 100), hit(2, 0, 390), hit(3, 0, 400)}),
                           findings(1, {hit(4, 0, 380), hit(6, 1, 390), hit(5, 0, 400)})};
  const std::vector<Candidate> candidates = count_votes(all, {}, 0.2F);
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates[0].image, dht::Key{1});
  EXPECT_FLOAT_EQ(candidates[0].votes, 0.75F * 0.75F);
}

TEST(Votes, TwoFaintHitsCountWhereFewOtherImagesRecur) {
  std::vector<Findings> all;
  const auto add_recurring = [&all](uint64_t image) {
    for (const uint16_t ordinal : {0, 1}) {
      const auto descriptor = static_cast<uint16_t>(all.size());
      all.push_back(findings(descriptor,
                             {hit(image, ordinal, 390), hit(100 + descriptor, 0, 395), hit(200 + descriptor, 0, 400)}));
    }
  };
  add_recurring(1);
  const std::vector<Candidate> candidates = count_votes(all, {}, 0.2F);
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates[0].image, dht::Key{1});
  std::ranges::for_each(std::array{2, 3, 4, 5}, add_recurring);
  EXPECT_TRUE(count_votes(all, {}, 0.2F).empty());
}

TEST(Votes, AStoredDescriptorVotesOnce) {
  const std::vector all = {findings(0, {hit(1, 7, 200)}), findings(1, {hit(1, 7, 0)}), findings(2, {hit(1, 7, 100)})};
  EXPECT_FLOAT_EQ(count_votes(all, {}, 0).at(0).votes, 1);
}

TEST(Votes, CopiesThatFillEveryAnswerStillGetVotesAtADiscount) {
  const std::vector all = {findings(0, {hit(1, 0, 0), hit(2, 0, 0), hit(3, 0, 0)}),
                           findings(1, {hit(4, 0, 0), hit(5, 0, 400), hit(6, 0, 400)})};
  const std::vector<Candidate> candidates = count_votes(all, {}, 0.2F);
  ASSERT_EQ(candidates.size(), 4);
  EXPECT_EQ(candidates[0].image, dht::Key{4});
  EXPECT_LT(candidates[1].votes, candidates[0].votes);
  EXPECT_EQ(candidates[1].distinct_votes, 0);
}

TEST(Votes, TwoWordsAnswersMergeIntoOneHitForEachImage) {
  Findings found = findings(0, {hit(1, 0, 100), hit(2, 0, 300), hit(3, 0, 400)});
  found.add(std::vector{hit(2, 5, 50), hit(4, 0, 350)}, 700);
  EXPECT_TRUE(std::ranges::equal(found.hits, std::vector{hit(2, 5, 50), hit(1, 0, 100), hit(4, 0, 350)}));
}

}  // namespace
}  // namespace mosaic::search
