#include "index/upkeep/word_policy.h"

#include <gtest/gtest.h>

#include "index/upkeep/even_centres.h"
#include "runtime/simulated/seeded_random.h"
#include "tests/index/clusters.h"

namespace mosaic::index {
namespace {

class WordPolicyTest : public testing::Test {
 protected:
  static std::vector<Member> members_with(const std::vector<WordLoad>& loads) {
    std::vector<Member> members;
    members.reserve(loads.size());
    for (const WordLoad load : loads) {
      members.push_back({Word{members.size()}, load});
    }
    return members;
  }

  size_t merging(const std::vector<WordLoad>& loads, std::optional<WordLoad> pool = {}, Cause cause = Cause::length) {
    return members_to_merge(Plan::stripe(kFirstWord, 8, cause, 1000), members_with(loads), pool, limits).size();
  }

  simulated::SeededRandom random{1};
  Limits limits{.most = {1000, 1000}, .lasting_postings = 1000};
};

TEST_F(WordPolicyTest, LimitsAreAThirdOfTheMeanPeerAboveAFloor) {
  EXPECT_DOUBLE_EQ(Limits::from({}, {}, 8, {}).most.postings, 4000);
  EXPECT_DOUBLE_EQ(Limits::from({3e6, 3000}, {3e6, 3000}, 8, {}).most.postings, 1e6);
  EXPECT_DOUBLE_EQ(Limits::from({3e6, 3000}, {3e6, 3000}, 8, {}).most.lookups_per_second, 1000);
  EXPECT_DOUBLE_EQ(Limits::from({3e6, 3000}, {}, 8, {.split_at = 50}).most.postings, 50);
  EXPECT_EQ(Limits::from({3e6, 3000}, {}, 8, {.adapt = false}).share({0, 1e9}), 0);
}

TEST_F(WordPolicyTest, AmongTeamsAWordMayFillATeamAndSplitsIntoFewParts) {
  const Limits among_teams = Limits::from({3e6, 3000}, {3e6, 3000}, 600, {});
  EXPECT_DOUBLE_EQ(among_teams.most.postings, 3.75e6);
  EXPECT_DOUBLE_EQ(among_teams.most.lookups_per_second, 1000);
  EXPECT_EQ(fanout_for(3'750'000, among_teams), 4);
  EXPECT_EQ(fanout_for(22'600'000, among_teams), 10);
  EXPECT_DOUBLE_EQ(Limits::from({1e8, 0}, {1e8, 0}, 600, {}).most.postings, 1e7);
}

TEST_F(WordPolicyTest, AmongTeamsASplitForTrafficLastsAsLongAsTheTraffic) {
  limits = Limits::from({8000, 80}, {8000, 80}, 600, {});
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {450, 4}), {}, Cause::traffic), 0);
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {450, 1}), {}, Cause::traffic), 8);
}

TEST_F(WordPolicyTest, WordsStayShortOnVeryFullPeers) {
  EXPECT_DOUBLE_EQ(Limits::from({1e8, 0}, {1e8, 0}, 8, {}).most.postings, 4e6);
  EXPECT_DOUBLE_EQ(Limits::from({1e8, 0}, {1e8, 0}, 8, {.split_at = 9'000'000}).most.postings, 9e6);
}

