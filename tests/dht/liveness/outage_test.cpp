// Deaths and restarts that follow each other closely.
#include "dht/timing.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{uint64_t{1} << 63};

void stop_cleanly(TestNetwork& network, TestPeer& peer) {
  network.world.run(peer.dht().stop());
  peer.kill();
}

std::vector<PeerInfo> members_of(const RangeStatus& range) {
  std::vector<PeerInfo> members = range.serving;
  members.insert(members.end(), range.witnesses.begin(), range.witnesses.end());
  return members;
}

std::map<Range, RangeStatus> ranges_of(TestNetwork& network) {
  std::map<Range, RangeStatus> ranges;
  for (const TestPeer* peer : network.live()) {
    for (const RangeStatus& range : peer->dht().status().ranges) {
      ranges.emplace(range.range, range);
    }
  }
  return ranges;
}

TEST(MassOutage, DeadVotersStillLoseTheirVotes) {
  TestNetwork network(120);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "saved"));
  TestPeer& survivor = *network.holders(kKey).front();
  const std::map<Range, RangeStatus> ranges = ranges_of(network);
  const std::vector<PeerInfo> members = members_of(ranges.at(survivor.dht().holding(kKey)->range));
  const auto kill = [&](const PeerInfo& victim) {
    std::ranges::find(network.peers, victim.address, [](const TestPeer& one) { return one.host.address(); })->kill();
  };
  // Ten deaths that cost no range more than one vote, and this one none.
  std::vector<PeerInfo> taken = members;
  for (const TestPeer* peer : network.live()) {
    const PeerInfo self = peer->dht().self();
    const auto is_shared = [&](const auto& entry) {
      const std::vector<PeerInfo> voters = members_of(entry.second);
      return std::ranges::count(voters, self) > 0 && std::ranges::find_first_of(voters, taken) != voters.end();
    };
    if (taken.size() < members.size() + 10 && std::ranges::none_of(ranges, is_shared)) {
      kill(taken.emplace_back(self));
    }
  }
  network.world.run_for(10s);
  ASSERT_TRUE(survivor.dht().directory().peers().has_mass_outage());

  for (const size_t holder : {2, 3}) {
    kill(members[holder]);
    network.world.run_for(15s);
  }
  kill(members[4]);
  kill(members[5]);
  network.world.run_for(10s);
  EXPECT_EQ(network.get(survivor, kKey), "saved");
  EXPECT_TRUE(network.put(survivor, kKey, "later"));
  network.settle(120s);
}

TEST(MassOutage, APeerThatRestartsRemembersTheTeams) {
  TestNetwork network(kLeastPeersForTeams);
  network.world.run_for(2s);
  network.peers[1].kill();
  network.world.run_for(10s);
  network.peers[2].kill();
  network.peers[2].start();
  network.world.run_for(10s);
  ASSERT_LT(network.peers[2].dht().directory().peer_count(), kLeastPeersForTeams);
  EXPECT_TRUE(network.peers[2].dht().has_teams());
}

// Two holders have died, and no other peer has room for a copy.
class LastTwoHolders : public ::testing::Test {
 protected:
  LastTwoHolders() {
    EXPECT_TRUE(network.put(asker, kKey, "saved"));
    set_others_full(true);
    holders[2]->kill();
    holders[3]->kill();
    network.world.run_for(40s);
  }

  void set_others_full(bool are_full) {
    for (TestPeer* peer : network.live()) {
      peer->running->store.full = are_full && std::ranges::count(holders, peer) == 0;
    }
  }

  std::optional<std::string> read_after_starts() {
    holders[0]->start();
    holders[1]->start();
    network.world.run_for(15s);
    return network.get(asker, kKey);
  }

  TestNetwork network{12};
  std::vector<TestPeer*> holders = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
};

TEST_F(LastTwoHolders, ServeAgainAfterCleanStops) {
  stop_cleanly(network, *holders[0]);
  stop_cleanly(network, *holders[1]);
  EXPECT_EQ(read_after_starts(), "saved");
  set_others_full(false);
  network.settle(120s);
  network.expect_nothing_lost();
}

TEST_F(LastTwoHolders, AreNotTrustedAfterCrashes) {
  holders[0]->kill();
  holders[1]->kill();
  EXPECT_EQ(read_after_starts(), std::nullopt);
}

TEST_F(LastTwoHolders, AreNotTrustedWithACopyThatHadLostData) {
  holders[1]->kill();
  holders[1]->disk.entries.clear();
  holders[0]->running->store.lose(Range::around(kKey, Range::kMaxDepth));
  stop_cleanly(network, *holders[0]);
  EXPECT_EQ(read_after_starts(), std::nullopt);
}

TEST(CleanStop, AFolderThatWasCopiedAfterItAndIsPutBackLaterIsNotTrusted) {
  TestNetwork network(12);
  std::vector<TestPeer*> others = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
  TestPeer& restored = *others.back();
  others.pop_back();
  ASSERT_TRUE(network.put(asker, kKey, "old"));
  stop_cleanly(network, restored);
  const MemoryStore::Contents copied = restored.disk;
  restored.start();
  network.settle();
  ASSERT_TRUE(network.put(asker, kKey, "new"));

  for (TestPeer* peer : network.live()) {
    peer->running->store.full = !peer->stores(kKey);
  }
  others[0]->kill();
  others[1]->kill();
  network.world.run_for(40s);
  others[2]->kill();
  stop_cleanly(network, restored);
  restored.disk = copied;
  restored.start();
  network.world.run_for(60s);
  EXPECT_EQ(network.get(asker, kKey), std::nullopt);
}

TEST(CleanStop, TwoHoldersMayRestartAsTheOtherTwoDie) {
  TestNetwork network(12);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  TestPeer& asker = network.stranger_to(kKey);
  ASSERT_TRUE(network.put(asker, kKey, "before"));
  holders[0]->kill();
  holders[1]->kill();
  stop_cleanly(network, *holders[2]);
  stop_cleanly(network, *holders[3]);
  holders[2]->start();
  holders[3]->start();
  EXPECT_EQ(network.get(asker, kKey, 20s), "before");
  EXPECT_TRUE(network.put(asker, kKey, "after"));
}

TEST(CleanStop, ThePeerThenStoresAndAnswersNothing) {
  TestNetwork network(7);
  TestPeer& holder = *network.holders(kKey).back();
  ASSERT_TRUE(holder.dht().is_current(kKey));
  network.world.run(holder.dht().stop());
  EXPECT_FALSE(holder.dht().is_current(kKey));
  network.put(network.stranger_to(kKey), kKey, "late", 1s);
  EXPECT_FALSE(holder.stores(kKey));
}

TEST(CleanStop, NoWriteWaitsOutTheLeaseOfTheRunThatStopped) {
  TestNetwork network(7);
  TestPeer& holder = *network.holders(kKey).back();
  TestPeer& writer = network.stranger_to(kKey);
  stop_cleanly(network, holder);
  holder.start();
  EXPECT_TRUE(network.put(writer, kKey, "soon", kLease / 3));
}

}  // namespace
}  // namespace mosaic::dht::testing
