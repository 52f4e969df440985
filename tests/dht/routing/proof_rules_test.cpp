// Holders that believe in their leases whatever has happened, and an asker that must find out.
#include <gtest/gtest.h>

#include <numeric>

#include "dht/reads/clock_quorum.h"
#include "dht/reads/read_proof.h"
#include "dht/reads/timekeeping.h"
#include "dht/routing_methods.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr ServiceId kLeased{1};
constexpr ServiceId kConfirmed{2};
constexpr size_t kHoldersOfKeys = 8;

using Peers = std::vector<size_t>;

Key key_of(size_t holder) { return Key{(uint64_t{24} + holder) << 59}; }

Peers first(size_t count) {
  Peers peers(count);
  std::iota(peers.begin(), peers.end(), 0);
  return peers;
}

// Peer 0 asks. It and the next seven hold one key each, and the keepers and relays are among the four after them.
struct Stage {
  struct Shape {
    size_t peers = 12;
    uint32_t peers_on_a_machine = 1;
    uint32_t peers_in_a_region = 8;
    // Of the first peers, in place of that.
    std::vector<uint32_t> regions{};
    bool always_confirm = false;
  };

  explicit Stage(const Shape& shape) {
    for (uint32_t peer = 0; peer < shape.peers; ++peer) {
      network.add({.region = peer < shape.regions.size() ? shape.regions[peer] : peer / shape.peers_in_a_region,
                   .machine = peer / shape.peers_on_a_machine,
                   .always_confirm = shape.always_confirm});
      serve(peer);
    }
    for (uint64_t quarter = 0; quarter < 3; ++quarter) {
      network.assign({Key{quarter << 62}, 2}, 1, {8, 9, 10, 11});
    }
    for (const size_t holder : first(kHoldersOfKeys)) {
      network.assign({key_of(holder), 5}, 1, {holder});
    }
    world.run_for(20s);
  }

  void serve(size_t peer) {
    for (const ServiceId service : {kLeased, kConfirmed}) {
      network[peer].reads.serve(service, {.answer = [](Key, std::string_view, std::string&) {},
                                          .must_be_confirmed = true,
                                          .may_be_proven = service == kLeased});
    }
  }

  void freeze(const Peers& peers) {
    std::ranges::for_each(peers, [this](size_t peer) { world.host(peer).clock().freeze(); });
    world.run_for(kLease);
    std::ranges::for_each(peers, [this](size_t peer) { world.host(peer).clock().resume(); });
  }

  void cut_off(const Peers& peers) {
    for (const size_t peer : peers) {
      network[peer].is_dropped = true;
      for (size_t other = peers.back() + 1; other < network.size(); ++other) {
        world.fabric().partition({network.address(peer)}, {network.address(other)});
      }
    }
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
    world.run_for(1ms);
    return answered == holders.size();
  }

  bool holds(ReadProof& proof) { return world.run(proof.holds(network.after(0, 2s))); }

  bool believes(const Peers& holders) {
    ReadProof proof(network[0].reads);
    const bool have_answered = read(proof, holders);
    return holds(proof) && have_answered;
  }

  bool believes_after_a_freeze(const Peers& holders) {
    cut_off(holders);
    freeze(holders);
    return believes(holders);
  }

  Peers confirmers() {
    Peers found = first(kHoldersOfKeys);
    std::erase_if(found, [this](size_t peer) { return network[peer].confirmations == 0; });
    return found;
  }

  RoutingNetwork network{1};
  simulated::World& world = network.world();
};

TEST(ProofRules, ACalmSearchNeedsNoConfirmationOnFourMachinesInTwoRegions) {
  for (const uint32_t on_a_machine : {1, 2, 3}) {
    Stage stage({.peers_on_a_machine = on_a_machine});
    EXPECT_TRUE(stage.believes({0}));
    EXPECT_TRUE(stage.believes(first(kHoldersOfKeys)));
    EXPECT_EQ(stage.confirmers(), Peers());
    EXPECT_EQ(stage.network[0].reads.counters().proofs_with_confirmations, 0);
  }
}

