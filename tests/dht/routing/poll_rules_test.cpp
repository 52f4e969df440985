// Hearings and tellings meet, whoever is silent, and cost what they should.
#include <gtest/gtest.h>

#include "dht/routing_methods.h"
#include "tests/dht/routing/jury_stage.h"

namespace mosaic::dht::testing {
namespace {

constexpr size_t kMajority = (kVoters / 2) + 1;

void add(std::set<size_t>& set, const Peers& peers) { set.insert(peers.begin(), peers.end()); }

TEST(PollRules, AHearingGetsWhatWasToldAndNotWhatTheClocksShow) {
  JuryStage stage;
  EXPECT_EQ(stage.hear(), 0s);
  const Duration time = stage.now();
  ASSERT_TRUE(stage.tell(time));
  stage.world.run_for(1min);
  EXPECT_GE(stage.hear(), time);
  EXPECT_LE(stage.hear(), time + (2 * kTellingSlot));
}

TEST(PollRules, AHearingGetsTheTimeThatOnlyABareMajorityOfOneJuryHas) {
  for (size_t told = 0; told < kJuriesInPanel; ++told) {
    JuryStage stage;
    for (size_t place = 0; place < kJuriesInPanel; ++place) {
      for (const size_t juror : JuryStage::bench(place, place == told ? kVoters - kMajority : kVoters)) {
        stage.world.fabric().partition({stage.network.address(juror)}, {stage.network.address(0)});
        for (size_t other = 1; other < JuryStage::kFirstJuror; ++other) {
          stage.world.fabric().partition({stage.network.address(juror)}, {stage.network.address(other)});
        }
      }
    }
    const Duration time = stage.now();
    ASSERT_TRUE(stage.tell(time)) << told;
    stage.world.fabric().heal();
    for (const size_t juror : JuryStage::bench(told)) {
      const bool was_told = juror >= JuryStage::bench(told)[kVoters - kMajority];
      stage.world.host(juror).line().set_quality({.delay = was_told ? 2ms : 0ms});
    }
    EXPECT_GE(stage.hear(), time) << told;
  }
}

TEST(PollRules, AHearingNeedsAMajorityOfEachJuryOfSomePanel) {
  JuryStage stage;
  stage.silence(JuryStage::bench(0, kMajority));
  EXPECT_TRUE(stage.hear());
  stage.silence(JuryStage::bench(5, kMajority - 1));
  EXPECT_TRUE(stage.hear());
  stage.silence(JuryStage::bench(5, kMajority));
  EXPECT_FALSE(stage.hear());
}

TEST(PollRules, ATellingNeedsOneJuryOfEveryPanel) {
  JuryStage stage;
  stage.silence(JuryStage::bench(3, kMajority));
  stage.silence(JuryStage::bench(4, kMajority));
  stage.silence(JuryStage::bench(5, kMajority - 1));
  EXPECT_TRUE(stage.tell(stage.now()));
  stage.silence(JuryStage::bench(5, kMajority));
  EXPECT_FALSE(stage.tell(stage.now() + 1s));
}

TEST(PollRules, JurorsOfTwoEpochsMakeNoMajority) {
  JuryStage stage;
  for (const size_t bench : {0, 3}) {
    add(stage.ahead, JuryStage::bench(bench, 3));
    stage.silence({JuryStage::bench(bench).back()});
  }
  EXPECT_FALSE(stage.hear());
}

TEST(PollRules, JurorsOfAnEarlierEpochThanTheRouteAreNotCounted) {
  JuryStage stage;
  stage.network.assign({Key{}, 2}, 2, {8, 9, 10, 11});
  stage.network.assign({Key{uint64_t{1} << 62}, 2}, 2, {8, 9, 10, 11});
  stage.world.run_for(10s);
  EXPECT_FALSE(stage.hear());
  add(stage.ahead, peers_from(0, stage.network.size()));
  stage.world.run_for(1min);
  EXPECT_TRUE(stage.hear());
}

TEST(PollRules, AVoterCountsOnlyIfItSaysSo) {
  JuryStage stage;
  for (const size_t bench : {0, 1, 2}) {
    add(stage.have_accepted, JuryStage::bench(bench, kMajority));
  }
  EXPECT_FALSE(stage.tell(stage.now()));
  EXPECT_TRUE(stage.hear());
  for (const size_t bench : {0, 3}) {
    add(stage.restarted, JuryStage::bench(bench, kMajority));
  }
  EXPECT_FALSE(stage.hear());
}

TEST(PollRules, AHearingServesNoCallThatComesAfterItBegan) {
  JuryStage stage;
  stage.world.host(0).line().set_quality({.delay = 400ms});
  const std::shared_ptr<Hearing> earlier = stage.network[0].reads.hearings().open();
  const uint64_t before = stage.datagrams_of(kHearMethod);
  const std::shared_ptr<Hearing> later = stage.network[0].reads.hearings().open();
  const std::shared_ptr<Hearing> as_late = stage.network[0].reads.hearings().open();
  stage.world.run_for(10ms);
  EXPECT_EQ(stage.datagrams_of(kHearMethod) - before, 18) << "one more hearing for both";
}

TEST(PollCosts, AHearingTakes36DatagramsAndWaitsForNoneOfTwoSlowVotersInEachJury) {
  JuryStage stage;
  const uint64_t before = stage.datagrams_of(kHearMethod);
  ASSERT_TRUE(stage.hear());
  stage.world.run_for(1s);
  EXPECT_EQ(stage.datagrams_of(kHearMethod) - before, 36);
  for (const size_t bench : {0, 1, 2}) {
    stage.silence(JuryStage::bench(bench, 2));
  }
  const Time began = stage.world.now();
  ASSERT_TRUE(stage.hear());
  EXPECT_LT(stage.world.now() - began, 2ms);
}

TEST(PollCosts, AnAskerLeavesAPanelThatIsLate) {
  JuryStage stage;
  stage.silence(JuryStage::bench(0, kMajority));
  ASSERT_TRUE(stage.hear());
  stage.world.run_for(1s);
  const uint64_t late = stage.network[0].reads.hearings().late();
  ASSERT_TRUE(stage.hear());
  EXPECT_EQ(stage.network[0].reads.hearings().late(), late);
}

TEST(PollCosts, WithAnEmptyAccountALateHearingSendsNothingMore) {
  JuryStage stage;
  stage.silence(peers_from(JuryStage::kFirstJuror, JuryStage::kBenches * kVoters));
  stage.empty_the_askers_account();
  const uint64_t before = stage.datagrams_of(kHearMethod);
  ASSERT_FALSE(stage.hear());
  EXPECT_EQ(stage.datagrams_of(kHearMethod) - before, 18);
}

TEST(PollCosts, AllWhoWaitInOneSlotShareOneTelling) {
  JuryStage stage;
  const Duration time = stage.now() + 1s;
  std::vector<Future<bool>> told;
  for (size_t peer = 0; peer < stage.network.size(); ++peer) {
    told.push_back(stage.network[peer].fences.await(time, stage.network.after(peer, 5s)));
  }
  stage.world.run_for(1s + kTellingSlot + 100ms);
  uint64_t tellings = 0;
  for (size_t peer = 0; peer < stage.network.size(); ++peer) {
    EXPECT_TRUE(stage.network[peer].fences.is_told(time));
    tellings += stage.network[peer].fences.teller().tellings();
  }
  EXPECT_EQ(tellings, 1);
}

TEST(PollCosts, NoTimeIsToldBeforeItHasCome) {
  JuryStage stage;
  const Duration time = stage.now() + 2s;
  const Future<bool> told = stage.network[1].fences.await(time, stage.network.after(1, 5s));
  stage.world.run_for(1900ms);
  EXPECT_EQ(stage.hear(), 0s);
}

TEST(PollCosts, ADeadTellerCostsAboutASecondHoweverManySlotsItHas) {
  JuryStage stage;
  stage.silence({8});
  for (int turn = 0; turn < 10; ++turn) {
    const Time began = stage.world.now();
    ASSERT_TRUE(stage.tell(stage.now() + 1ms));
    EXPECT_LT(stage.world.now() - began, 1500ms);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
