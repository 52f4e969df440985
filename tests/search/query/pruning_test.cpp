#include "search/query/pruning.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "index/postings/lookup_wire.h"
#include "tests/vision/made_up_descriptors.h"
#include "transport/frame.h"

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
    return descriptors_of(plan_lookups(query.codes, budget, vocabulary));
  }
  ptrdiff_t chosen_below(uint16_t position, size_t budget) const {
    return std::ranges::count_if(choose({.lookups = budget}),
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

std::map<index::Word, size_t> lookups_by_word(const std::vector<PlacedDescriptor>& chosen) {
  std::map<index::Word, size_t> lookups;
  for (const PlacedDescriptor& descriptor : chosen) {
    for (const index::Word word : descriptor.words) {
      ++lookups[word];
    }
  }
  return lookups;
}

size_t count_datagrams(const std::vector<PlacedDescriptor>& chosen) {
  size_t datagrams = 0;
  for (const auto& [word, lookups] : lookups_by_word(chosen)) {
    datagrams += (lookups + kLookupsInDatagram - 1) / kLookupsInDatagram;
  }
  return datagrams;
}

TEST_F(PruningTest, LookupsGrowWithTheVocabularyUpToALimit) {
  EXPECT_EQ(budget_for(query, {}, 1).lookups, 88);
  EXPECT_EQ(budget_for(query, {}, 40).lookups, 88);
  EXPECT_GT(budget_for(query, {}, 256).lookups, 150);
  EXPECT_EQ(budget_for(query, {}, 4096).lookups, budget_for(query, {}, 25'000'000).lookups);
}

TEST_F(PruningTest, DatagramsDoNotGrowWithTheVocabulary) {
  EXPECT_FALSE(budget_for(query, {}, 100).datagrams);
  EXPECT_EQ(budget_for(query, {}, 1000).datagrams, 128);
  EXPECT_EQ(budget_for(query, {}, 30'000).datagrams, 128);
  EXPECT_FALSE(budget_for(query, {.exhaustive = true}, 40'000).datagrams);
}

TEST_F(PruningTest, OnlyALargeVocabularyPaysForDeepScansAndWideReading) {
  const LookupBudget small = budget_for(query, {}, 40);
  EXPECT_EQ(small.effort_at(0, 88), 12);
  EXPECT_EQ(small.effort_at(87, 88), 6);
  EXPECT_FALSE(small.reads_widely);
  const LookupBudget large = budget_for(query, {}, 30'000);
  EXPECT_EQ(large.effort_at(109, 110), 16);
  EXPECT_TRUE(large.reads_widely);
  EXPECT_GE(budget_for(query, {.exhaustive = true}, 30'000).effort_at(299, 300), large.effort_at(0, 110));
}

TEST_F(PruningTest, PrefersDescriptorsWhoseWordsAreRoomy) {
  query.codes.resize(60);
  std::vector<vision::Code> centres = query.codes;
  for (vision::Code& centre : std::span(centres).subspan(30)) {
    std::ranges::for_each(centre, [](uint8_t& levels) { levels ^= 0x21U; });
  }
  split(index::kFirstWord, centres);
  const auto cramped = [&](bool prefers_room) {
    const std::vector<PlacedDescriptor> chosen = choose({.lookups = 30, .prefers_room = prefers_room});
    return std::ranges::count_if(chosen, [](const PlacedDescriptor& one) { return one.position < 30; });
  };
  EXPECT_LT(cramped(true), cramped(false) * 2 / 3);
}

TEST_F(PruningTest, APartThatHasDrawnCentresToItselfIsStillAsked) {
  std::vector<vision::Code> centres = vision::codes_of(vision::made_up_descriptors(8, random));
  centres.insert(centres.end(), query.codes.begin(), query.codes.begin() + 30);
  const Plan plan = split(index::kFirstWord, centres);
  for (size_t i = 0; i < 8; ++i) {
    grow(plan.successor(i), 3);
  }
  for (const size_t words : {40, 30'000}) {
    const auto is_of_part = [](const PlacedDescriptor& one) { return one.position < 30; };
    EXPECT_GE(std::ranges::count_if(choose(budget_for(query, {}, words)), is_of_part), 6) << words;
  }
}

TEST_F(PruningTest, ALimitOnDatagramsIsSpentAndSharedAmongDescriptors) {
  grow(index::kFirstWord, 3);
  const std::vector<PlacedDescriptor> chosen = choose({.lookups = 256, .datagrams = 64});
  EXPECT_EQ(count_datagrams(chosen), 64);
  EXPECT_GT(count_lookups(chosen), 2 * 64);
}

TEST_F(PruningTest, SpareLookupsAddNoDescriptorAndSaveTeams) {
  grow(index::kFirstWord, 3);
  const auto team_of = [](index::Word word) { return (static_cast<uint64_t>(word) >> 32) % 320; };
  const auto descriptors_and_teams = [&](size_t spares) {
    LookupPlan plan = plan_lookups(query.codes, {.lookups = 256, .datagrams = 100, .spares = spares}, vocabulary);
    pack_by_team(plan, team_of);
    std::pair<std::set<uint16_t>, std::set<uint64_t>> asked;
    for (const PlannedLookup& lookup : plan) {
      asked.first.insert(lookup.position);
      asked.second.insert(team_of(lookup.word));
    }
    return asked;
  };
  const auto [descriptors_without, teams_without] = descriptors_and_teams(0);
  const auto [descriptors_with, teams_with] = descriptors_and_teams(400);
  EXPECT_EQ(descriptors_with, descriptors_without);
  EXPECT_LT(teams_with.size(), teams_without.size() * 9 / 10);
}

TEST_F(PruningTest, AQueryThatFallsInFewWordsStillSpendsItsBudget) {
  grow(index::kFirstWord, 1);
  EXPECT_EQ(count_lookups(choose({.lookups = 256, .datagrams = 64})), 256);
  EXPECT_EQ(count_datagrams(choose({.lookups = 256, .datagrams = 20})), 20);
}

TEST_F(PruningTest, AFewPromisingDescriptorsDoNotTakeTheWholeBudget) {
  grow(index::kFirstWord, 4);
  for (size_t i = 40; i < query.codes.size(); ++i) {
    std::fill_n(query.codes[i].begin(), 48, 0);
  }
  LookupBudget budget = budget_for(query, {}, 1);
  EXPECT_GE(choose(budget).size(), 60);
  budget.least_descriptors = 0;
  EXPECT_LT(choose(budget).size(), 60);
}

TEST_F(PruningTest, ASmallQueryAsksNoMoreThanAnExhaustiveSearch) {
  grow(index::kFirstWord, 4);
  for (const size_t size : {100, 5}) {
    query.codes.resize(size);
    EXPECT_LE(count_lookups(choose(budget_for(query, {}, 250'000))),
              count_lookups(choose(budget_for(query, {.exhaustive = true}, 250'000))));
  }
}

TEST_F(PruningTest, MaxWordsHoldsInAVocabularyOfAnySize) {
  grow(index::kFirstWord, 4);
  for (const size_t words : {1, 250'000}) {
    EXPECT_EQ(choose(budget_for(query, {.max_words = 80}, words)).size(), 80);
  }
}

TEST_F(PruningTest, ADatagramHoldsItsLookupsAndTheirAnswers) {
  constexpr size_t kMostFraming = 11;
  std::string answer;
  storage::Nearest four{};
  four.hit_count = 4;
  index::append_answer(answer, four, {}, {});
  EXPECT_LE(kLookupsInDatagram * (kMostFraming + index::LookupQuestion({}).bytes().size()), transport::kFragmentBytes);
  EXPECT_LE(kLookupsInDatagram * (kMostFraming + answer.size()), transport::kFragmentBytes);
}

TEST_F(PruningTest, OneKindOfDetailDoesNotUseUpTheBudget) {
  const vision::Descriptors texture(150, descriptors[choose({.lookups = 1})[0].position]);
  std::ranges::copy(vision::codes_of(vision::edited(texture, 15, 0, random)), query.codes.begin());
  // They are too far apart to be repeats, so a budget for all takes them all.
  ASSERT_EQ(chosen_below(150, 300), 150);
  EXPECT_GE(chosen_below(150, 80), 1);
  EXPECT_LE(chosen_below(150, 80), 16);
}

TEST_F(PruningTest, SpendsTheBudgetOrTakesAll) {
  grow(index::kFirstWord, 3);
  EXPECT_EQ(choose({.lookups = 1, .descriptors = 1}).size(), 1);
  EXPECT_EQ(choose({.lookups = 250, .descriptors = 80}).size(), 80);
  EXPECT_EQ(count_lookups(choose({.lookups = 110})), 110);
  EXPECT_EQ(count_lookups(choose({.lookups = 400})), 400);
  EXPECT_EQ(choose({.lookups = 100'000}).size(), 300);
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
  const std::vector<PlacedDescriptor> chosen = choose({.lookups = kCertainDescriptors + 20});
  ASSERT_GE(chosen.size(), kCertainDescriptors + 18);
  const auto is_near_borders = [](const PlacedDescriptor& one) { return one.position < 30; };
  EXPECT_LT(std::ranges::count_if(std::span(chosen).subspan(kCertainDescriptors), is_near_borders), 2);
}

TEST_F(PruningTest, FurtherWordsFindOriginalsBeyondBorders) {
  grow(index::kFirstWord, 4);
  std::vector<std::vector<vision::Code>> edits(20);
  std::ranges::generate(edits, [&] { return vision::codes_of(vision::edited(descriptors, 10, 0, random)); });
  const auto found = [&](LookupBudget budget) {
    size_t count = 0;
    for (const PlacedDescriptor& one : choose(budget)) {
      count += std::ranges::count_if(edits, [&](const auto& originals) { return asks(one, originals[one.position]); });
    }
    return count;
  };
  EXPECT_GT(found({.lookups = 450, .exhaustive = true}), found({.lookups = 300, .exhaustive = true}) * 11 / 10);
  EXPECT_GT(found({.lookups = 450}), found({.lookups = 300, .least_descriptors = 300}) * 6 / 5);
}

TEST_F(PruningTest, UneditedDescriptorsAreAskedInTheirOwnWords) {
  grow(index::kFirstWord, 4);
  const auto asks_own = [&](const PlacedDescriptor& one) { return asks(one, query.codes[one.position]); };
  EXPECT_EQ(std::ranges::count_if(choose({.lookups = 300, .exhaustive = true}), asks_own), 300);
  for (const std::vector<vision::Code> all = query.codes; const size_t first : {0, 50, 100, 150, 200, 250}) {
    query.codes.assign(all.begin() + first, all.begin() + first + kCertainDescriptors);
    EXPECT_EQ(std::ranges::count_if(choose({.lookups = kCertainDescriptors}), asks_own), kCertainDescriptors);
  }
}

TEST_F(PruningTest, WordsThatHaveMergedAreAskedOnce) {
  const Plan plan = split(index::kFirstWord, vision::codes_of(vision::made_up_descriptors(8, random)));
  for (size_t i = 0; i < plan.fanout(); ++i) {
    vocabulary.add(Plan::merge(plan.successor(i), plan.pool(), Cause::shrunk));
  }
  EXPECT_EQ(count_lookups(choose({.lookups = 1000})), 300);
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
  EXPECT_EQ(choose({.lookups = 30}).size(), kCertainDescriptors);
  EXPECT_EQ(choose({.lookups = 60, .exhaustive = true}).size(), 60);
}

TEST_F(PruningTest, StopWordsMakeUpTheBreadth) {
  vocabulary.add(Plan::stripe(index::kFirstWord, 8, Cause::length, 0));
  EXPECT_EQ(choose(budget_for(query, {}, 8)).size(), 60);
  EXPECT_EQ(choose(budget_for(query, {.max_words = 100}, 8)).size(), 100);
  EXPECT_EQ(choose(budget_for(query, {.max_words = 5}, 8)).size(), 5);
}

TEST_F(PruningTest, AWordWhoseStripesHaveSplitIsNoStopWord) {
  const Plan plan = split_by_query(60);
  for (size_t i = 0; i < 40; ++i) {
    const Plan stripes = Plan::stripe(plan.successor(i), 2, Cause::length, 0);
    vocabulary.add(stripes);
    if (i < 30) {
      const Plan below = split(stripes.successor(0), {query.codes[i], query.codes[59]});
      // Its own code is still the common one.
      if (i < 10) {
        vocabulary.add(Plan::stripe(below.successor(0), 2, Cause::length, 0));
      }
    }
  }
  const std::vector<PlacedDescriptor> chosen = choose({.lookups = 60, .least_descriptors = 30});
  EXPECT_EQ(chosen.size(), 40);
  for (const PlacedDescriptor& one : chosen) {
    EXPECT_TRUE((one.position >= 10 && one.position < 30) || one.position >= 40) << one.position;
  }
}

TEST_F(PruningTest, ARepeatedTextureDoesNotUseUpTheBudget) {
  std::fill_n(query.codes.begin(), 200, query.codes[choose({.lookups = 1})[0].position]);
  EXPECT_LE(chosen_below(200, 80), kCertainDescriptors);
  EXPECT_EQ(choose({.lookups = 80}).size(), 80);
}

TEST_F(PruningTest, NorDoesOneThatRepeatsOnlyRoughly) {
  std::fill_n(query.codes.begin(), 16, query.codes[choose({.lookups = 1})[0].position]);
  // Any two differ by two levels in 16 places, which is a distance of 64.
  for (size_t i = 0; i < 16; ++i) {
    for (size_t byte = 4 * i; byte < 4 * (i + 1); ++byte) {
      query.codes[i][byte] ^= 0x22;
    }
  }
  EXPECT_LE(chosen_below(16, query.codes.size()), kCertainDescriptors);
}

}  // namespace
}  // namespace mosaic::search
