#include "search/query/pruning.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::search {
namespace {

using index::Cause;
using index::Plan;

class PruningTest : public testing::Test {
 protected:
  std::mt19937 random{1};
  vision::Descriptors descriptors = vision::made_up_descriptors(300, random);
  Body query{.codes = vision::codes_of(descriptors)};
  index::Vocabulary vocabulary;

  std::vector<PlacedDescriptor> choose(LookupBudget budget) const {
    return choose_descriptors(query.codes, promises_of(query.codes), budget, vocabulary);
  }
  std::vector<PlacedDescriptor> more_than(std::vector<PlacedDescriptor> chosen, size_t lookups) const {
    return choose_more(query.codes, promises_of(query.codes), std::move(chosen), lookups, vocabulary);
  }
  ptrdiff_t chosen_below(uint16_t position, size_t budget) const {
    return std::ranges::count_if(choose({budget}),
                                 [&](const PlacedDescriptor& one) { return one.position < position; });
  }

  Plan split(index::Word word, std::vector<vision::Code> centres) {
    Plan plan = Plan::split(word, vision::Centres(std::move(centres)), Cause::length, 0);
    vocabulary.add(plan);
    return plan;
  }
  void grow(index::Word word, int levels) {
    const Plan plan = split(word, vision::codes_of(vision::made_up_descriptors(8, random)));
    for (size_t i = 0; levels > 1 && i < plan.fanout(); ++i) {
      grow(plan.successor(i), levels - 1);
    }
  }
  // Gives each of the query's first `count` codes a word of its own.
  Plan split_by_query(size_t count) {
    query.codes.resize(count);
    return split(index::kFirstWord, query.codes);
  }
  bool asks(const PlacedDescriptor& descriptor, const vision::Code& original) const {
    return std::ranges::count(descriptor.words, vocabulary.quantize(original).word) == 1;
  }
};

size_t count_lookups(const std::vector<PlacedDescriptor>& chosen) {
  std::set<std::pair<uint16_t, index::Word>> lookups;
  for (const PlacedDescriptor& descriptor : chosen) {
    for (const index::Word word : descriptor.words) {
      EXPECT_TRUE(lookups.emplace(descriptor.position, word).second);
    }
  }
  return lookups.size();
}

TEST_F(PruningTest, TheBudgetGrowsWithTheVocabulary) {
  const LookupBudget small = budget_for(query, {}, 4096);
  const LookupBudget large = budget_for(query, {}, 250'000);
  EXPECT_EQ(budget_for(query, {}, 1).descriptors, small.descriptors);
  EXPECT_EQ(large.descriptors, small.descriptors);
  EXPECT_GT(large.further_words * small.descriptors, small.further_words * large.descriptors);
}

TEST_F(PruningTest, TheSecondLookGrowsWithTheVocabularyUpToALimit) {
  EXPECT_EQ(second_look_budget(query, {}, 255), 0);
  EXPECT_GT(second_look_budget(query, {}, 256), 0);
  EXPECT_GT(second_look_budget(query, {}, 4096), second_look_budget(query, {}, 512));
  EXPECT_EQ(second_look_budget(query, {}, 250'000), second_look_budget(query, {}, 25'000'000));
}

TEST_F(PruningTest, OptionsThatSetTheBudgetLeaveNoSecondLook) {
  EXPECT_EQ(second_look_budget(query, {.max_words = 80}, 250'000), 0);
  EXPECT_EQ(second_look_budget(query, {.exhaustive = true}, 250'000), 0);
}

TEST_F(PruningTest, ASmallQuerysTwoLooksAskNoMoreThanAnExhaustiveSearch) {
  query.codes.resize(100);
  EXPECT_EQ(budget_for(query, {}, 250'000).lookups() + second_look_budget(query, {}, 250'000),
            budget_for(query, {.exhaustive = true}, 250'000).lookups());
  query.codes.resize(5);
  EXPECT_EQ(second_look_budget(query, {}, 250'000), 0);
}

TEST_F(PruningTest, ChoosingMoreKeepsWhatWasChosenAndAddsOnlyNewLookups) {
  grow(index::kFirstWord, 3);
  const std::vector<PlacedDescriptor> first = choose({80, 30});
  for (const size_t lookups : {0, 1, 2, 250}) {
    const std::vector<PlacedDescriptor> both = more_than(first, lookups);
    EXPECT_EQ(count_lookups(both), 110 + lookups);
    for (size_t i = 0; i < first.size(); ++i) {
      EXPECT_EQ(both.at(i).position, first[i].position);
      EXPECT_EQ(std::ranges::mismatch(first[i].words, both[i].words).in1, first[i].words.end());
    }
  }
}

TEST_F(PruningTest, ChoosingMoreEndsWhenNothingIsLeft) { EXPECT_EQ(count_lookups(more_than(choose({80}), 1000)), 300); }

TEST_F(PruningTest, OneKindOfDetailDoesNotUseUpTheBudget) {
  const vision::Descriptors texture(150, descriptors[choose({1})[0].position]);
  std::ranges::copy(vision::codes_of(vision::edited(texture, 15, 0, random)), query.codes.begin());
  // They are too far apart to be repeats, so a budget for all takes them all.
  ASSERT_EQ(chosen_below(150, 300), 150);
  EXPECT_GE(chosen_below(150, 80), 1);
  EXPECT_LE(chosen_below(150, 80), 16);
}

TEST_F(PruningTest, SpendsTheBudgetOrTakesAll) {
  grow(index::kFirstWord, 3);
  EXPECT_EQ(choose({1}).size(), 1);
  EXPECT_EQ(choose({80, 30}).size(), 80);
  EXPECT_EQ(count_lookups(choose({80, 30})), 110);
  EXPECT_EQ(choose({400}).size(), 300);
  EXPECT_EQ(count_lookups(choose({400})), 400);
}

TEST_F(PruningTest, LeavesOutDescriptorsWithBlankPatches) {
  for (size_t i = 0; i < 150; ++i) {
    std::fill_n(query.codes[i].begin(), 32, 0);
  }
  EXPECT_EQ(chosen_below(150, 80), 0);
}

TEST_F(PruningTest, PrefersDescriptorsFarFromBorders) {
  const Plan plan = split_by_query(60);
  for (size_t i = 0; i < 30; ++i) {
    std::vector<vision::Code> around(4, query.codes[i]);
    for (size_t j = 0; j < around.size(); ++j) {
      around[j][j] ^= 1U;
    }
    split(plan.successor(i), around);
  }
  EXPECT_LT(chosen_below(30, 20), 3);
}

TEST_F(PruningTest, FurtherWordsFindOriginalsBeyondBorders) {
  grow(index::kFirstWord, 4);
  const std::vector<vision::Code> originals = vision::codes_of(vision::edited(descriptors, 10, 0, random));
  const auto found = [&](LookupBudget budget) {
    return std::ranges::count_if(choose(budget), [&](const auto& one) { return asks(one, originals[one.position]); });
  };
  EXPECT_GT(found({300, 150}), found({300, 0}) * 6 / 5);
}

TEST_F(PruningTest, UneditedDescriptorsAreAskedInTheirOwnWords) {
  grow(index::kFirstWord, 4);
  const auto asks_own = [&](const PlacedDescriptor& one) { return asks(one, query.codes[one.position]); };
  EXPECT_EQ(std::ranges::count_if(choose({.descriptors = 300, .exhaustive = true}), asks_own), 300);
  for (const std::vector<vision::Code> all = query.codes; const size_t first : {0, 50, 100, 150, 200, 250}) {
    query.codes.assign(all.begin() + first, all.begin() + first + 16);
    EXPECT_EQ(std::ranges::count_if(choose({16}), asks_own), 16);
  }
}

TEST_F(PruningTest, WordsThatHaveMergedAreAskedOnce) {
  const Plan plan = split(index::kFirstWord, vision::codes_of(vision::made_up_descriptors(8, random)));
  for (size_t i = 0; i < plan.fanout(); ++i) {
    vocabulary.add(Plan::merge(plan.successor(i), plan.pool(), Cause::shrunk));
  }
  EXPECT_EQ(count_lookups(choose({80, 30})), 80);
}

TEST_F(PruningTest, AsksStopWordsOnlyWhenLittleElseIsLeft) {
  const Plan plan = split_by_query(60);
  const auto stripe = [&](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      vocabulary.add(Plan::stripe(plan.successor(i), 8, Cause::length, 0));
    }
  };
  stripe(0, 40);
  EXPECT_EQ(chosen_below(40, 30), 0);
  stripe(40, 60);
  EXPECT_EQ(choose({30}).size(), 16);
  EXPECT_EQ(choose({.descriptors = 60, .exhaustive = true}).size(), 60);
}

TEST_F(PruningTest, ARepeatedTextureDoesNotUseUpTheBudget) {
  std::fill_n(query.codes.begin(), 200, query.codes[choose({1})[0].position]);
  EXPECT_LE(chosen_below(200, 80), 16);
  EXPECT_EQ(choose({80}).size(), 80);
}

}  // namespace
}  // namespace mosaic::search
