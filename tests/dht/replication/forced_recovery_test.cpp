#include <ranges>

#include "dht/common_wire.h"
#include "dht/consensus/lineage.h"
#include "dht/context.h"
#include "dht/era.h"
#include "dht/routing_methods.h"
#include "tests/dht/replication/test_network.h"
#include "tests/open_bug.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

void give_up_what_no_live_disk_has(TestNetwork& network) {
  std::erase_if(network.saved, [&](const auto& entry) {
    return std::ranges::none_of(network.live(), [&](const TestPeer* peer) { return peer->stores(entry.first); });
  });
}

void kill_members_of(TestNetwork& network, Key key) {
  for (TestPeer* peer : network.live()) {
    const std::vector<RangeStatus> ranges = peer->dht().status().ranges;
    if (std::ranges::any_of(ranges, [&](const RangeStatus& one) { return one.range.contains(key); })) {
      peer->kill();
    }
  }
}

class LostRange : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Peers, LostRange, ::testing::Values(10, 60));

TEST_P(LostRange, IsRebuiltWithAllOtherStuckOnesAtAnyPeer) {
  TestNetwork network(GetParam());
  network.put_many(200);
  kill_members_of(network, kKey);
  network.world.run_for(15s);
  const uint64_t root = network.live().back()->dht().lineage().root();
  const std::vector<Range> rebuilt = network.world.run(network.live().back()->dht().force_recovery()).rebuilt;
  EXPECT_TRUE(std::ranges::any_of(rebuilt, [](Range range) { return range.contains(kKey); }));
  // Where most of the ring works, clients and absent peers need do nothing.
  EXPECT_EQ(network.live().back()->dht().lineage().root() == root, GetParam() == 60);
  give_up_what_no_live_disk_has(network);
  network.settle(120s);
  network.expect_nothing_lost();
  EXPECT_TRUE(network.put(*network.live().front(), kKey, "again"));
  network.put_many(100);
  EXPECT_TRUE(network.world.run(network.live().front()->dht().force_recovery()).rebuilt.empty());
}

TEST(ForcedRecovery, NeedsOnlyOneAnswerFromPeersWithoutAPartInTheStuckRanges) {
  TestNetwork network(120);
  network.put_many(200);
  kill_members_of(network, kKey);
  network.world.run_for(15s);
  const std::vector<TestPeer*> live = network.live();
  TestPeer& bystander = network.add();
  size_t calls = 0;
  bystander.running->rpc.serve(method::kMuster, [&](const transport::Request& request) {
    wire::MusterReply reply;
    *reply.mutable_peer() = to_wire(bystander.dht().self());
    if (++calls == 1) {
      request.reply(reply.SerializeAsString());
    }
  });
  network.world.run_for(5s);

  const Recovery recovery = network.world.run(live.back()->dht().force_recovery());
  EXPECT_EQ(recovery.failure, std::nullopt);
  EXPECT_EQ(calls, 1);
  give_up_what_no_live_disk_has(network);
  network.settle(120s);
  network.expect_nothing_lost();
  EXPECT_TRUE(network.put(bystander, kKey, "again"));
}

class AmongHundreds : public ::testing::Test {
 protected:
  static constexpr size_t kPeers = 560;

  AmongHundreds() {
    for (const RangeStatus& shared : holders[0]->dht().status().ranges) {
      EXPECT_TRUE(network.put(*holders[0], shared.range.first, "kept"));
    }
    for (TestPeer* peer : network.live()) {
      const auto witnesses_it = [](const RangeStatus& one) {
        return one.range.contains(kKey) && one.role == "witness";
      };
      if (std::ranges::any_of(peer->dht().status().ranges, witnesses_it)) {
        witnesses.push_back(peer);
      } else if (std::ranges::count(holders, peer) == 0) {
        stranger = peer;
      }
    }
  }

  // Returns how many datagrams its musters took.
  uint64_t recover() {
    const Recovery recovery = network.world.run(stranger->dht().force_recovery());
    EXPECT_EQ(recovery.failure, std::nullopt);
    EXPECT_TRUE(std::ranges::any_of(recovery.rebuilt, [](Range range) { return range.contains(kKey); }));
    const uint64_t datagrams = stranger->running->rpc.counters().datagrams_by_method.at(method::kMuster.id);
    RecordProperty("datagrams", std::to_string(datagrams));
    return datagrams;
  }

