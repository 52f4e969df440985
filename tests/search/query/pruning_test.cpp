#include "search/query/pruning.h"

#include <gtest/gtest.h>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::search {
namespace {

class PruningTest : public testing::Test {
 protected:
  std::mt19937 random{1};
  Body query{.codes = vision::codes_of(vision::made_up_descriptors(300, random))};
  std::vector<index::Quantized> words{300};

  std::vector<PlacedDescriptor> choose(size_t budget) const {
    return choose_descriptors(query.codes, budget,
                              [this](const vision::Code& code) { return words.at(&code - query.codes.data()); });
  }
  ptrdiff_t chosen_below(uint16_t position, size_t budget) const {
    return std::ranges::count_if(choose(budget), [&](const PlacedDescriptor& one) { return one.position < position; });
  }
};

TEST_F(PruningTest, TheBudgetGrowsWithTheVocabulary) {
  EXPECT_EQ(default_word_budget(query, 1), default_word_budget(query, 4096));
  EXPECT_EQ(default_word_budget(query, 250'000), default_word_budget(query, 1) + 80);
}

TEST_F(PruningTest, SpendsTheBudgetOrTakesAll) {
  EXPECT_EQ(choose(1).size(), 1);
  EXPECT_EQ(choose(80).size(), 80);
  EXPECT_EQ(choose(1000).size(), 300);
}

TEST_F(PruningTest, LeavesOutDescriptorsWithBlankPatches) {
  for (size_t i = 0; i < 150; ++i) {
    std::fill_n(query.codes[i].begin(), 32, 0);
  }
  EXPECT_EQ(chosen_below(150, 80), 0);
}

TEST_F(PruningTest, PrefersDescriptorsFarFromBorders) {
  for (size_t i = 0; i < 150; ++i) {
    words[i].margin = 0;
  }
  EXPECT_LT(chosen_below(150, 80), 30);
}

TEST_F(PruningTest, AsksStopWordsOnlyWhenLittleElseIsLeft) {
  for (size_t i = 0; i < 250; ++i) {
    words[i].striped = true;
  }
  EXPECT_EQ(chosen_below(250, 80), 0);
  std::ranges::fill(words, index::Quantized{.striped = true});
  EXPECT_EQ(choose(80).size(), 16);
}

TEST_F(PruningTest, ARepeatedTextureDoesNotUseUpTheBudget) {
  std::fill_n(query.codes.begin(), 200, query.codes[choose(1)[0].position]);
  EXPECT_LE(chosen_below(200, 80), 16);
  EXPECT_EQ(choose(80).size(), 80);
}

}  // namespace
}  // namespace mosaic::search