TEST_F(WordPolicyTest, ARateThatIsTrivialForEightPeersCountsAtFullSize) {
  const WordLoad peer{.lookups_per_second = 12};
  EXPECT_LT(Limits::from(peer, peer, 8, {}).share(peer), 1);
  EXPECT_DOUBLE_EQ(Limits::from(peer, peer, 60'000, {}).share(peer), 3);
}

TEST_F(WordPolicyTest, AStaleMeanDoesNotMakeEveryWordHot) {
  const WordLoad peer{.lookups_per_second = 16'000};
  EXPECT_LT(Limits::from({}, peer, 8, {}).share({.lookups_per_second = 2000}), 1);
}

TEST_F(WordPolicyTest, ATeamSplitsOnlyItsHottestWordsAndOnlyUntilItCopes) {
  const std::vector<Member> words = members_with({{0, 6}, {0, 14}, {0, 2}, {0, 8}});
  EXPECT_EQ(words_to_relieve(words, 30, 1.6, 9s, 0), std::vector<Word>{});
  EXPECT_EQ(words_to_relieve(words, 30, 3, 9s, 0), std::vector{Word{1}});
  EXPECT_EQ(words_to_relieve(words, 30, 5, 9s, 0), (std::vector{Word{1}, Word{3}}));
}

TEST_F(WordPolicyTest, TheBusierATeamIsTheSoonerItSplitsAWord) {
  const auto splits = [&](double share, Duration hot_for, uint64_t length = 0) {
    return !words_to_relieve(members_with({{0, 30}}), 30, share, hot_for, length).empty();
  };
  EXPECT_FALSE(splits(3, 3s));
  EXPECT_TRUE(splits(15, 1s));
  EXPECT_FALSE(splits(3, 20s, 1'000'000));
  EXPECT_TRUE(splits(15, 5s, 1'000'000));
  EXPECT_TRUE(splits(2.5, 4s));
  EXPECT_FALSE(splits(1.75, 10s));
  EXPECT_TRUE(splits(1.75, 20s));
  EXPECT_FALSE(splits(1.6, 1h));
}

TEST_F(WordPolicyTest, AWordThatIsEndingAlreadySparesTheOthers) {
  EXPECT_EQ(words_to_relieve(members_with({{0, 6}, {0, 2}, {0, 8}}), 30, 3, 9s, 0), std::vector<Word>{});
}

TEST_F(WordPolicyTest, OnlyABulkyListAtATeamFarAboveTheMeanOverloadsIt) {
  EXPECT_TRUE(overloads_team(9000, 18'000, 10'000));
  EXPECT_FALSE(overloads_team(9000, 16'000, 10'000));
  EXPECT_FALSE(overloads_team(9000, 40'000, 10'000));
  EXPECT_FALSE(overloads_team(900, 1800, 1000));
  EXPECT_FALSE(overloads_team(9000, 18'000, 0));
}

TEST_F(WordPolicyTest, ALargeNetworkIsSlowToMerge) {
  EXPECT_EQ(merge_patience(8, {.merge_patience = 100ms}), 100ms);
  EXPECT_EQ(merge_patience(600, {}), 30s);
  EXPECT_EQ(merge_patience(60'000, {}), 30min);
}

TEST_F(WordPolicyTest, IdenticalCodesAreStripedAndOthersSplit) {
  std::vector<vision::Code> codes(950, random_code(random));
  EXPECT_EQ(plan_for_length(kFirstWord, 5000, 8, codes, 1).rule(), Rule::stripe);
  std::ranges::copy(random_codes(50, random), std::back_inserter(codes));
  EXPECT_EQ(plan_for_length(kFirstWord, 5000, 8, codes, 1).rule(), Rule::stripe);
  std::ranges::copy(random_codes(1000, random), std::back_inserter(codes));
  EXPECT_EQ(plan_for_length(kFirstWord, 5000, 8, codes, 1).rule(), Rule::split);
}

TEST_F(WordPolicyTest, AListFarOverTheLimitSplitsMoreWays) {
  EXPECT_EQ(fanout_for(1000, limits), 8);
  EXPECT_EQ(fanout_for(12'000, limits), 30);
  EXPECT_EQ(fanout_for(25'600, limits), Plan::kMaxFanout);
}

TEST_F(WordPolicyTest, TheFirstSplitSuitsTheNumberOfPeers) {
  const auto first_fanout = [](size_t peers) {
    return fanout_for(4100, Limits::from({4 * 4101.0 / static_cast<double>(peers), 0}, {4100, 0}, peers, {}));
  };
  EXPECT_EQ(first_fanout(4), 8);
  EXPECT_EQ(first_fanout(16), 29);
  EXPECT_EQ(first_fanout(64), 14);
}

TEST_F(WordPolicyTest, TrafficForOneCodeSplitsNothing) {
  std::vector<vision::Code> lookups(700, random_code(random));
  std::ranges::copy(random_codes(300, random), std::back_inserter(lookups));
  EXPECT_FALSE(plan_for_traffic(kFirstWord, 5000, 2, lookups, 1));
  EXPECT_TRUE(plan_for_traffic(kFirstWord, 5000, 2, cluster(lookups[0], 1000, random), 1));
}

TEST_F(WordPolicyTest, AVeryHotWordSplitsWidelyEnoughAtOnce) {
  const std::vector<vision::Code> lookups = cluster(random_code(random), 1024, random);
  EXPECT_EQ(plan_for_traffic(kFirstWord, 5000, 2, lookups, 1).value().fanout(), 8);
  EXPECT_EQ(plan_for_traffic(kFirstWord, 5000, 10.1, lookups, 1).value().fanout(), 25);
  EXPECT_EQ(plan_for_traffic(kFirstWord, 5000, 100, lookups, 1).value().fanout(), 64);
  EXPECT_EQ(plan_for_traffic(kFirstWord, 5000, 100, std::span(lookups).first(160), 1).value().fanout(), 10);
}

TEST_F(WordPolicyTest, AFreshSplitIsNotUndoneHoweverUneven) {
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {125, 0})), 0);
  EXPECT_EQ(merging({{1, 0}, {1, 0}, {2, 0}, {800, 0}}), 0);
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {1, 125})), 0);
}

TEST_F(WordPolicyTest, APoolIsFilledHalfwayAtMost) {
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {60, 60})), 8);
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {90, 0})), 5);
  EXPECT_EQ(merging(std::vector<WordLoad>(3, {90, 0}), WordLoad{450, 0}), 0);
  EXPECT_EQ(merging(std::vector<WordLoad>(3, {90, 0}), WordLoad{400, 0}), 1);
}

TEST_F(WordPolicyTest, ALoneWordDoesNotMoveToAnEmptyPool) { EXPECT_EQ(merging({{10, 0}, {600, 0}}), 0); }

TEST_F(WordPolicyTest, ALullUndoesNoSplitForTrafficUnlessTheListsEmptyToo) {
  limits.most.postings = 1e6;
  const std::vector<WordLoad> cold(8, {125, 0});
  EXPECT_EQ(merging(cold, {}, Cause::traffic), 8);
  limits.quiet = true;
  EXPECT_EQ(merging(cold, {}, Cause::traffic), 0);
  EXPECT_EQ(merging(std::vector<WordLoad>(8, {10, 0}), {}, Cause::traffic), 8);
}

TEST_F(WordPolicyTest, AWideSplitDividesFurtherLookupsEvenly) {
  size_t busiest = 0;
  size_t busiest_by_k_means = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const std::vector<vision::Code> lookups = cluster(random_code(random), 9024, random);
    const Plan plan = plan_for_traffic(kFirstWord, 5000, 16.1, std::span(lookups).first(1024), seed).value();
    ASSERT_EQ(plan.fanout(), 40);
    const auto most_of = [&](const vision::Centres& centres) {
      return std::ranges::max(count_nearest(centres, std::span(lookups).subspan(1024)));
    };
    busiest += most_of(plan.centres());
    busiest_by_k_means += most_of(vision::Centres::train(std::span(lookups).first(1024), 40, seed));
  }
  EXPECT_LT(busiest, busiest_by_k_means * 3 / 4);
}

}  // namespace
}  // namespace mosaic::index
