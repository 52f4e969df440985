#include "search/query/votes.h"

#include <gtest/gtest.h>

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
                           findings(1, {hit(4, 0, 380), hit(2, 1, 390), hit(5, 0, 400)})};
  const std::vector<Candidate> candidates = count_votes(all, {}, 0.2F);
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates[0].image, dht::Key{1});
  EXPECT_FLOAT_EQ(candidates[0].votes, 0.75F * 0.75F);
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
