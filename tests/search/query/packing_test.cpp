#include "search/query/packing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace mosaic::search {
namespace {

using Role = PlannedLookup::Role;

// Words 10 to 19 are at team 1, and so on.
uint64_t team_by_tens(index::Word word) { return static_cast<uint64_t>(word) / 10; }

std::vector<uint64_t> words_after_packing(LookupPlan plan) {
  pack_by_team(plan, team_by_tens);
  std::vector<uint64_t> words;
  for (const PlannedLookup& lookup : plan) {
    words.push_back(static_cast<uint64_t>(lookup.word));
  }
  return words;
}

TEST(Packing, SpareLookupsAtAnAskedTeamReplaceADatagram) {
  const LookupPlan plan = {{index::Word{10}, 0.9F, 0, Role::wanted},
                           {index::Word{20}, 0.4F, 1, Role::wanted},
                           {index::Word{11}, 0.3F, 1, Role::spare},
                           {index::Word{12}, 0.2F, 0, Role::spare}};
  EXPECT_EQ(words_after_packing(plan), (std::vector<uint64_t>{10, 11, 12}));
}

TEST(Packing, ADatagramStaysIfItIsCertainOrWorthMoreOrHasADescriptorsLastLookup) {
  const auto with = [](PlannedLookup second) {
    return LookupPlan{second,
                      {index::Word{10}, 0.9F, 0, Role::wanted},
                      {index::Word{11}, 0.3F, 1, Role::spare},
                      {index::Word{12}, 0.2F, 0, Role::spare}};
  };
  const std::vector<uint64_t> all = {20, 10, 11, 12};
  EXPECT_EQ(words_after_packing(with({index::Word{20}, 0.4F, 1, Role::certain})), all);
  EXPECT_EQ(words_after_packing(with({index::Word{20}, 0.6F, 1, Role::wanted})), all);
  EXPECT_EQ(words_after_packing(with({index::Word{20}, 0.4F, 2, Role::wanted})), all);
}

TEST(Packing, ALookupBeyondATeamsFullDatagramCompetesAlone) {
  LookupPlan plan(kLookupsInDatagram, {index::Word{10}, 1, 0, Role::wanted});
  plan.push_back({index::Word{11}, 0.5F, 0, Role::spare});
  EXPECT_EQ(words_after_packing(plan), std::vector<uint64_t>(kLookupsInDatagram, 10));
}

TEST(Packing, WhateverTheTeamsTheSameDescriptorsAreAskedWithAsMuchPromise) {
  std::mt19937 random(1);
  LookupPlan whole;
  float promised = 0;
  for (size_t i = 0; i < 800; ++i) {
    const Role role = i < 16 ? Role::certain : (i < 256 ? Role::wanted : Role::spare);
    whole.push_back(
        {index::Word{random() % 1000}, 1 / static_cast<float>(i + 30), static_cast<uint16_t>(i % 200), role});
    promised += role == Role::spare ? 0 : whole.back().worth;
  }
  for (const uint64_t teams : {1, 7, 150, 600, 1000}) {
    LookupPlan plan = whole;
    pack_by_team(plan, [teams](index::Word word) { return static_cast<uint64_t>(word) % teams; });
    std::set<uint16_t> descriptors;
    float worth = 0;
    for (const PlannedLookup& lookup : plan) {
      descriptors.insert(lookup.position);
      worth += lookup.worth;
    }
    EXPECT_EQ(descriptors.size(), 200) << teams;
    EXPECT_GE(worth, promised * 0.9999F) << teams;
    EXPECT_EQ(std::ranges::count(plan, Role::certain, &PlannedLookup::role), 16) << teams;
    EXPECT_LT(plan.size(), 600) << teams;
  }
}

}  // namespace
}  // namespace mosaic::search