  TestNetwork network{kPeers, 20};
  const std::vector<TestPeer*> holders = network.holders(kKey);
  std::vector<TestPeer*> witnesses;
  TestPeer* stranger = nullptr;
};

TEST_F(AmongHundreds, ARecoveryCallsFewIfACopyIsLeft) {
  holders[0]->kill();
  std::ranges::for_each(witnesses, &TestPeer::kill);
  network.world.run_for(20s);
  EXPECT_LT(recover(), kPeers / 2);
  network.settle(120s);
  network.expect_nothing_lost();
  EXPECT_TRUE(network.put(*stranger, kKey, "again"));
}

TEST_F(AmongHundreds, ARecoveryCallsAllBeforeItGivesUpData) {
  std::ranges::for_each(holders, &TestPeer::kill);
  network.world.run_for(20s);
  EXPECT_GT(recover(), kPeers);
}

TEST_F(AmongHundreds, ARecoveryOnTheSmallSideOfAPartitionDrawsANewRoot) {
  holders[0]->kill();
  std::ranges::for_each(witnesses, &TestPeer::kill);
  network.world.run_for(20s);
  std::array<std::vector<Address>, 2> sides;
  for (TestPeer* peer : network.live()) {
    sides.at(peer == stranger || peer == holders[1] ? 1 : 0).push_back(peer->host.address());
  }
  network.world.fabric().partition(sides[0], sides[1]);
  network.world.run_for(5s);
  recover();
  EXPECT_NE(stranger->dht().lineage().root(), holders[2]->dht().lineage().root());
}

TEST(ForcedRecovery, ReadsTheDiskOfAHolderThatWasDismissedAndHasComeBack) {
  TestNetwork network(7);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  network.world.fabric().isolate(holders[3]->host.address());
  ASSERT_TRUE(network.put(*holders[0], kKey, "on three disks"));
  for (size_t i = 0; i < 3; ++i) {
    holders[i]->kill();
  }
  network.world.run_for(2s);
  network.world.fabric().heal();
  network.world.run_for(45s);
  ASSERT_FALSE(holders[3]->stores(kKey));
  // Its line is too poor for the fillers to read it yet.
  holders[0]->start();
  holders[0]->running->rpc.serve(method::kDifference, [](const transport::Request& /*ignored*/) {});
  network.world.run_for(15s);

  const std::vector<Range> rebuilt = network.world.run(holders[3]->dht().force_recovery()).rebuilt;
  ASSERT_TRUE(std::ranges::any_of(rebuilt, [](Range range) { return range.contains(kKey); }));
  network.world.run_for(10s);
  holders[0]->kill();
  holders[0]->start();
  network.settle();
  network.expect_nothing_lost();
}

TEST(ForcedRecovery, AtTwoPeersAtOnceEndsInOneNetwork) {
  TestNetwork network(9);
  network.put_many(50);
  for (size_t i = 4; i < 9; ++i) {
    network.peers[i].kill();
  }
  network.world.run_for(15s);
  std::vector<Task<Recovery>> recoveries;
  recoveries.push_back(network.peers[0].dht().force_recovery());
  recoveries.push_back(network.peers[1].dht().force_recovery());
  network.world.run(when_all(network.world.clock(), std::move(recoveries)));
  give_up_what_no_live_disk_has(network);
  network.settle();
  network.expect_nothing_lost();
  network.put_many(20);
}

// All peers stop, only so many come back, and the first is cut off just as its recovery has taken the new root.
void cut_off_a_recovery(TestNetwork& network, size_t returning) {
  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  std::ranges::for_each(std::span(all).first(returning), &TestPeer::start);
  network.world.run_for(10s);
  TestPeer& absentee = network.peers[0];
  TaskScope first_try;
  first_try.spawn([](Dht* dht) -> Task<> { co_await dht->force_recovery(); }(&absentee.dht()));
  const Lineage& lineage = absentee.dht().lineage();
  ASSERT_TRUE(network.world.run_until([&, root = lineage.root()] { return lineage.root() != root; }, 10s));
  network.world.fabric().isolate(absentee.host.address());
  network.world.run_for(16s);
  ASSERT_EQ(first_try.size(), 0);
}

void expect_root_outlasts_the_heal(TestNetwork& network) {
  const uint64_t root = network.peers[1].dht().lineage().root();
  network.world.fabric().heal();
  network.world.run_for(20s);
  EXPECT_EQ(network.peers[1].dht().lineage().root(), root);
}

