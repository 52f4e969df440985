#include "dht/consensus/replica.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

class EverySize : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Peers, EverySize, ::testing::Values(3, 4, 5, 6, 7, 8, 20));

TEST_P(EverySize, RestartOfAllWithOneDiskWipedLosesNothing) {
  TestNetwork network(GetParam());
  network.put_many(100);
  TestPeer& wiped = *network.holders(network.saved.begin()->first).front();
  for (TestPeer& peer : network.peers) {
    peer.kill();
  }
  wiped.disk = {};
  for (TestPeer& peer : network.peers) {
    peer.start();
  }
  network.settle();
  network.expect_nothing_lost();
  network.put_many(20);
}

TEST_P(EverySize, TwoCrashesAtOnceLoseNothing) {
  TestNetwork network(GetParam());
  network.put_many(100);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  holders[0]->kill();
  holders[1]->kill();
  EXPECT_EQ(network.put(*holders[2], kKey, "after", 5s), GetParam() >= 5);
  holders[0]->start();
  holders[1]->start();
  network.settle();
  network.expect_nothing_lost();
}

TEST_P(EverySize, AnOldDiskNeverAnswersWithOldData) {
  TestNetwork network(GetParam());
  ASSERT_TRUE(network.put(network.peers[0], kKey, "old"));
  TestPeer& returning = *network.holders(kKey).front();
  const MemoryStore::Contents backup = returning.disk;
  ASSERT_TRUE(network.put(network.peers[0], kKey, "new"));
  returning.kill();
  returning.disk = backup;
  returning.start();
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(network.get(returning, kKey).value_or("new"), "new");
    network.world.run_for(50ms);
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, TwoOldDisksInARestartOfAllLoseNothing) {
  TestNetwork network(8);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "old"));
  const std::vector<TestPeer*> holders = network.holders(kKey);
  const MemoryStore::Contents backups[] = {holders[0]->disk, holders[1]->disk};
  ASSERT_TRUE(network.put(network.peers[0], kKey, "new"));
  for (TestPeer& peer : network.peers) {
    peer.kill();
  }
  holders[0]->disk = backups[0];
  holders[1]->disk = backups[1];
  for (TestPeer& peer : network.peers) {
    if (&peer != holders[3]) {
      peer.start();
    }
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, ReadsCarryOnWhileTwoHoldersAreReplaced) {
  TestNetwork network(16);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "value"));
  TestPeer& reader = network.stranger_to(kKey);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  holders[0]->kill();
  holders[2]->kill();
  for (int i = 0; i < 500; ++i) {
    ASSERT_EQ(network.get(reader, kKey, 200ms), "value") << i;
    network.world.run_for(20ms);
  }
  // The second of the two is replaced only after its long silence.
  EXPECT_GE(std::ranges::count_if(network.live(), [](const TestPeer* peer) { return peer->stores(kKey); }), 3);
  EXPECT_TRUE(network.put(reader, kKey, "next", 1s));
  network.settle(16s);
}

TEST(Crashes, APausedHolderAnswersNothingStaleWhenItWakes) {
  TestNetwork network(8);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "old"));
  TestPeer& sleeper = *network.holders(kKey)[1];
  sleeper.host.clock().pause();
  network.world.fabric().isolate(sleeper.host.address());
  ASSERT_TRUE(network.put(network.stranger_to(kKey), kKey, "new"));
  sleeper.host.clock().resume();
  EXPECT_EQ(network.get(sleeper, kKey), std::nullopt);
  network.world.fabric().heal();
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, AHolderThatCannotReceiveIsDropped) {
  TestNetwork network(8);
  TestPeer& deaf = *network.holders(kKey)[1];
  TestPeer& writer = network.stranger_to(kKey);
  for (const TestPeer& peer : network.peers) {
    network.world.fabric().block(peer.host.address(), deaf.host.address());
  }
  EXPECT_TRUE(network.put(writer, kKey, "value", 12s));
}

TEST(Crashes, OneBrokenLinkEvictsNobody) {
  TestNetwork network(8);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  network.world.fabric().partition({holders[1]->host.address()}, {holders[2]->host.address()});
  network.world.run_for(20s);
  EXPECT_EQ(network.holders(kKey), holders);
}

TEST(Crashes, AStallOfEveryPeerEvictsNobody) {
  TestNetwork network(8);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  for (TestPeer& peer : network.peers) {
    peer.host.clock().pause();
  }
  network.world.run_for(20s);
  for (TestPeer& peer : network.peers) {
    peer.host.clock().resume();
    network.world.run_for(100ms);
  }
  network.world.run_for(10s);
  EXPECT_EQ(network.holders(kKey), holders);
}

