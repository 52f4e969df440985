#include "tools/load/seed_vocabulary.h"

#include <gtest/gtest.h>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::tools::load {
namespace {

constexpr size_t kTeams = 600;
constexpr size_t kPostingsOfTeam = 200;

class SeedVocabularyTest : public testing::Test {
 protected:
  std::mt19937 random{1};
  std::vector<vision::Code> codes = vision::codes_of(vision::made_up_descriptors(kTeams * kPostingsOfTeam, random));
  index::Vocabulary seed = train_seed_vocabulary(codes, {.peers = 4 * kTeams});
};

TEST_F(SeedVocabularyTest, HasUnderTwoWordsForEachTeamAndCrowdsFewTeams) {
  EXPECT_GT(seed.word_count(), kTeams);
  EXPECT_LT(seed.word_count(), 2 * kTeams);

  std::vector<size_t> postings(kTeams);
  for (const vision::Code& code : codes) {
    ++postings[((static_cast<uint64_t>(seed.quantize(code).word) >> 32) * kTeams) >> 32];
  }
  EXPECT_LT(std::ranges::count_if(postings, [](size_t own) { return own > kPostingsOfTeam * 5 / 3; }), kTeams / 20);
}

}  // namespace
}  // namespace mosaic::tools::load