TEST(ForcedRecovery, ThatWasCutOffTakesOverNothingWhenItReturns) {
  for (const auto& [size, returning] : std::vector<std::pair<size_t, size_t>>{{5, 4}, {7, 5}}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      SCOPED_TRACE(::testing::Message() << size << " peers, seed " << seed);
      TestNetwork network(size, 1000, seed);
      cut_off_a_recovery(network, returning);
      ASSERT_FALSE(network.world.run(network.peers[1].dht().force_recovery()).rebuilt.empty());
      network.world.run_for(2s);
      expect_root_outlasts_the_heal(network);
    }
  }
}

TEST(ForcedRecovery, ThatWasCutOffTakesOverNothingOnceTheMissingPeersHaveTurnedUp) {
  for (const uint64_t seed : {7, 8}) {
    TestNetwork network(7, 1000, seed);
    cut_off_a_recovery(network, 5);
    network.peers[5].start();
    network.peers[6].start();
    for (TestPeer& peer : network.peers | std::views::drop(1) | std::views::take(4)) {
      ASSERT_TRUE(network.put(peer, kKey, "without the recovery", 30s));
    }
    expect_root_outlasts_the_heal(network);
  }
}

TEST(ForcedRecovery, ThatWasCutOffLosesNothingIfTheOthersHaveOnlyWaited) {
  for (const uint64_t seed : {7, 8}) {
    TestNetwork network(5, 1000, seed);
    network.put_many(50);
    cut_off_a_recovery(network, 4);
    network.world.run_for(40s);
    network.world.fabric().heal();
    network.settle(120s);
    for (const TestPeer* peer : network.live()) {
      EXPECT_EQ(peer->dht().lineage().root(), network.peers[0].dht().lineage().root()) << seed;
    }
    network.put_many(20);
    network.expect_nothing_lost();
  }
}