TEST(Crashes, SilenceDoesNotMakeAPeerFloodTheNetwork) {
  constexpr size_t kWrites = 300;
  TestNetwork network(32);
  TestPeer& peer = network.peers[0];
  size_t sent = 0;
  network.world.fabric().set_filter([&](Address from, Address, std::string_view) {
    sent += from == peer.host.address() ? 1 : 0;
    return from != peer.host.address();
  });
  std::vector<Task<WriteResult>> writes;
  while (writes.size() < kWrites) {
    Batch batch;
    batch.add({Key{network.world.random()()}, "v", Version{1}, "x"});
    writes.push_back(peer.dht().write(batch, {.deadline = peer.host.clock().now() + 15s}));
  }
  network.world.run(when_all(peer.host.clock(), std::move(writes)));
  EXPECT_LT(sent, 8 * kWrites);
}

TEST(Crashes, EveryPeerMayComeBackAtANewAddress) {
  TestNetwork network(7);
  network.put_many(50);
  for (TestPeer& peer : network.peers) {
    peer.kill();
    peer.host.move_to(network.world.new_address());
  }
  for (TestPeer& peer : network.peers) {
    peer.options.contacts = {network.peers[0].host.address()};
    peer.start();
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, DamageIsRepairedAndNeverServed) {
  TestNetwork network(5);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "value"));
  TestPeer& damaged = *network.holders(kKey).front();
  ASSERT_TRUE(damaged.dht().leads(kKey));
  damaged.running->store.lose(Range::around(kKey, 20));
  // Clean-up would otherwise take a lost listing for a removed one.
  EXPECT_FALSE(damaged.dht().leads(kKey));
  EXPECT_EQ(network.get(damaged, kKey), "value");
  network.world.run_for(3s);
  network.settle();
  EXPECT_TRUE(damaged.stores(kKey));
}

