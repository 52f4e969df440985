// A peer says that it is stalled when one of its ranges cannot serve, and not otherwise.
#include "dht/directory/copy_counter.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

CopyCounter::Count count_at(const TestPeer& peer) {
  return CopyCounter(peer.dht().directory()).count(peer.dht().status().awaited);
}

void expect_no_alarm_for(TestNetwork& network, Duration time) {
  const auto is_alarmed = [](const TestPeer* peer) { return peer->dht().status().stalled; };
  for (const Time until = network.world.now() + time; network.world.now() < until; network.world.run_for(200ms)) {
    ASSERT_TRUE(std::ranges::none_of(network.live(), is_alarmed));
  }
}

size_t copies_wanted_at(const TestPeer& peer) {
  return CopyCounter(peer.dht().directory()).count({}, peer.dht().status().makeup).wanted_copies;
}

TEST(WantedCopies, AreThreeOnceOneOfThreePeersIsReplacedElsewhere) {
  TestNetwork network(3);
  network.peers[2].kill();
  network.add();
  network.world.run_for(90s);
  for (const TestPeer* peer : network.live()) {
    EXPECT_EQ(copies_wanted_at(*peer), 3);
  }
}

TEST(WantedCopies, AClientKnowsThemAsTheHoldersDo) {
  for (const size_t size : {3, 4}) {
    TestNetwork network(size);
    // A client would let nobody in.
    const auto add_through_founder = [&](TestPeer& peer) -> TestPeer& {
      peer.kill();
      peer.options.contacts = {network.peers[0].host.address()};
      peer.start();
      return peer;
    };
    const TestPeer& early = network.add_client();
    network.world.run_for(5s);
    network.peers[1].kill();
    network.world.run_for(60s);
    if (size == 3) {
      add_through_founder(network.add());
    }
    network.world.run_for(60s);
    const TestPeer& late = add_through_founder(network.add_client());
    network.world.run_for(5s);
    EXPECT_EQ(copies_wanted_at(early), size);
    EXPECT_EQ(copies_wanted_at(late), size);
  }
}

TEST(WantedCopies, StayFourWhileOneOfFourPeersIsMissingEvenAfterRestarts) {
  TestNetwork network(4);
  network.peers[3].kill();
  for (int round = 0; round < 2; ++round) {
    for (int look = 0; look < 9; ++look) {
      network.world.run_for(10s);
      for (const TestPeer* peer : network.live()) {
        EXPECT_EQ(copies_wanted_at(*peer), 4) << round << " " << look;
      }
    }
    network.peers[0].kill();
    network.peers[0].start();
  }
}

TEST(Stalls, BrokenPathsAreNoStallAndAreNamed) {
  for (const size_t paths : {1, 2}) {
    TestNetwork network(5);
    const std::vector<TestPeer*> holders = network.holders(kKey);
    for (size_t path = 0; path < paths; ++path) {
      network.world.fabric().partition({holders[2 * path]->host.address()}, {holders[(2 * path) + 1]->host.address()});
    }
    expect_no_alarm_for(network, 40s);
    EXPECT_EQ(holders[0]->dht().status().behind_broken_paths, std::vector{holders[1]->dht().self()});
    network.world.fabric().heal();
    network.world.run_for(5s);
    EXPECT_TRUE(holders[0]->dht().status().behind_broken_paths.empty());
  }
}

TEST(Stalls, ARestartOrADeathThatTheNetworkSurvivesIsNoStall) {
  TestNetwork network(5);
  network.peers[1].kill();
  network.peers[1].start();
  expect_no_alarm_for(network, 30s);
  network.peers[2].kill();
  expect_no_alarm_for(network, 30s);
}

TEST(Stalls, APowerCutThatOnePeerDoesNotSurviveIsReportedAndARecoveryLosesNothing) {
  TestNetwork network(5);
  network.put_many(50);
  const PeerId dead = network.peers[4].dht().self().id;
  for (TestPeer& peer : network.peers) {
    peer.kill();
  }
  for (size_t peer = 0; peer < 4; ++peer) {
    network.peers[peer].start();
  }
  network.add_client();
  network.world.run_for(15s);
  ASSERT_EQ(network.get(network.peers[0], network.saved.begin()->first), std::nullopt);
  for (const TestPeer* peer : network.live()) {
    EXPECT_FALSE(count_at(*peer).stalled.empty());
  }
  CopyCounter counter(network.peers[0].dht().directory());
  counter.count(network.peers[0].dht().status().awaited);
  ASSERT_EQ(counter.lost().size(), 1);
  EXPECT_EQ(counter.lost()[0].row.info.id, dead);

  network.peers.back().kill();
  EXPECT_FALSE(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.empty());
  network.settle();
  network.expect_nothing_lost();
  network.world.run_for(5s);
  EXPECT_TRUE(count_at(network.peers[0]).stalled.empty());
}

TEST(Stalls, AQuorumThatALargeNetworkLostInAPowerCutIsReportedEverywhere) {
  TestNetwork network(120);
  network.world.run_for(10s);
  const auto contains_key = [](const RangeStatus& range) { return range.range.contains(kKey); };
  const Status status = network.holders(kKey).front()->dht().status();
  const std::vector<PeerInfo> witnesses = std::ranges::find_if(status.ranges, contains_key)->witnesses;
  for (TestPeer& peer : network.peers) {
    peer.kill();
  }
  for (TestPeer& peer : network.peers) {
    if (peer.host.address() != witnesses.at(0).address && peer.host.address() != witnesses.at(1).address) {
      peer.start();
    }
  }
  network.world.run_for(15s);
  for (const TestPeer* peer : network.live()) {
    ASSERT_FALSE(count_at(*peer).stalled.empty());
  }
  network.world.run_for(60s);
  ASSERT_EQ(network.get(*network.live().front(), kKey), std::nullopt);
  EXPECT_FALSE(count_at(*network.live().front()).stalled.empty());
}

}  // namespace
}  // namespace mosaic::dht::testing
