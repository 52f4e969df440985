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

  ptrdiff_t chosen_below(uint16_t position, size_t budget) const {
    return std::ranges::count_if(choose_descriptors(query, words, budget), [&](uint16_t i) { return i < position; });
  }
};

TEST_F(PruningTest, SpendsTheBudgetOrTakesAll) {
  EXPECT_EQ(choose_descriptors(query, words, 1).size(), 1);
  EXPECT_EQ(choose_descriptors(query, words, 80).size(), 80);
  EXPECT_EQ(choose_descriptors(query, words, 1000).size(), 300);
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
  EXPECT_EQ(choose_descriptors(query, words, 80).size(), 16);
}

TEST_F(PruningTest, ARepeatedTextureDoesNotUseUpTheBudget) {
  std::fill_n(query.codes.begin(), 200, query.codes[choose_descriptors(query, words, 1)[0]]);
  EXPECT_LE(chosen_below(200, 80), 16);
  EXPECT_EQ(choose_descriptors(query, words, 80).size(), 80);
}

}  // namespace
}  // namespace mosaic::search