TEST(Crashes, AFolderThatAnEarlierVersionOnlyGaveAnIdAnswersForTheSeatAtItsAddress) {
  TestNetwork network(5);
  network.put_many(20);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  network.peers[1].disk = {.entries = {}, .notes = {{"peer-id", std::string(sizeof(PeerId), 'x')}}};
  std::ranges::for_each(network.peers, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, PeersThatHaveSwappedAddressesAreNoWipedDisksOfEachOther) {
  TestNetwork network(12);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  const MemoryStore::Contents old_disk = holders[0]->disk;
  ASSERT_TRUE(network.put(network.peers[0], kKey, "value"));
  std::vector<TestPeer*> outsiders = network.live();
  std::erase_if(outsiders, [](const TestPeer* peer) {
    return std::ranges::any_of(peer->dht().status().ranges,
                               [](const RangeStatus& one) { return one.range.contains(kKey); });
  });
  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  holders[0]->disk = old_disk;
  for (const size_t i : {1, 2}) {
    std::swap(holders[i]->disk, outsiders[i]->disk);
  }
  const std::set late{outsiders[1], outsiders[2], holders[3]};
  for (const bool is_late : {false, true}) {
    for (TestPeer* peer : all) {
      if (late.contains(peer) == is_late) {
        peer->start();
      }
    }
    network.world.run_for(25s);
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, ACopyFromBeforeAWipeStillAnswersForItsSeat) {
  TestNetwork network(4);
  network.put_many(20);
  network.world.run_for(11min);
  TestPeer& peer = network.peers[3];
  const MemoryStore::Contents backup = peer.disk;
  peer.kill();
  peer.disk = {};
  peer.start();
  network.settle();
  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  peer.disk = backup;
  std::ranges::for_each(all, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, AGuardThatMeetsDamageRefusesNothing) {
  TestNetwork network(5);
  TestPeer& damaged = *network.holders(kKey).front();
  bool has_read = false;
  damaged.dht().add_write_guard([&](const Entry& /*entry*/) -> std::optional<std::string> {
    if (std::exchange(has_read, true)) {
      return std::nullopt;
    }
    damaged.running->store.lose(Range::around(kKey, 20));
    return "what the damaged copy seems to hold";
  });
  ASSERT_TRUE(network.put(network.stranger_to(kKey), kKey, "value"));
  EXPECT_TRUE(has_read);
  network.expect_nothing_lost();
}

TEST(Crashes, AFillEndsAlthoughOneOfItsSourcesCannotBeReached) {
  TestNetwork network(5);
  for (uint64_t key = 0; key < 400; ++key) {
    ASSERT_TRUE(network.put(network.peers[0], Key{key}, std::string(30'000, '.')));
  }
  const std::vector<TestPeer*> holders = network.holders(Key{});
  TestPeer& filler = network.stranger_to(Key{});
  network.world.fabric().partition({filler.host.address()}, {holders[2]->host.address()});
  holders[3]->kill();
  EXPECT_TRUE(network.world.run_until([&] { return filler.stores(Key{399}); }, 60s));
}

TEST(Crashes, ComparingCopiesIsPacedUnlessTheRangeWaitsForIt) {
  TestNetwork network(4);
  for (uint64_t key = 0; key < 400; ++key) {
    ASSERT_TRUE(network.put(network.peers[0], Key{key}, std::string(50'000, '.')));
  }
  const auto restart = [](TestPeer* peer) {
    peer->kill();
    peer->options.repair_bytes_per_second = 1'000'000;
    peer->disk.keeps_sums = false;
    peer->start();
  };
  const Time began = network.world.now();
  restart(&network.peers[1]);
  network.settle();
  EXPECT_GT(network.world.now() - began, 10s);

  std::ranges::for_each(network.live(), restart);
  EXPECT_TRUE(network.world.run_until([&] { return network.peers[0].dht().status().ready; }, 10s));
  network.settle();
  network.expect_nothing_lost();
}

TEST(Crashes, WhatAFillerHoldsAheadOfItsCursorDoesNotSlowItDown) {
  TestNetwork network(4);
  for (uint64_t key = 0; key < 400; ++key) {
    ASSERT_TRUE(network.put(network.peers[0], Key{key}, std::string(50'000, '.')));
  }
  TestPeer& filler = network.peers[1];
  filler.kill();
  std::erase_if(filler.disk.entries, [](const auto& entry) { return entry.first.first < Key{380}; });
  filler.options.repair_bytes_per_second = 1'000'000;
  filler.start();
  network.settle(15s);
  EXPECT_TRUE(filler.stores(Key{379}));
}

TEST(Crashes, ARestartCopiesOnlyTheDifference) {
  TestNetwork network(4);
  network.put_many(2000, 1000);
  network.peers[1].kill();
  network.put_many(20, 1000);
  network.peers[1].start();
  network.settle();
  network.expect_nothing_lost();
  EXPECT_LT(network.peers[1].dht().status().repair_bytes_received, 25'000);
}

TEST(Crashes, ARestartWithNothingMissingTakesFewRoundTrips) {
  TestNetwork network(4);
  for (TestPeer& peer : network.peers) {
    for (uint64_t name = 0; name < 100'000; ++name) {
      peer.disk.entries[{kKey, std::to_string(name)}] = {Version{1}, "x"};
    }
  }
  network.world.fabric().set_all_links({.delay = 100ms});
  network.peers[1].kill();
  network.peers[1].start();
  // One round trip for each thousand entries would take 20 s.
  network.settle(10s);
}

TEST(Crashes, OnlyTheOperatorRevivesARangeWithoutAQuorum) {
  TestNetwork network(7);
  network.put_many(50);
  for (size_t i = 3; i < 7; ++i) {
    network.peers[i].kill();
  }
  network.world.run_for(30s);
  EXPECT_EQ(network.get(network.peers[0], kKey), std::nullopt);
  EXPECT_EQ(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.size(), 16);
  std::erase_if(network.saved, [&](const auto& entry) {
    return std::ranges::none_of(network.live(), [&](const TestPeer* peer) { return peer->stores(entry.first); });
  });
  ASSERT_GT(network.saved.size(), 20);
  network.settle();
  network.expect_nothing_lost();
  network.put_many(20);
  EXPECT_TRUE(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.empty());
}

// Each of a dead peer's ranges gets its new epoch in its own time, so a parcel is often sent to it a second time.
TEST(Crashes, WritesToEveryRangeAreSavedSoonAfterTwoDeadHoldersAreDropped) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestNetwork network(32, 1000, seed);
    network.world.run_for(network.world.random().between(12s, 14s));
    const std::vector<TestPeer*> holders = network.holders(Key{network.world.random()()});
    holders[0]->kill();
    holders[1]->kill();
    Batch batch;
    for (uint64_t i = 0; i < 256; ++i) {
      batch.add({Key{i << 56}, "v", Version{1}, "x"});
    }
    std::vector<Task<WriteResult>> writes;
    for (TestPeer* peer : network.live()) {
      writes.push_back(peer->dht().write(batch, {.deadline = peer->host.clock().now() + kLease + 750ms}));
    }
    for (const WriteResult& result : network.world.run(when_all(network.world.clock(), std::move(writes)))) {
      ASSERT_EQ(result.status, WriteResult::Status::saved) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