TEST(ForcedRecovery, TakesInASurvivorThatRestartsMeanwhile) {
  for (const Duration off_for : {0s, 90s}) {
    TestNetwork network(5);
    network.put_many(50);
    for (size_t dead = 2; dead < 5; ++dead) {
      network.peers[dead].kill();
    }
    network.world.run_for(12s);
    TaskScope recovery;
    recovery.spawn([](Dht* dht) -> Task<> { co_await dht->force_recovery(); }(&network.peers[0].dht()));
    ASSERT_TRUE(network.world.run_until([&] { return network.peers[0].dht().lineage().is_invited(); }, 10s));
    ASSERT_TRUE(network.world.run_until([&] { return !network.peers[0].dht().lineage().is_invited(); }, 1s));
    network.peers[1].kill();
    network.world.run_for(off_for);
    network.peers[1].start();
    network.world.run_for(20s);
    EXPECT_EQ(network.peers[1].dht().lineage().root(), network.peers[0].dht().lineage().root());
    network.add();
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(ForcedRecovery, ChangesNothingIfASurvivorMissesItsInvitation) {
  TestNetwork network(5);
  network.put_many(50);
  for (size_t dead = 2; dead < 5; ++dead) {
    network.peers[dead].kill();
  }
  network.world.run_for(12s);
  Dht& first = network.peers[0].dht();
  const uint64_t root = first.lineage().root();
  Timer crash(network.world.clock());
  crash.set(network.world.clock().now() + 1500ms, [&] { network.peers[1].kill(); });
  const Recovery recovery = network.world.run(first.force_recovery());
  ASSERT_TRUE(recovery.rebuilt.empty());
  EXPECT_NE(recovery.failure.value_or("").find(network.peers[1].host.address().text()), std::string::npos);
  EXPECT_EQ(first.lineage().root(), root);

  network.peers[1].start();
  network.world.run_for(10s);
  EXPECT_EQ(network.world.run(first.force_recovery()).rebuilt.size(), 16);
  network.add();
  network.settle();
  network.expect_nothing_lost();
}

TEST(ForcedRecovery, OfKeyZeroAfterARestartOfAllAddsItsMark) {
  TestNetwork network(40);
  const RangeStatus anchor = network.holders(Lineage::kAnchor).front()->dht().status().ranges.front();
  const Lineage& before = network.peers[0].dht().lineage();
  const uint64_t root = before.root();
  const uint32_t digest = before.digest();
  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  for (TestPeer* peer : all) {
    if (std::ranges::count(anchor.witnesses, peer->host.address(), &PeerInfo::address) == 0) {
      peer->start();
    }
  }
  network.world.run_for(15s);
  ASSERT_FALSE(network.world.run(network.live().back()->dht().force_recovery()).rebuilt.empty());
  network.settle(120s);
  for (const TestPeer* peer : network.live()) {
    ASSERT_EQ(peer->dht().lineage().root(), root);
    ASSERT_NE(peer->dht().lineage().digest(), digest);
  }
  network.put_many(20);
}

TEST(ForcedRecovery, RebuildsRangesThatStillHaveLeasesButCanDecideNothing) {
  TestNetwork network(4);
  network.put_many(50);
  for (const size_t dead : {3, 2}) {
    network.peers[dead].kill();
    network.world.run_for(60s);
  }
  network.add();
  network.add();
  network.world.run_for(10s);
  EXPECT_EQ(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.size(), 16);
  network.settle();
  network.expect_nothing_lost();
  network.put_many(20);
}

TEST(ForcedRecovery, OfAFewRangesRebuildsNoneAtAPeerThatLosesItsLineMeanwhile) {
  TestNetwork network(60);
  std::ranges::for_each(network.holders(kKey), &TestPeer::kill);
  network.world.run_for(15s);
  TestPeer& peer = *network.live().back();
  Timer cut(network.world.clock());
  cut.set(network.world.clock().now() + 4s, [&] { network.world.fabric().isolate(peer.host.address()); });
  const Recovery recovery = network.world.run(peer.dht().force_recovery());
  EXPECT_TRUE(recovery.rebuilt.empty());
  EXPECT_TRUE(recovery.failure);
}

TEST(ForcedRecovery, JustAfterAStartAsksThePeersThatHaveJoinedSince) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    TestNetwork network(5, 1000, seed);
    TestPeer& returner = network.peers[0];
    returner.kill();
    network.add();
    network.add();
    network.world.run_for(40s);
    network.settle();
    network.put_many(100);
    std::ranges::for_each(network.live(), &TestPeer::kill);
    for (const size_t survivor : {1, 5, 6}) {
      network.peers[survivor].start();
    }
    network.world.run_for(10s);
    returner.start();
    ASSERT_EQ(network.world.run(returner.dht().force_recovery()).failure, std::nullopt);
    for (const TestPeer* peer : network.live()) {
      ASSERT_EQ(peer->dht().lineage().root(), returner.dht().lineage().root());
    }
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(ForcedRecovery, JustAfterTheDeathsRebuildsTheRangesWhoseLeasesWereStillRunning) {
  TestNetwork network(5);
  network.put_many(100);
  std::ranges::for_each(network.peers | std::views::drop(2), &TestPeer::kill);
  ASSERT_EQ(network.world.run(network.peers[0].dht().force_recovery()).failure, std::nullopt);
  network.add();
  network.add();
  network.settle(120s);
  network.expect_nothing_lost();
}

// Two of seven peers survive a power cut, and one of them misses the recovery's first seconds.
class BrieflySilentSurvivor : public ::testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, BrieflySilentSurvivor, ::testing::Values(3500, 10'000));

TEST_P(BrieflySilentSurvivor, IsNotShutOut) {
  TestNetwork network(7);
  network.put_many(100);
  TestPeer& recoverer = network.peers[0];
  TestPeer& other = network.peers[6];
  other.kill();
  network.world.run_for(60s);
  std::ranges::for_each(network.live(), &TestPeer::kill);
  recoverer.start();
  other.start();
  network.world.run_for(60s);
  give_up_what_no_live_disk_has(network);
  network.world.fabric().isolate(other.host.address());
  Timer healing(network.world.clock());
  healing.set(network.world.clock().now() + (GetParam() * 1ms), [&] { network.world.fabric().heal(); });

  const Recovery recovery = network.world.run(recoverer.dht().force_recovery());
  ASSERT_EQ(recovery.failure, std::nullopt);
  ASSERT_EQ(other.dht().lineage().root(), recoverer.dht().lineage().root());
  EXPECT_EQ(recovery.answered, 2);
  EXPECT_EQ(recovery.absent.size(), 5);
  network.add();
  network.settle();
  network.expect_nothing_lost();
}

TEST(ForcedRecovery, TakesInASurvivorThatIsSilentForHalfAMinute) {
  TestNetwork network(7);
  network.put_many(100);
  TestPeer& recoverer = network.peers[0];
  TestPeer& silent = network.peers[6];
  std::ranges::for_each(network.live(), &TestPeer::kill);
  recoverer.start();
  silent.start();
  network.world.run_for(60s);
  const auto entries = silent.disk.entries;
  network.world.fabric().isolate(silent.host.address());
  Timer healing(network.world.clock());
  healing.set(network.world.clock().now() + 30s, [&] { network.world.fabric().heal(); });

  const Recovery recovery = network.world.run(recoverer.dht().force_recovery());
  ASSERT_EQ(recovery.failure, std::nullopt);
  network.world.run_for(2min);
  EXPECT_EQ(std::ranges::count(recovery.absent, silent.host.address()), 1);
  EXPECT_TRUE(silent.disk.entries == entries);
  expect_open_bug("recover-shuts-out-a-briefly-silent-survivor",
                  silent.dht().lineage().root() == recoverer.dht().lineage().root());
}

TEST(ForcedRecovery, LeavesNoOverruledHoldersToAcknowledgeWhatOthersCannotRead) {
  TestNetwork network(24);
  const std::vector<TestPeer*> overruled = network.holders(kKey);
  TestPeer& recoverer = network.stranger_to(kKey);
  for (const TestPeer* other : network.live()) {
    for (const TestPeer* holder : overruled) {
      if (std::ranges::count(overruled, other) == 0) {
        network.world.fabric().partition({holder->host.address()}, {other->host.address()});
      }
    }
  }
  network.world.run_for(15s);
  ASSERT_EQ(network.world.run(recoverer.dht().force_recovery()).failure, std::nullopt);
  network.world.run_for(30s);
  const bool is_saved = network.put(*overruled.front(), kKey, "saved");
  expect_open_bug("complete-answers-during-a-rejoin", !is_saved || network.get(recoverer, kKey) != "");
}

TEST(ForcedRecovery, CallsASurvivorThatItOnlyRemembers) {
  TestNetwork network(32);
  network.put_many(100);
  network.world.run_for(60s);
  TestPeer& recoverer = network.peers[0];
  const auto shares_a_range = [&](const TestPeer& peer) {
    return std::ranges::any_of(peer.dht().status().ranges, [&](const RangeStatus& one) {
      return recoverer.dht().holding(one.range.first).has_value();
    });
  };
  const auto other = std::ranges::find_if_not(network.peers, shares_a_range);
  ASSERT_NE(other, network.peers.end());
  std::ranges::for_each(network.live(), &TestPeer::kill);
  recoverer.start();
  other->start();
  // Gossip could bring them together by chance.
  for (const TestPeer* peer : network.live()) {
    for (const transport::Method news : {kNewsMethod, kFetchMethod}) {
      peer->running->rpc.serve(news, [](const transport::Request& /*ignored*/) {});
    }
  }
  give_up_what_no_live_disk_has(network);

  ASSERT_EQ(network.world.run(recoverer.dht().force_recovery()).failure, std::nullopt);
  ASSERT_EQ(other->dht().lineage().root(), recoverer.dht().lineage().root());
  for (TestPeer* peer : network.live()) {
    peer->kill();
    peer->start();
  }
  network.add();
  network.settle(120s);
  network.expect_nothing_lost();
}

TEST(ForcedRecovery, LetsAFewSurvivorsOfManyFindEachOther) {
  TestNetwork network(170);
  std::ranges::for_each(network.peers | std::views::drop(5), &TestPeer::kill);
  network.world.run_for(12s);
  ASSERT_EQ(network.world.run(network.peers[0].dht().force_recovery()).failure, std::nullopt);
  network.world.run_for(20s);
  network.put_many(500);
  network.expect_nothing_lost();
}

TEST(ForcedRecovery, AfterAPowerCutStartsALaterEraThanTheLastOneDid) {
  TestNetwork network(4);
  std::ranges::for_each(network.peers | std::views::drop(2), &TestPeer::kill);
  ASSERT_EQ(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.size(), 16);
  for (int added = 0; added < 5; ++added) {
    network.add();
  }
  network.world.run_for(2min);
  network.holders(kKey).front()->kill();
  TestPeer& newest = network.add();
  ASSERT_TRUE(network.world.run_until([&] { return !newest.dht().status().ranges.empty(); }, 2min));
  network.world.run(newest.running->store.sync());
  ASSERT_LT(newest.dht().status().ranges.size(), 16);
  std::ranges::for_each(network.live(), &TestPeer::kill);
  newest.start();

  const Recovery recovery = network.world.run(newest.dht().force_recovery());
  ASSERT_FALSE(recovery.rebuilt.empty());
  for (const Range range : recovery.rebuilt) {
    EXPECT_EQ(era_of(newest.dht().holding(range.first).value_or(Holding()).epoch), 2) << range.text();
  }
}

TEST(ForcedRecovery, OverrulesADiskAtWhoseAddressAnEmptyFolderHasStoodIn) {
  TestNetwork network(30);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  TestPeer& back = *holders.front();
  ASSERT_TRUE(network.put(back, kKey, "unread"));
  std::ranges::for_each(holders, &TestPeer::kill);
  const MemoryStore::Contents disk = std::exchange(back.disk, {});
  back.options.contacts = {network.live().front()->host.address()};
  back.start();
  network.world.run_for(15s);
  ASSERT_EQ(network.world.run(back.dht().force_recovery()).failure, std::nullopt);
  network.settle(120s);
  ASSERT_EQ(std::ranges::count(network.holders(kKey), &back), 1);

  back.kill();
  back.disk = disk;
  back.start();
  EXPECT_TRUE(network.world.run_until(
      [&] { return back.dht().overruled_copies().overlap(Range::around(kKey, Range::kMaxDepth)); }, 20s));
  network.settle(120s);
}

TEST(ForcedRecovery, LeavesAnOverruledCopyUntilItHasBeenSetAside) {
  TestNetwork network(30);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  TestPeer& back = *holders.front();
  ASSERT_TRUE(network.put(back, kKey, "unread"));
  std::ranges::for_each(holders, &TestPeer::kill);
  network.world.run_for(15s);
  ASSERT_EQ(network.world.run(network.live().front()->dht().force_recovery()).failure, std::nullopt);
  network.settle(120s);

  back.start();
  // So nothing sets it aside.
  back.running->tasks.cancel_all();
  network.world.run_for(2min);
  ASSERT_TRUE(back.dht().overruled_copies().overlap(Range::around(kKey, Range::kMaxDepth)));
  EXPECT_TRUE(back.stores(kKey));
}

// As it does if it hears of a recovery on its way out.
TEST(LeavingAlone, FailsIfThePeerComesToOweDataMeanwhile) {
  TestNetwork network(6);
  TestPeer& leaver = network.peers.back();
  const Time began = network.world.now();
  bool is_handed_in = false;
  leaver.dht().stay_while([&] { return network.world.now() > began && !is_handed_in; }, [] { return std::nullopt; });
  EXPECT_NE(network.world.run(leaver.dht().leave(leaver.host.clock().now() + 1min)), std::nullopt);
  is_handed_in = true;
  EXPECT_EQ(network.world.run(leaver.dht().leave(leaver.host.clock().now() + 1min)), std::nullopt);
}

// The number of peers, and how many of the others the recovering one reaches.
class BrokenPaths : public ::testing::TestWithParam<std::pair<size_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(Peers, BrokenPaths,
                         ::testing::Values(std::pair(7, 1), std::pair(7, 2), std::pair(12, 4), std::pair(12, 6)));

TEST_P(BrokenPaths, MakeARecoveryRefuseToLeaveOutPeersThatOthersHear) {
  const auto [size, reached] = GetParam();
  TestNetwork network(size);
  network.put_many(100);
  TestPeer& recoverer = network.peers[0];
  for (const TestPeer& peer : network.peers | std::views::drop(1 + reached)) {
    network.world.fabric().partition({recoverer.host.address()}, {peer.host.address()});
  }
  network.world.run_for(10s);
  const Recovery recovery = network.world.run(recoverer.dht().force_recovery());
  EXPECT_TRUE(recovery.rebuilt.empty());
  EXPECT_NE(recovery.failure.value_or("").find("hears it"), std::string::npos);
  network.world.fabric().heal();
  network.settle(120s);
  network.expect_nothing_lost();
  network.put_many(100);
}

TEST(ForcedRecovery, FailsAtAPeerThatHasNotJoined) {
  TestNetwork network(4);
  std::ranges::for_each(network.live(), &TestPeer::kill);
  EXPECT_TRUE(network.world.run(network.add().dht().force_recovery()).failure);
}

TEST(ForcedRecovery, LeavesRangesAloneThatRepairThemselves) {
  TestNetwork network(12);
  network.put_many(50);
  network.holders(kKey).front()->kill();
  const Recovery recovery = network.world.run(network.live().front()->dht().force_recovery());
  EXPECT_TRUE(recovery.rebuilt.empty());
  EXPECT_EQ(recovery.failure, std::nullopt);
  network.settle();
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