TEST(ProofRules, ThreeFrozenMachinesProveNothingHoweverManyPeersAndRegionsTheyHave) {
  EXPECT_FALSE(Stage({.peers_on_a_machine = 2, .peers_in_a_region = 2}).believes_after_a_freeze(first(6)));
}

TEST(ProofRules, FewerThanFourMachinesProveNothing) {
  EXPECT_FALSE(Stage({.peers_on_a_machine = 4}).believes_after_a_freeze(first(8)));
  EXPECT_FALSE(Stage({.peers_on_a_machine = 8}).believes_after_a_freeze(first(8)));
}

TEST(ProofRules, AMachineThatIsLeavingStandsInForNoneOfThose) {
  for (const Duration since : {Duration(2s), Duration(1min)}) {
    Stage stage({.peers_on_a_machine = 4});
    for (size_t peer = 4; peer < 8; ++peer) {
      stage.network[peer].directory.report_gone(stage.network.info(peer));
    }
    stage.world.run_for(since);
    ASSERT_EQ(stage.network[0].directory.peers().machine_count(), 2);
    EXPECT_FALSE(stage.believes_after_a_freeze(first(8)));
  }
}

TEST(ProofRules, MachinesWithoutLabelsProveNothingHoweverMany) {
  for (const size_t unlabelled : {7, 8, 12}) {
    const std::vector regions(unlabelled, ClockQuorum::kNoRegion);
    EXPECT_FALSE(Stage({.regions = regions}).believes_after_a_freeze(first(8))) << unlabelled;
    EXPECT_TRUE(Stage({.regions = regions}).believes(first(8))) << unlabelled;
  }
}

TEST(ProofRules, FourFrozenMachinesOfTwoRegionsAreBeyondTheAssumptionUnlessTheAskerAlwaysConfirms) {
  EXPECT_TRUE(Stage({.peers_in_a_region = 2}).believes_after_a_freeze(first(4)));
  EXPECT_FALSE(Stage({.peers_in_a_region = 2, .always_confirm = true}).believes_after_a_freeze(first(4)));
}

TEST(ProofRules, OtherServicesAreConfirmedBesideAProofWhicheverClocksStandStill) {
  Stage stage({.peers_in_a_region = 2});
  stage.cut_off(first(8));
  stage.freeze(first(8));
  ReadProof proof(stage.network[0].reads);
  std::vector<ServiceId> answered;
  const auto on_answer = [&](uint64_t tag, std::optional<std::string_view> answer) {
    answered.insert(answered.end(), answer ? 1 : 0, static_cast<ServiceId>(tag));
  };
  ReadSession session(stage.network[0].reads, stage.network.after(0, 100ms), on_answer, &proof);
  for (const size_t holder : first(8)) {
    for (const ServiceId service : {kLeased, kConfirmed}) {
      session.add(service, key_of(holder), {}, static_cast<uint64_t>(service));
    }
  }
  stage.world.run(session.finish());
  EXPECT_EQ(answered, std::vector(8, kLeased));
}

TEST(ProofRules, OneRunningClockOutweighsFourFrozenOnes) {
  Stage stage({.peers_in_a_region = 2});
  stage.cut_off(first(4));
  stage.freeze(first(4));
  stage.world.fabric().heal();
  EXPECT_FALSE(stage.believes(first(4)));
}

TEST(ProofRules, AFrozenRegionProvesNothing) {
  EXPECT_FALSE(Stage({.peers_in_a_region = 8}).believes_after_a_freeze(first(8)));
}

TEST(ProofRules, AFrozenRegionProvesNothingToAnAskerOutsideIt) {
  Stage stage({.regions = {9}});
  const Peers region = {1, 2, 3, 4, 5, 6, 7};
  stage.cut_off(first(8));
  // It sleeps, and so forgets the keepers' times.
  stage.world.host(0).clock().pause();
  std::ranges::for_each(region, [&](size_t peer) { stage.world.host(peer).clock().freeze(); });
  stage.world.run_for(KeeperTime::kMemory + 1s);
  std::ranges::for_each(first(8), [&](size_t peer) { stage.world.host(peer).clock().resume(); });
  EXPECT_FALSE(stage.believes(region));
}

