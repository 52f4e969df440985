// Faults after which the network stays busy, as docs/known-issues.md says. Service is each test's expected failure.
// The way out must work, and lose nothing.
#include <ranges>

#include "dht/consensus/lineage.h"
#include "runtime/simulated/stutter.h"
#include "tests/dht/liveness/service.h"
#include "tests/dht/replication/machines.h"
#include "tests/dht/replication/regions.h"
#include "tests/open_bug.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{uint64_t{5} << 60};

void stop_cleanly(TestNetwork& network, TestPeer& peer) {
  network.world.run(peer.dht().stop());
  peer.kill();
}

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
  expect_open_bug("two-holders-die-and-two-crash", reads_everything(network, asker));

  ASSERT_EQ(network.world.run(asker.dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
}

TEST(KnownStops, AllThreeLonePeersBesideAServerFailAtOnce) {
  TestNetwork network(machines("BCDAAAAAAAA"));
  network.put_many(100);
  const auto lone_peers = network.peers | std::views::take(3);
  std::ranges::for_each(lone_peers, &TestPeer::kill);
  network.world.run_for(2min);
  expect_open_bug("three-of-five-voters-fail-together", reads_everything(network, network.peers.back()));

  std::ranges::for_each(lone_peers, &TestPeer::start);
  expect_full_service(network);
}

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
  expect_open_bug("three-of-five-voters-fail-together", reads_everything(network, network.peers[0]));

  std::ranges::for_each(failed, &TestPeer::start);
  expect_full_service(network);
}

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
  expect_open_bug("old-disk-among-strangers", network.put(*seven[2], Lineage::kAnchor, "without the operator", 2min));

  ASSERT_EQ(network.world.run(seven[2]->dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
}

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
  expect_open_bug("K20-slow-syncs-and-one-death", reads_everything(network, network.peers[2]));

  network.peers[1].host.disk().set_stalled(false);
  expect_full_service(network);
}

