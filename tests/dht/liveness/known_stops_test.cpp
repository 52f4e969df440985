// Faults after which the network stays busy, as docs/known-issues.md says. Service is each test's expected failure.
// The way out must work, and lose nothing.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "dht/consensus/lineage.h"
#include "tests/dht/replication/machines.h"
#include "tests/dht/replication/regions.h"

namespace mosaic::dht::testing {
namespace {

using Peers = std::vector<TestPeer*>;

constexpr Key kKey{uint64_t{5} << 60};

bool reads_everything(TestNetwork& network, TestPeer& asker) {
  return std::ranges::all_of(network.saved, [&](const auto& saved) {
    const std::optional<std::string> answer = network.get(asker, saved.first);
    EXPECT_EQ(answer.value_or(saved.second), saved.second);
    return answer.has_value();
  });
}

void expect_open_bug(bool is_served) { EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served"); }

void expect_full_service(TestNetwork& network) {
  network.settle(120s);
  network.put_many(20);
  network.expect_nothing_lost();
}

// See journal/rescue.md.
TEST(KnownStops, TwoHoldersDieAndTheOtherTwoCrashASecondLater) {
  TestNetwork network(12);
  const Peers holders = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
  network.put_many(100);
  ASSERT_TRUE(network.put(asker, kKey, "saved"));
  holders[0]->kill();
  holders[1]->kill();
  network.world.run_for(1s);
  for (TestPeer* holder : {holders[2], holders[3]}) {
    holder->kill();
    holder->start();
  }
  network.world.run_for(2min);
  expect_open_bug(reads_everything(network, asker));

  ASSERT_EQ(network.world.run(asker.dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
}

// See journal/five-voters.md.
TEST(KnownStops, AllThreeLonePeersBesideAServerFailAtOnce) {
  TestNetwork network(machines("BCDAAAAAAAA"));
  network.put_many(100);
  const auto lone_peers = network.peers | std::views::take(3);
  std::ranges::for_each(lone_peers, &TestPeer::kill);
  network.world.run_for(2min);
  expect_open_bug(reads_everything(network, network.peers.back()));

  std::ranges::for_each(lone_peers, &TestPeer::start);
  expect_full_service(network);
}

// See journal/five-voters.md.
TEST(KnownStops, TwoOfThreeLonePeersFailTogetherWithOneOfTheServers) {
  TestNetwork network(machines("BCDAAAAAAAA"));
  network.put_many(100);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "saved"));
  const Peers holders = network.holders(kKey);
  const auto on_server = std::ranges::find(holders, "A", [](const TestPeer* peer) { return peer->options.machine; });
  ASSERT_NE(on_server, holders.end());
  const Peers failed = {&network.peers[1], &network.peers[2], *on_server};
  std::ranges::for_each(failed, &TestPeer::kill);
  network.world.run_for(2min);
  expect_open_bug(reads_everything(network, network.peers[0]));

  std::ranges::for_each(failed, &TestPeer::start);
  expect_full_service(network);
}

// See journal/bugs/old-disk-among-strangers.md.
TEST(KnownStops, TwoOfSevenReturnOnDisksFromBeforeTheOthersJoinedAndAThirdStaysOff) {
  TestNetwork network(4);
  network.put_many(50);
  const Peers founders = network.live();
  const MemoryStore::Contents old_disks[] = {founders[0]->disk, founders[1]->disk};
  std::ranges::for_each(founders, &TestPeer::kill);
  std::ranges::for_each(founders, &TestPeer::start);
  expect_full_service(network);
  for (int latecomer = 0; latecomer < 5; ++latecomer) {
    network.add();
  }
  for (TestPeer* founder : {founders[2], founders[3]}) {
    network.world.run_for(1min);
    founder->kill();
  }
  network.world.run_for(2min);
  network.put_many(50);

  const Peers seven = network.live();
  std::ranges::for_each(seven, &TestPeer::kill);
  founders[0]->disk = old_disks[0];
  founders[1]->disk = old_disks[1];
  std::ranges::for_each(seven | std::views::take(6), &TestPeer::start);
  expect_open_bug(network.put(*seven[2], Lineage::kAnchor, "without the operator", 2min));

  ASSERT_EQ(network.world.run(seven[2]->dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
}

// See journal/stalls-and-regions.md.
TEST(KnownStops, DisksStallAsARegionIsLost) {
  TestNetwork network(0);
  add_in_regions(network, repeated("abc", 5));
  network.put_many(100);
  for (TestPeer& peer : network.peers) {
    if (peer.options.region == "a") {
      peer.kill();
    }
  }
  network.peers[1].host.disk().set_stalled(true);
  network.world.run_for(1min);
  expect_open_bug(reads_everything(network, network.peers[2]));

  network.peers[1].host.disk().set_stalled(false);
  expect_full_service(network);
}

}  // namespace
}  // namespace mosaic::dht::testing
