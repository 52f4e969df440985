#include <ranges>

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

size_t ranges_held(const TestPeer& peer) {
  return std::ranges::count(peer.dht().status().ranges, "serving", &RangeStatus::role);
}

std::optional<std::string> leave(TestNetwork& network, TestPeer& peer, Duration patience = 30s) {
  auto refusal = network.world.run(peer.dht().leave(peer.host.clock().now() + patience));
  if (!refusal) {
    peer.kill();
  }
  return refusal;
}

TEST(Placement, FoundingSpreadsRangesEvenlyOverMachinesAndRegions) {
  simulated::SeededRandom random(1);
  std::vector<PeerInfo> roster;
  roster.reserve(600);
  for (uint32_t i = 0; i < 600; ++i) {
    roster.push_back({PeerId{random()}, Incarnation{random()}, {i, 1}, i % 12, i % 3});
  }
  std::map<PeerId, int> held;
  const std::vector<Config> configs = deal_ranges(roster);
  for (const Config& config : configs) {
    std::set<uint32_t> machines;
    std::set<uint32_t> regions;
    for (const PeerInfo& holder : config.peers(Role::serving)) {
      ++held[holder.id];
      machines.insert(holder.machine);
      regions.insert(holder.region);
    }
    ASSERT_EQ(machines.size(), 4);
    ASSERT_EQ(regions.size(), 3);
    ASSERT_EQ(config.voter_count(), 7);
  }
  const double mean = 4.0 * static_cast<double>(configs.size()) / 600;
  EXPECT_LT(std::ranges::max(held | std::views::values), 2 * mean);
}

TEST(Placement, ANetworkGrowsFromThreePeersByJoins) {
  TestNetwork network(3);
  network.put_many(200);
  while (network.peers.size() < 32) {
    network.add();
  }
  network.world.run_for(90s);
  network.settle();
  network.expect_nothing_lost();
  for (const TestPeer& peer : network.peers) {
    EXPECT_GE(ranges_held(peer), 4);
    EXPECT_LE(ranges_held(peer), 11);
  }
  size_t copies = 0;
  for (const TestPeer& peer : network.peers) {
    copies += peer.disk.entries.size();
  }
  EXPECT_EQ(copies, 4 * network.saved.size());
}