TEST(KnownStops, ALonePeerBesideAServerDoesNotReturnFromAPowerCut) {
  TestNetwork network(machines("BCDAAAAAAAA"));
  network.put_many(100);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  std::ranges::for_each(network.peers | std::views::drop(1), &TestPeer::start);
  network.world.run_for(2min);
  expect_open_bug("K19-power-cut-and-one-death", reads_everything(network, network.peers[1]));

  ASSERT_EQ(network.world.run(network.peers[1].dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
}

// Of seven peers, two stop cleanly as two others die. Returns whether the five serve again.
bool serve_after_clean_starts(int starts) {
  TestNetwork network(7);
  network.put_many(100);
  TestPeer& first = network.peers[3];
  TestPeer& second = network.peers[4];
  std::ranges::for_each(network.peers | std::views::drop(5), &TestPeer::kill);
  stop_cleanly(network, second);
  while (starts-- > 0) {
    stop_cleanly(network, first);
    first.start();
    network.world.run_for(4s);
  }
  second.start();
  network.world.run_for(2min);
  const bool is_served = reads_everything(network, network.peers[0]);

  std::ranges::for_each(network.peers | std::views::drop(5), &TestPeer::start);
  expect_full_service(network);
  return is_served;
}

TEST(KnownStops, APeerRestartsCleanlyTwiceWithoutAQuorum) {
  EXPECT_TRUE(serve_after_clean_starts(1));
  expect_open_bug("clean-stop-is-forgotten", serve_after_clean_starts(2));
}

// One holder stops cleanly as two die, and returns after the last has died too. Returns whether its copy is served.
bool serves_after_a_clean_stop_of(Duration absence) {
  TestNetwork network(11);
  const Peers holders = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
  EXPECT_TRUE(network.put(asker, kKey, "saved"));
  const auto set_others_full = [&](bool is_full) {
    for (TestPeer* peer : network.live()) {
      peer->running->store.full = is_full && !peer->stores(kKey);
    }
  };
  set_others_full(true);
  holders[0]->kill();
  holders[1]->kill();
  stop_cleanly(network, *holders[2]);
  network.world.run_for(absence);
  holders[3]->kill();
  set_others_full(false);
  holders[2]->start();
  network.world.run_for(2min);
  const bool is_served = reads_everything(network, asker);

  EXPECT_EQ(network.world.run(asker.dht().force_recovery()).failure, std::nullopt);
  expect_full_service(network);
  return is_served;
}

TEST(KnownStops, TheLastCopyReturnsFromACleanStopWithoutItsVote) {
  EXPECT_TRUE(serves_after_a_clean_stop_of(12s));
  expect_open_bug("clean-stop-is-forgotten", serves_after_a_clean_stop_of(60s));
}

TEST(KnownStops, ThreePeersRestartAndOneCannotSync) {
  TestNetwork network(3);
  network.put_many(100);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  std::ranges::for_each(network.peers, &TestPeer::start);
  MemoryStore& store = network.peers[2].running->store;
  store.full = store.fails_syncs = true;
  network.world.run_for(2min);
  expect_open_bug("full-disk-among-three-stops-searches", reads_everything(network, network.peers[0]));

  store.full = store.fails_syncs = false;
  network.world.run_for(15s);
  network.put_many(20);
  network.expect_nothing_lost();
}

// Their plans overlap, so none of them sees that another has resigned.
bool reads_while_all_disks_fail(uint64_t seed) {
  TestNetwork network(5, 5, seed);
  network.put_many(50);
  network.world.fabric().set_all_links({.delay = 40ms});
  const auto set_failing = [&](bool do_fail) {
    for (TestPeer& peer : network.peers) {
      peer.running->store.fails_syncs = do_fail;
    }
  };
  set_failing(true);
  for (uint64_t range = 0; range < 16; ++range) {
    EXPECT_FALSE(network.put(network.peers[0], Key{range << 60}, "unsaved", 1ms));
  }
  network.world.run_for(1min);
  const bool reads = reads_everything(network, network.peers[0]);

  set_failing(false);
  expect_full_service(network);
  return reads;
}

// It takes a race, which not every seed has.
TEST(KnownStops, TheDisksOfDistantPeersFailTogether) {
  expect_open_bug("full-disks-everywhere-stop-reads",
                  std::ranges::all_of(std::views::iota(1U, 9U), reads_while_all_disks_fail));
}

// Of a range with three holders, in a network without room. Returns whether the range takes a deletion afterwards.
bool deletes_after_a_holders_absence(Duration absence) {
  TestNetwork network(11);
  const Peers holders = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
  EXPECT_TRUE(network.put(asker, kKey, "saved"));
  const auto fill_all = [&] {
    for (TestPeer* peer : network.live()) {
      peer->running->store.full = peer->running->store.takes_deletions = true;
    }
  };
  fill_all();
  holders[0]->kill();
  network.world.run_for(1min);
  EXPECT_TRUE(network.put(asker, kKey, ""));
  stop_cleanly(network, *holders[1]);
  network.world.run_for(absence);
  holders[1]->start();
  fill_all();
  return network.put(asker, kKey, "", 2min);
}

TEST(KnownStops, AHolderOfAFullNetworkIsOffForAMinute) {
  EXPECT_TRUE(deletes_after_a_holders_absence(1s));
  expect_open_bug("full-holder-is-not-taken-back", deletes_after_a_holders_absence(1min));
}

TEST(KnownStops, TheMachineWithMostPeersGetsABadLineBesideTwoLonePeers) {
  TestNetwork network(machines("BCAAAAAAAA"));
  network.put_many(100);
  const auto set_lines = [&](simulated::Line::Quality quality) {
    for (TestPeer& peer : network.peers | std::views::drop(2)) {
      peer.host.line().set_quality(quality);
    }
  };
  set_lines({.mtu = 700});
  network.world.run_for(1min);
  expect_open_bug("slow-machine-with-most-votes", network.put(network.peers[0], kKey, std::string(2000, '.'), 1min));

  set_lines({});
  network.saved.erase(kKey);
  expect_full_service(network);
}

Task<> leave(TestPeer* peer, bool* has_left) {
  *has_left = !co_await peer->dht().leave(peer->host.clock().now() + 10min);
}

// The other voters of a range's majority die just after its first holder has begun to leave.
bool serves_after_a_recovery_in(Duration wait) {
  TestNetwork network(12);
  network.put_many(200);
  TestPeer& leaver = *network.holders(kKey).front();
  const Epoch before = leaver.dht().holding(kKey).value().epoch;
  bool has_left = false;
  TaskScope leaving;
  leaving.spawn(leave(&leaver, &has_left));
  EXPECT_TRUE(network.world.run_until([&] { return leaver.dht().holding(kKey).value().epoch > before; }));
  const std::vector<RangeStatus> ranges = leaver.dht().status().ranges;
  const RangeStatus& range = *std::ranges::find_if(ranges, [](const auto& one) { return one.range.contains(kKey); });
  for (TestPeer* peer : network.live()) {
    const PeerInfo& self = peer->dht().self();
    if (peer != &leaver && (std::ranges::count(range.serving, self) > 0 || self == range.witnesses.front())) {
      peer->kill();
    }
  }
  network.world.run_for(wait);
  const Peers survivors = network.live();
  TestPeer& recoverer = *(survivors.front() != &leaver ? survivors.front() : survivors.back());
  EXPECT_EQ(network.world.run(recoverer.dht().force_recovery()).failure, std::nullopt);
  network.world.run_for(1min);
  return saves_everywhere(network, recoverer);
}

TEST(KnownStops, ARecoveryBeginsASecondAfterDeathsBesideALeaver) {
  EXPECT_TRUE(serves_after_a_recovery_in(5s));
  expect_open_bug("prompt-recover-skips-a-leavers-range", serves_after_a_recovery_in(1s));
}

// Whether a lone peer that stutters is gone after half a minute.
bool leaves_beside_a_lone_peer(bool that_stutters, uint64_t seed) {
  TestNetwork network(machines("AAABC"), seed);
  network.put_many(100);
  const auto write_for = [&](Duration length) {
    for (const Time end = network.world.now() + length; network.world.now() < end; network.world.run_for(50ms)) {
      network.put(network.peers[0], Key{network.world.random()()}, "load");
    }
  };
  const auto stutter = [&](TestPeer& peer) {
    return std::make_unique<simulated::Stutter>(network.world.clock(), std::vector{&peer.host}, 900ms, 980ms);
  };
  auto other = stutter(network.peers[4]);
  write_for(12s);
  const auto own = stutter(network.peers[3]);
  write_for(20s);
  if (!that_stutters) {
    other.reset();
  }
  bool has_left = false;
  TaskScope leaving;
  leaving.spawn(leave(&network.peers[3], &has_left));
  write_for(30s);
  return has_left;
}

TEST(KnownStops, OneOfTwoSlowLonePeersLeaves) {
  EXPECT_TRUE(leaves_beside_a_lone_peer(false, 1));
  // Whether it shows depends on the draw, which any change to the peers alters.
  const auto left = std::ranges::count_if(std::views::iota(1U, 9U), std::bind_front(leaves_beside_a_lone_peer, true));
  ASSERT_GE(left, 5);
  if (left < 8 && !HasFailure()) {
    GTEST_SKIP() << "expected failure: leave-crawls-beside-a-second-slow-machine";
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
