// Holders that believe in their leases whatever has happened, and an asker that must find out.
#include <gtest/gtest.h>

#include "dht/juries/hearings.h"
#include "dht/reads/read_proof.h"
#include "dht/routing_methods.h"
#include "tests/dht/routing/jury_stage.h"

namespace mosaic::dht::testing {
namespace {

constexpr ServiceId kLeased{1};
const Peers kAllHolders = peers_from(0, JuryStage::kHoldersOfKeys);
const Peers kAllJurors = peers_from(JuryStage::kFirstJuror, JuryStage::kBenches* kVoters);

struct Stage : JuryStage {
  Stage() {
    for (const size_t holder : kAllHolders) {
      network[holder].reads.serve(kLeased,
                                  {.answer = [](Key, std::string_view, std::string&) {}, .must_be_confirmed = true});
      network[holder].reads.hearings().warm_up();
    }
    world.run_for(5s);
  }

  void name(const Peers& holders, Duration end) {
    for (const size_t holder : holders) {
      check(world.run(network[11].drops.name({network.info(holder).incarnation, end})), "its panel is told");
    }
  }

  // Their leases end now, and that is told.
  void end_leases(const Peers& holders, bool as_drops = true) {
    const Duration end = now();
    std::ranges::for_each(holders, [&](size_t holder) { network[holder].end_of_lease = end; });
    check(tell(end), "the juries are told");
    name(as_drops ? holders : Peers(), end);
  }

  // They stand still with the `others` from before their leases end until after their drop.
  void drop_behind_their_backs(const Peers& holders, const Peers& others = {}) {
    const Duration end = now() + 1s;
    Peers frozen = holders;
    frozen.insert(frozen.end(), others.begin(), others.end());
    for (const size_t holder : holders) {
      network[holder].end_of_lease = end;
      network[holder].is_dropped = true;
    }
    for (const size_t peer : frozen) {
      world.host(peer).clock().freeze();
      for (size_t other = 0; other < network.size(); ++other) {
        if (std::ranges::count(frozen, other) == 0) {
          world.fabric().partition({network.address(peer)}, {network.address(other)});
        }
      }
    }
    check(world.run(network[11].fences.await(end, network.after(11, 20s))), "the juries are told");
    name(holders, end);
    std::ranges::for_each(frozen, [this](size_t peer) { world.host(peer).clock().resume(); });
  }

  // Returns whether all have answered.
  bool read(ReadProof& proof, const Peers& holders, bool renews = false) {
    size_t answered = 0;
    ReadSession session(
        network[0].reads, network.after(0, 100ms),
        [&](uint64_t, std::optional<std::string_view> answer) { answered += answer ? 1 : 0; }, &proof);
    if (renews) {
      session.renew_proof();
    }
    for (const size_t holder : holders) {
      session.add(kLeased, key_of(holder), {}, holder);
    }
    world.run(session.finish());
    return answered == holders.size();
  }

  size_t doubts(ReadProof& proof) { return world.run(proof.doubts(network.after(0, 2s))).size(); }

  size_t doubts_of(const Peers& holders) {
    ReadProof proof(network[0].reads);
    check(read(proof, holders), "all holders answer");
    return doubts(proof);
  }