TEST(Placement, LosingAWholeMachineLosesNothing) {
  TestNetwork network(12, 3);
  network.put_many(100);
  for (size_t i = 1; i < 12; i += 3) {
    network.peers[i].kill();
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Placement, PeersLeaveDownToThreeAndTheRestCanRestart) {
  TestNetwork network(8);
  network.put_many(100);
  for (size_t i = 7; i >= 3; --i) {
    ASSERT_EQ(leave(network, network.peers[i]), std::nullopt);
    ASSERT_TRUE(network.put(network.peers[0], Key{i << 60}, "at once", 500ms));
    network.expect_nothing_lost();
  }
  EXPECT_NE(leave(network, network.peers[2]), std::nullopt);
  for (TestPeer* peer : network.live()) {
    peer->kill();
    peer->start();
  }
  network.settle();
  network.expect_nothing_lost();
}

Task<> read_forever(TestPeer* reader) {
  Clock& clock = reader->host.clock();
  while (true) {
    co_await reader->dht().reads().read(kGetValue, Key{1000}, {}, clock.now() + 1s);
    co_await Sleep(clock, 20ms);
  }
}

// As a share of the time that one holder would take to send the leaver's only range with data, at the full rate.
double time_to_leave(bool searches_queue) {
  constexpr uint64_t kRate = 200'000;
  TestNetwork network(8);
  for (TestPeer* peer : network.live()) {
    peer->kill();
    peer->options.repair_bytes_per_second = kRate;
    peer->options.balance = false;
    peer->start();
  }
  network.settle();
  for (uint64_t key = 0; key < 400; ++key) {
    EXPECT_TRUE(network.put(network.peers[0], Key{key}, std::string(10'000, '.')));
  }
  const std::vector<TestPeer*> holders = network.holders(Key{});
  TaskScope readers;
  // A lone reader might favour the leaver, which is no source.
  for (TestPeer* reader : network.live()) {
    readers.spawn(read_forever(reader));
  }
  // Much slower holders would be suspended, and a range that lacks a copy is right to hurry.
  for (TestPeer* holder : holders) {
    holder->host.clock().set_cost_of_reading(searches_queue ? 80us : 1us);
  }
  const auto alone = static_cast<double>(holders.back()->running->store.bytes_in({})) / kRate;
  const Time began = network.world.now();
  EXPECT_EQ(leave(network, *holders.back()), std::nullopt);
  const std::chrono::duration<double> taken = network.world.now() - began;
  network.expect_nothing_lost();
  return taken.count() / alone;
}

TEST(Placement, ALeaversRangeIsCopiedFromAllItsHoldersAtTheFullRepairRate) { EXPECT_LT(time_to_leave(false), 0.5); }

TEST(Placement, ALeaversRangeIsCopiedGentlyWhileSearchesQueue) { EXPECT_GT(time_to_leave(true), 0.7); }

TEST(Placement, ANewcomerThatLeavesAtOnceLeavesNoSeatBehind) {
  TestNetwork network(5);
  // Readmitting a restarted holder waits out a lease, and the same proposals recruit the newcomer.
  network.peers[1].kill();
  TestPeer& newcomer = network.add();
  network.world.run_for(300ms);
  network.peers[1].start();
  network.world.run_for(700ms);
  const PeerInfo gone = newcomer.dht().self();
  ASSERT_EQ(leave(network, newcomer), std::nullopt);
  network.world.run_for(3s);
  for (const RangeStatus& range : network.peers[0].dht().status().ranges) {
    EXPECT_EQ(std::ranges::count(range.witnesses, gone), 0);
  }
}

TEST(Placement, AFullPeerShedsItsRangesAndWritesGoOn) {
  TestNetwork network(8);
  network.put_many(50);
  network.peers[3].running->store.full = true;
  network.put_many(50);
  network.world.run_for(30s);
  EXPECT_EQ(ranges_held(network.peers[3]), 0);
  network.settle();
  network.expect_nothing_lost();
}

TEST(Placement, AFullNetworkKeepsItsDataAndTakesWritesAgainOncePeersJoin) {
  TestNetwork network(8);
  network.put_many(50);
  for (TestPeer& peer : network.peers) {
    peer.running->store.full = true;
  }
  EXPECT_FALSE(network.put(network.peers[0], Key{1}, "no room"));
  network.expect_nothing_lost();
  for (size_t joined = 0; joined < kHolders; ++joined) {
    network.add();
  }
  network.world.run_for(60s);
  network.put_many(50);
  network.expect_nothing_lost();
}

TEST(Placement, AFullPeerOfThreeTakesDeletionsAfterARestartThoughItCannotFill) {
  TestNetwork network(3);
  TestPeer& full = *network.holders(Key{}).back();
  TestPeer& writer = *network.holders(Key{}).front();
  ASSERT_TRUE(network.put(writer, Key{1}, "value"));
  full.running->store.full = true;
  ASSERT_FALSE(network.put(writer, Key{2}, "only the others have room", 1s));
  full.kill();
  full.start();
  full.running->store.full = full.running->store.takes_deletions = true;
  network.world.run_for(60s);
  EXPECT_TRUE(network.put(writer, Key{1}, "", 1s));
  EXPECT_LT(writer.dht().status().ranges.front().epoch, kFirstEpoch + 9);
}

TEST(Placement, ALargerPeerTakesMoreRanges) {
  TestNetwork network(16);
  network.peers[5].kill();
  network.peers[5].options.capacity = 3;
  network.peers[5].start();
  network.world.run_for(120s);
  EXPECT_GE(ranges_held(network.peers[5]), 15);
}

TEST(Placement, AHotKeyGainsHoldersAndLosesThemWhenItCools) {
  constexpr Key kHot{42};
  TestNetwork network(24);
  ASSERT_TRUE(network.put(network.peers[0], kHot, "popular"));
  for (const Time until = network.world.now() + 20s; network.world.now() < until;) {
    ASSERT_EQ(network.get(network.peers[network.world.random().below(24)], kHot), "popular");
    network.world.run_for(500us);
  }
  EXPECT_GE(network.holders(kHot).size(), 9);
  network.world.run_for(60s);
  EXPECT_EQ(network.holders(kHot).size(), 4);
}

TEST(Placement, AnIdleNetworkDecidesNoEpochs) {
  TestNetwork network(32);
  network.put_many(300);
  network.world.run_for(60s);
  const auto epochs = [&] {
    uint64_t total = 0;
    for (const TestPeer& peer : network.peers) {
      total += peer.dht().status().epochs_decided;
    }
    return total;
  };
  const uint64_t before = epochs();
  network.world.run_for(120s);
  EXPECT_EQ(epochs(), before);
}

}  // namespace
}  // namespace mosaic::dht::testing
