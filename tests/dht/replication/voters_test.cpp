// Who keeps a vote while peers fall silent, leave and come back.
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

void restart_on(TestPeer& peer, const MemoryStore::Contents& disk) {
  peer.kill();
  peer.disk = disk;
  peer.start();
}

TEST(Voters, TwoOldDisksOfFourAndAPeerThatWasOffDecideNoEpochAgain) {
  for (const Duration absence : {35s, 90s}) {
    TestNetwork network(4);
    std::deque<TestPeer>& peers = network.peers;
    ASSERT_TRUE(network.put(peers[0], kKey, "old"));
    const MemoryStore::Contents backups[] = {peers[0].disk, peers[1].disk};
    peers[3].kill();
    network.world.run_for(absence);
    peers[2].kill();
    peers[3].start();
    const bool is_saved = network.put(peers[0], kKey, "new", 30s);

    peers[3].kill();
    restart_on(peers[0], backups[0]);
    restart_on(peers[1], backups[1]);
    peers[2].start();
    network.world.run_for(20s);
    EXPECT_FALSE(is_saved && network.get(peers[0], kKey) == "old");
    peers[3].start();
    network.settle();
    if (is_saved) {
      network.expect_nothing_lost();
    }
    network.put_many(20);
  }
}

TEST(Voters, ThreeThatAreLeftOfFourRestartAndAnswerReadsThroughACrash) {
  TestNetwork network(4);
  network.put_many(20);
  network.peers[3].kill();
  network.world.run_for(60s);
  for (TestPeer* peer : network.live()) {
    peer->kill();
    peer->start();
  }
  network.settle();
  ASSERT_TRUE(network.put(network.peers[0], kKey, "value"));
  network.peers[2].kill();
  network.world.run_for(30s);
  EXPECT_EQ(network.get(network.peers[0], kKey), "value");
}

TEST(Voters, ANetworkOfThreeReplacesOneDeadPeerAfterAnother) {
  for (const Duration delay : {0s, 10s, 60s}) {
    TestNetwork network(3);
    for (size_t dead = 0; dead < 3; ++dead) {
      network.put_many(20);
      network.peers[dead].kill();
      network.world.run_for(delay);
      network.add();
      network.settle();
      network.world.run_for(90s);
    }
    network.expect_nothing_lost();
  }
}

TEST(Voters, OneOfThreeThatWasReplacedGetsAVoteAgainWhenItReturns) {
  TestNetwork network(3);
  network.world.fabric().isolate(network.peers[0].host.address());
  network.add();
  network.world.run_for(10s);
  network.world.fabric().heal();
  network.settle(120s);
  // Two voters of three would go on here, and two of four may not.
  network.peers[1].kill();
  network.peers[0].kill();
  network.world.run_for(10s);
  EXPECT_EQ(network.get(network.peers[2], kKey), std::nullopt);
}

TEST(Voters, OneOfFourMayDieWhileAnotherIsCutOffForHalfAMinute) {
  TestNetwork network(4);
  network.put_many(20);
  network.world.fabric().isolate(network.peers[3].host.address());
  network.world.run_for(35s);
  network.peers[2].kill();
  network.world.fabric().heal();
  network.settle();
  network.expect_nothing_lost();
}

TEST(Voters, OneOfFourMayStopWhileAnotherIsOffForHalfAMinute) {
  TestNetwork network(4);
  network.put_many(20);
  network.peers[3].kill();
  network.world.run_for(35s);
  network.peers[2].kill();
  network.peers[3].start();
  network.settle();
  network.put_many(20);
  network.expect_nothing_lost();
}

TEST(Voters, AnOldDiskAndAPeerThatWasWipedLongAgoDecideNoEpochAgain) {
  TestNetwork network(3);
  std::deque<TestPeer>& peers = network.peers;
  const MemoryStore::Contents backup = peers[0].disk;
  const RangeStatus first = peers[2].dht().status().ranges.front();
  peers[2].kill();
  while (peers.size() < 40) {
    network.add();
  }
  network.world.run_for(3min);
  network.put_many(100);
  peers[1].options.contacts = {peers[5].host.address()};
  peers[1].kill();
  network.world.run_for(1min);
  peers[1].disk = {};
  peers[1].start();
  network.world.run_for(1min);

  // These two hear the rest of the network only later.
  restart_on(peers[0], backup);
  peers[2].start();
  for (size_t other = 3; other < peers.size(); ++other) {
    network.world.fabric().partition({peers[0].host.address(), peers[2].host.address()}, {peers[other].host.address()});
  }
  // The network's ranges have all split since.
  const auto has_forked = [&] {
    return std::ranges::any_of(peers[2].dht().status().ranges, [&](const RangeStatus& range) {
      return range.range.depth == first.range.depth && range.epoch > first.epoch;
    });
  };
  EXPECT_FALSE(network.world.run_until(has_forked, 20s));
  network.world.fabric().heal();
  network.world.run_for(30s);
  network.expect_nothing_lost();
}