  Peers confirmers() {
    Peers found = kAllHolders;
    std::erase_if(found, [this](size_t peer) { return network[peer].confirmations == 0; });
    return found;
  }
};

TEST(ProofRules, ACalmSearchNeedsNoConfirmationAndNoLabel) {
  Stage stage;
  EXPECT_EQ(stage.doubts_of({0}), 0);
  EXPECT_EQ(stage.doubts_of(kAllHolders), 0);
  EXPECT_EQ(stage.confirmers(), Peers());
  EXPECT_EQ(stage.network[0].reads.counters().proofs_with_confirmations, 0);
}

TEST(ProofRules, NoNumberOfFrozenPeersProvesALeaseThatHasEnded) {
  Peers most_of_a_panel;
  for (const Peers& some : {JuryStage::bench(0, 3), JuryStage::bench(1), JuryStage::bench(2)}) {
    most_of_a_panel.insert(most_of_a_panel.end(), some.begin(), some.end());
  }
  for (const Peers& others : {Peers(), most_of_a_panel}) {
    for (const bool heals : {false, true}) {
      Stage stage;
      stage.drop_behind_their_backs(kAllHolders, others);
      if (heals) {
        stage.world.fabric().heal();
      }
      EXPECT_EQ(stage.doubts_of(kAllHolders), kAllHolders.size()) << others.size() << " " << heals;
    }
  }
}

TEST(ProofRules, ALeaseMustEndAfterTheTimeTold) {
  Stage stage;
  ASSERT_TRUE(stage.tell(stage.now()));
  const Duration told = stage.hear().value();
  stage.network[3].end_of_lease = told;
  stage.network[4].end_of_lease = told + 1us;
  stage.world.run_for(1min);
  EXPECT_EQ(stage.doubts_of(kAllHolders), 0);
  EXPECT_EQ(stage.confirmers(), Peers{3});
}

TEST(ProofRules, AReadWithoutAProofIsConfirmed) {
  Stage stage;
  stage.drop_behind_their_backs({0, 1, 2});
  stage.world.fabric().heal();
  const uint64_t before = stage.datagrams_of(kHearMethod);
  for (const size_t holder : kAllHolders) {
    const auto answer =
        stage.world.run(stage.network[0].reads.read(kLeased, Stage::key_of(holder), {}, stage.network.after(0, 100ms)));
    EXPECT_EQ(answer.has_value(), holder > 2) << holder;
  }
  EXPECT_EQ(stage.confirmers(), kAllHolders);
  EXPECT_EQ(stage.datagrams_of(kHearMethod), before);
}

TEST(ProofRules, DoubtsNameTheKeysOfTheDroppedHolders) {
  Stage stage;
  stage.drop_behind_their_backs({3});
  stage.world.fabric().heal();
  ReadProof proof(stage.network[0].reads);
  ASSERT_TRUE(stage.read(proof, kAllHolders));
  EXPECT_EQ(stage.world.run(proof.doubts(stage.network.after(0, 2s))), std::vector{Stage::key_of(3)});
}

TEST(ProofRules, AReadThatFollowsAHandoverNeedsALaterHearing) {
  enum Way : uint8_t { none, gossip, redirect };
  for (const Way way : {none, gossip, redirect}) {
    Stage stage;
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, {2, 3, 4, 5}));
    stage.world.run_for(10ms);
    stage.drop_behind_their_backs({1});
    stage.world.fabric().heal();
    stage.network[0].reads.note_handover(Stage::key_of(way == gossip ? 1 : 2));
    ASSERT_TRUE(stage.read(proof, {1}, way == redirect));
    EXPECT_EQ(stage.doubts(proof), way == none ? 0 : 1) << int{way};
  }
}

TEST(ProofRules, OnlyADoubtfulHolderIsAskedAgainAndItMustHaveHeldThroughout) {
  enum Event : uint8_t { nothing, drop, admission, restart };
  for (const Event event : {nothing, drop, admission, restart}) {
    Stage stage;
    stage.end_leases({3});
    for (const size_t juror : kAllJurors) {
      stage.world.host(juror).line().set_quality({.delay = 3ms});
    }
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, kAllHolders));
    if (event == restart) {
      stage.network.crash(3);
      stage.network.start(3);
    }
    stage.network[3].is_dropped = event == drop;
    stage.network[3].times_admitted += event == admission ? 1 : 0;
    EXPECT_EQ(stage.doubts(proof), event == nothing ? 0 : 1) << int{event};
    EXPECT_EQ(stage.confirmers(), Peers{3});
    EXPECT_EQ(stage.network[0].reads.counters().reads, kAllHolders.size());
  }
}

