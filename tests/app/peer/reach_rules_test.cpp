#include "app/peer/reach_rules.h"

#include <gtest/gtest.h>

namespace mosaic::app {
namespace {

using Round = ReachJudge::Round;
using Verdict = ReachJudge::Verdict;

constexpr Round kMissed{.missed = 3};

// A peer that has been reached, after these rounds have come over and over.
Verdict after(const std::vector<Round>& rounds, size_t count, Duration gap = 4s, bool is_in_network = true) {
  ReachJudge judge;
  Time now(1h);
  judge.add({.reached = 1}, now, is_in_network);
  for (size_t i = 0; i < count; ++i) {
    judge.add(rounds[i % rounds.size()], now += gap, is_in_network);
  }
  return judge.verdict();
}

TEST(ReachJudge, TakesBothTimeAndManyRoundsToMakeAHolderGiveUpItsData) {
  EXPECT_EQ(after({kMissed}, 20, 1s), Verdict::reachable);
  EXPECT_EQ(after({kMissed}, 3, 1h), Verdict::reachable);
  EXPECT_EQ(after({kMissed}, 9), Verdict::unreachable);
}

TEST(ReachJudge, LearnsNothingFromAPartition) {
  EXPECT_EQ(after({Round{}}, 1000), Verdict::reachable);
  EXPECT_EQ(after({kMissed, kMissed, kMissed, Round{}}, 1000), Verdict::reachable);
}

TEST(ReachJudge, LearnsNothingFromAPortThatIsOverloadedOrDead) {
  EXPECT_EQ(after({{.missed = 3, .port_is_sound = false}}, 1000), Verdict::reachable);
}

TEST(ReachJudge, GoesByMostHelpers) {
  EXPECT_EQ(after({{.reached = 1, .missed = 1}}, 1000), Verdict::reachable);
  EXPECT_EQ(after({{.reached = 1, .missed = 3}}, 9), Verdict::unreachable);
}

TEST(ReachJudge, AdmitsNoNewcomerWithoutAKnock) {
  ReachJudge judge;
  for (const auto& [round, verdict] : {std::pair(Round{}, Verdict::none),
                                       {kMissed, Verdict::none},
                                       {kMissed, Verdict::unreachable},
                                       {Round{}, Verdict::unreachable},
                                       {Round{.reached = 1}, Verdict::reachable}}) {
    judge.add(round, Time(), false);
    EXPECT_EQ(judge.verdict(), verdict);
  }
}

std::string strangers_among(std::initializer_list<const char*> texts) {
  std::vector<Address> candidates;
  for (const char* text : texts) {
    candidates.push_back(Address::parse(text).value_or(Address()));
  }
  std::string chosen;
  for (const Address address : choose_strangers({0x01010101, 1}, candidates, 3)) {
    chosen += address.text() + " ";
  }
  return chosen;
}

TEST(Strangers, AreOnDifferentHostsAndNeighboursOnlyIfNeedBe) {
  EXPECT_EQ(strangers_among({"2.0.0.1:1", "2.0.0.1:2", "3.0.0.1:1", "4.0.0.1:1", "5.0.0.1:1"}),
            "2.0.0.1:1 3.0.0.1:1 4.0.0.1:1 ");
  EXPECT_EQ(strangers_among({"1.1.1.2:1", "2.0.0.1:1", "3.0.0.1:1"}), "2.0.0.1:1 3.0.0.1:1 ");
  EXPECT_EQ(strangers_among({"1.1.1.2:1", "1.1.1.3:1", "2.0.0.1:1"}), "2.0.0.1:1 1.1.1.2:1 ");
  EXPECT_EQ(strangers_among({"1.1.1.1:2", "1.1.1.2:1"}), "1.1.1.2:1 ");
  EXPECT_EQ(strangers_among({"1.1.1.1:1", "1.1.1.1:2", "1.1.1.1:3"}), "1.1.1.1:2 ");
}

}  // namespace
}  // namespace mosaic::app