// The first few are cut off, list the others as gone, and freeze some time later. Eight of them are a region.
bool believes_after_a_rumour(uint32_t few, Duration before, Duration after, bool others_hold_nothing) {
  Stage stage({.peers_in_a_region = few < ClockQuorum::kLeastMachines ? 12 : few});
  if (others_hold_nothing) {
    for (uint64_t quarter = 0; quarter < 3; ++quarter) {
      stage.network.assign({Key{quarter << 62}, 2}, 2, first(3));
    }
    for (size_t holder = few; holder < kHoldersOfKeys; ++holder) {
      stage.network.assign({key_of(holder), 5}, 2, {0});
    }
  } else {
    stage.network.assign({Key{}, 2}, 2, first(3));  // So that they keep a keeper.
  }
  stage.world.run_for(40s + before);
  stage.cut_off(first(few));
  for (size_t peer = few; peer < stage.network.size(); ++peer) {
    stage.network[0].directory.report_gone(stage.network.info(peer));
  }
  stage.world.run_for(after);
  return stage.believes_after_a_freeze(first(few));
}

TEST(ProofRules, ARumourThatTheOthersAreGoneLowersNoQuorum) {
  for (const uint32_t few : {3, 8}) {
    for (Duration before{}; before < 20s; before += 3s) {
      EXPECT_FALSE(believes_after_a_rumour(few, before, 4s, true)) << few << " after " << before / 1s;
    }
  }
}

TEST(ProofRules, NorDoesTheirLongAbsence) {
  for (const uint32_t few : {3, 8}) {
    for (const bool others_hold_nothing : {false, true}) {
      EXPECT_FALSE(believes_after_a_rumour(few, 0s, 100s, others_hold_nothing)) << few;
    }
  }
}

TEST(ProofRules, NoSearchWaitsForAFewPeersWithAnotherLabel) {
  Stage stage({.peers = 21, .peers_in_a_region = 20});
  stage.world.host(20).clock().pause();
  const Time began = stage.world.now();
  EXPECT_TRUE(stage.believes(first(kHoldersOfKeys)));
  EXPECT_LT(stage.world.now() - began, 10ms);
}

TEST(ProofRules, AReadThatFollowsAHandoverNeedsLaterClocks) {
  enum Way : uint8_t { none, gossip, redirect };
  for (const Way way : {none, gossip, redirect}) {
    Stage stage({});
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, {2, 3, 4, 5}));
    stage.cut_off({0, 1});
    stage.freeze({0, 1});
    stage.network[0].reads.note_handover(key_of(way == gossip ? 1 : 2));
    ASSERT_TRUE(stage.read(proof, {1}, way == redirect));
    EXPECT_EQ(stage.holds(proof), way == none) << int{way};
  }
}

TEST(ProofRules, AHolderConfirmsIfItsLeaseIsNearlyOver) {
  Stage stage({});
  stage.network[3].lease_age = 2800ms;
  stage.network[4].lease_age = kListenFor + 200ms;
  EXPECT_TRUE(stage.believes(first(kHoldersOfKeys)));
  EXPECT_EQ(stage.confirmers(), Peers{3});
  EXPECT_EQ(stage.network[0].reads.counters().proofs_with_confirmations, 1);
}

TEST(ProofRules, OnlyADoubtfulHolderIsAskedAgainAndItMustHaveHeldThroughout) {
  enum Event : uint8_t { nothing, drop, admission, restart };
  for (const Event event : {nothing, drop, admission, restart}) {
    Stage stage({});
    stage.freeze({3});
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, first(kHoldersOfKeys)));
    if (event == restart) {
      stage.network.crash(3);
      stage.network.start(3);
    }
    stage.network[3].is_dropped = event == drop;
    stage.network[3].times_admitted += event == admission ? 1 : 0;
    EXPECT_EQ(stage.holds(proof), event == nothing) << int{event};
    EXPECT_EQ(stage.confirmers(), Peers{3});
    EXPECT_EQ(stage.network[0].reads.counters().reads, kHoldersOfKeys);
  }
}