TEST(ProofRules, ARecheckWaitsForSlowVotersButNotForADeadHolder) {
  for (const bool is_dead : {false, true}) {
    Stage stage;
    stage.end_leases({3});
    for (const size_t juror : kAllJurors) {
      stage.world.host(juror).line().set_quality({.delay = 3ms});
    }
    stage.network[3].voters_take = 950ms;
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, kAllHolders));
    if (is_dead) {
      stage.network.crash(3);
    }
    const Time began = stage.world.now();
    EXPECT_EQ(stage.doubts(proof), is_dead ? 1 : 0);
    EXPECT_LT(stage.world.now() - began, 1s);
  }
}

TEST(ProofRules, APanelThatIsAheadOfAllLeasesIsLeftForAnother) {
  Stage stage;
  const size_t panel = stage.network[0].reads.hearings().panel();
  stage.told_before.at(panel_number(panel).front()) = 48h;
  EXPECT_EQ(stage.doubts_of(kAllHolders), 0);
  EXPECT_NE(stage.network[0].reads.hearings().panel(), panel);
  EXPECT_EQ(stage.confirmers(), Peers());
}

TEST(ProofRules, AHolderWithoutVotersIsClearedUnlessItsDropMayHaveBeenNamed) {
  enum Event : uint8_t { nothing, another_is_named, named, new_jurors, forgotten, recovery };
  for (const Event event : {nothing, another_is_named, named, new_jurors, forgotten, recovery}) {
    Stage stage;
    stage.end_leases({3}, event == named);
    stage.network[3].is_dropped = true;
    const Duration end = stage.network[3].end_of_lease;
    const auto run = static_cast<uint64_t>(stage.network.info(3).incarnation);
    const Panel panel = panel_number(run % kPanels);
    for (uint64_t other = 1; other <= (event == forgotten ? 3200 : event == another_is_named); ++other) {
      ASSERT_TRUE(stage.world.run(stage.network[11].drops.name({Incarnation{run + (other * kPanels)}, end})));
    }
    stage.told_before.at(panel.back()) = event == new_jurors ? end : 0s;
    if (event == recovery) {
      stage.world.run(stage.network[11].fences.teller().tell_each({panel.front()}, end));
    }
    EXPECT_EQ(stage.doubts_of(kAllHolders), event <= another_is_named ? 0 : 1) << int{event};
  }
}

TEST(ProofRules, NoRecheckIsFree) {
  Stage stage;
  stage.end_leases(kAllHolders);
  stage.empty_the_askers_account();
  EXPECT_EQ(stage.doubts_of(kAllHolders), kAllHolders.size());
  EXPECT_EQ(stage.confirmers(), Peers());
}

TEST(ProofRules, AnAskerThatReachesNoPanelSoonStopsWaitingForOne) {
  Stage stage;
  stage.silence(kAllJurors);
  size_t slow = 0;
  for (int search = 0; search < 200; ++search) {
    const Time began = stage.world.now();
    ASSERT_EQ(stage.doubts_of({0, 1, 2}), 0) << search;
    slow += stage.world.now() - began > 10ms ? 1 : 0;
    stage.world.run_for(50ms);
  }
  EXPECT_LE(slow, 8);
}

TEST(ProofRules, ReadsThatTakeAllTheTimeLeaveTheOthersProven) {
  for (const Peers& silent : {JuryStage::bench(0), kAllJurors}) {
    Stage stage;
    stage.silence(silent);
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, {1, 2, 3}));
    stage.world.run_for(1500ms);
    EXPECT_EQ(stage.world.run(proof.doubts(stage.network.after(0, 0s))).size(), 0) << silent.size();
  }
}

TEST(ProofRules, JurorsThatAreKnownToBeSlowLeaveTimeToRecheck) {
  Stage stage;
  for (Duration delay = 100ms; delay < 1500ms; delay += delay / 10) {
    // One jury of every panel. If all were slow, the asker would take its own line for congested.
    for (const size_t bench : {0, 3}) {
      for (const size_t juror : Stage::bench(bench, 4)) {
        stage.world.host(juror).line().set_quality({.delay = delay});
      }
    }
    ASSERT_EQ(stage.doubts_of({0, 1, 2}), 0) << delay / 1ms;
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