TEST(Voters, ABrokenPathCostsNoVote) {
  for (size_t other = 1; other < 5; ++other) {
    TestNetwork network(5);
    network.put_many(50);
    network.world.fabric().partition({network.peers[0].host.address()}, {network.peers[other].host.address()});
    network.world.run_for(90s);
    for (const TestPeer& peer : network.peers) {
      for (const RangeStatus& range : peer.dht().status().ranges) {
        EXPECT_EQ(range.serving.size() + range.witnesses.size(), 5);
      }
    }
    network.peers[0].kill();
    network.peers[(other % 4) + 1].kill();
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(Voters, APeerThatKeepsCrashingSoonAfterItsStartHoldsUpWritesOnlyOnce) {
  for (const Duration lifetime : {500ms, 2000ms, 2900ms}) {
    TestNetwork network(7, 4);
    TestPeer& crasher = *network.holders(kKey)[1];
    TestPeer& writer = network.stranger_to(kKey);
    const Time began = network.world.now();
    for (uint64_t run = 0; network.world.now() < began + 90s; ++run) {
      crasher.kill();
      crasher.start();
      const Time dies_at = network.world.now() + lifetime;
      if (network.world.now() > began + 5s) {
        const WriteOptions options{.deadline = writer.host.clock().now() + 400ms};
        ASSERT_EQ(network.world.run(writer.dht().write(network.spread_over_ring(64), options)).status,
                  WriteResult::Status::saved)
            << run;
      }
      network.world.run_for(dies_at - network.world.now());
    }
    network.settle();
  }
}

TEST(Voters, APeerThatCannotSyncHoldsUpNoRestartOfAll) {
  for (const size_t size : {4, 5, 6, 10}) {
    TestNetwork network(size);
    network.put_many(50);
    TestPeer& broken = network.peers.back();
    broken.running->store.full = broken.running->store.fails_syncs = true;
    network.put_many(100);
    network.world.run_for(90s);
    // Five voters or fewer have none to spare.
    EXPECT_EQ(broken.dht().status().ranges.empty(), size > 5) << size;
    for (TestPeer* peer : network.live()) {
      peer->kill();
      peer->start();
    }
    broken.running->store.full = broken.running->store.fails_syncs = true;
    network.world.run_for(10s);
    EXPECT_TRUE(network.put(network.peers[0], kKey, "value")) << size;

    broken.running->store.full = broken.running->store.fails_syncs = false;
    network.world.run_for(60s);
    EXPECT_FALSE(broken.dht().status().ranges.empty()) << size;
    network.expect_nothing_lost();
  }
}

TEST(Voters, APeerThatCouldNotSyncMakesUpTheMajorityOnceItCan) {
  for (const Duration full_for : {20s, 200s}) {
    TestNetwork network(5);
    network.put_many(50);
    MemoryStore& broken = network.peers.back().running->store;
    broken.full = broken.fails_syncs = true;
    network.put_many(100);
    network.world.run_for(full_for);
    network.peers[1].kill();
    network.peers[2].kill();
    network.world.run_for(6s);
    broken.full = broken.fails_syncs = false;
    network.settle(70s);
    network.put_many(20);
    network.expect_nothing_lost();
  }
}

class LeaveAfterDeaths : public ::testing::TestWithParam<std::tuple<size_t, int>> {};
INSTANTIATE_TEST_SUITE_P(PeersAndSeconds, LeaveAfterDeaths,
                         ::testing::Combine(::testing::Values(4, 5, 6, 7, 9), ::testing::Values(0, 2, 4)));

TEST_P(LeaveAfterDeaths, CostsNoQuorum) {
  const auto [size, seconds] = GetParam();
  TestNetwork network(size);
  for (size_t dead = 1; dead <= (std::min(size, kVoters) - 1) / 2; ++dead) {
    network.peers[size - dead].kill();
  }
  network.world.run_for(seconds * 1s);
  TestPeer& leaver = network.peers[1];
  if (!network.world.run(leaver.dht().leave(leaver.host.clock().now() + 60s))) {
    leaver.kill();
  }
  network.settle();
  network.put_many(100);
}

TEST(Voters, ReadsGoOnIfAllDisksFillDuringWrites) {
  TestNetwork network(5);
  network.put_many(50);
  const auto set_full = [&](bool are_full) {
    for (TestPeer& peer : network.peers) {
      peer.running->store.full = peer.running->store.fails_syncs = are_full;
    }
  };
  for (TestPeer& peer : network.peers) {
    peer.running->store.sync_time = [] { return 100ms; };
    peer.running->store.fails_syncs = true;
  }
  for (uint64_t range = 0; range < 16; ++range) {
    ASSERT_FALSE(network.put(network.peers[0], Key{range << 60}, "unsaved", 1ms));
  }
  set_full(true);
  network.world.run_for(1min);
  network.expect_nothing_lost();

  set_full(false);
  network.settle(2min);
  network.put_many(20);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