TEST(ProofRules, ARecheckWaitsForSlowVotersButNotForADeadHolder) {
  for (const bool is_dead : {false, true}) {
    Stage stage({});
    stage.freeze({3});
    stage.network[3].voters_take = 950ms;
    ReadProof proof(stage.network[0].reads);
    ASSERT_TRUE(stage.read(proof, first(kHoldersOfKeys)));
    if (is_dead) {
      stage.network.crash(3);
    }
    const Time began = stage.world.now();
    EXPECT_EQ(stage.holds(proof), !is_dead);
    EXPECT_LT(stage.world.now() - began, 1s);
  }
}

TEST(ProofRules, AnAskerThatLacksClocksSoonStopsWaitingForThem) {
  Stage stage({.peers = 14, .peers_in_a_region = 12});
  stage.world.host(12).clock().pause();
  stage.world.host(13).clock().pause();
  size_t slow = 0;
  for (int search = 0; search < 200; ++search) {
    const Time began = stage.world.now();
    ASSERT_TRUE(stage.believes(first(kHoldersOfKeys)));
    slow += stage.world.now() - began > 10ms ? 1 : 0;
    stage.world.run_for(50ms);
  }
  EXPECT_LE(slow, 8);
}

TEST(ProofRules, AClockThatIsKnownToBeSlowLeavesTimeToConfirm) {
  Stage stage({.peers = 14, .peers_in_a_region = 12});
  for (Duration delay = 100ms; delay < 1500ms; delay += delay / 50) {
    stage.world.host(12).line().set_quality({.delay = delay});
    stage.world.host(13).line().set_quality({.delay = delay});
    ASSERT_TRUE(stage.believes(first(kHoldersOfKeys))) << delay / 1ms;
  }
}

TEST(ProofRules, NoSearchWaitsForTheClockOfASuspendedPeer) {
  Stage stage({.peers = 13, .peers_on_a_machine = 4});
  stage.network[12].directory.declare({.slow = true});
  stage.world.run_for(5s);
  stage.world.host(12).line().set_quality({.delay = 500ms});
  const Time began = stage.world.now();
  EXPECT_TRUE(stage.believes(first(kHoldersOfKeys)));
  EXPECT_LT(stage.world.now() - began, 10ms);
}

TEST(Timekeeping, EveryNoteEnclosesTheKeepersTimeOverLongPathsAndBesideADeadKeeper) {
  Stage stage({});
  stage.world.fabric().set_links([&](Address from, Address) {
    return simulated::Link{.delay = from == stage.network.address(8) ? 150ms : 0ms, .jitter = 20ms};
  });
  for (const size_t peer : first(12)) {
    stage.world.host(peer).clock().set_drift(peer == 8 || peer % 2 == 1 ? 0.02 : -0.02);
  }
  ASSERT_EQ(Timekeeping::keeper(stage.network[0].directory, 0), stage.network.info(8));
  stage.network.crash(11);
  stage.world.run_for(20s);
  for (size_t turn = 0; turn < 200; ++turn) {
    const size_t peer = turn % 11;
    const auto reply =
        stage.world.run(stage.network[peer].rpc.call(stage.network.info(peer).contact(), kTellTimeMethod, {}, {}));
    const std::string bytes = reply.value_or(transport::Reply{}).body;
    ByteReader reader(bytes);
    const TimeNote::ByKeeper times = TimeNote::read(reader).by_keeper[0];
    const Duration truth = stage.world.host(8).clock().now().time_since_epoch();
    ASSERT_LE(times.earliest, truth);
    ASSERT_GE(times.latest, truth);
    ASSERT_LT(times.latest - times.earliest, 700ms);
    stage.world.run_for(70ms);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
