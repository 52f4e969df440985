#include <gtest/gtest.h>

#include "search/query/shortlist.h"

namespace mosaic::search {
namespace {

size_t count_read(bool reads_widely, std::initializer_list<float> votes) {
  std::vector<Candidate> candidates;
  for (const float some : votes) {
    candidates.push_back({.image = dht::Key{candidates.size() + 1}, .distinct_votes = some, .votes = some});
  }
  return Shortlist(10, false, reads_widely).worth_reading(candidates, {}).size();
}

TEST(WeakCandidates, ASearchThatReadsWidelyTriesMore) {
  const auto votes = {0.3F, 0.29F, 0.22F, 0.21F, 0.2F, 0.2F, 0.2F};
  EXPECT_EQ(count_read(false, votes), 2);
  EXPECT_EQ(count_read(true, votes), 4);
}

TEST(WeakCandidates, ButNoneThatIsFaint) { EXPECT_EQ(count_read(true, {0.2F, 0.1F, 0.1F, 0.1F}), 1); }

TEST(WeakCandidates, AndNoMoreBesideASureOne) {
  const auto votes = {0.9F, 0.29F, 0.28F, 0.27F, 0.2F, 0.2F, 0.2F};
  EXPECT_EQ(count_read(false, votes), 3);
  EXPECT_EQ(count_read(true, votes), 3);
}

}  // namespace
}  // namespace mosaic::search
