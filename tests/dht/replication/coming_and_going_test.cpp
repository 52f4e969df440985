#include <gtest/gtest-spi.h>

#include "dht/context.h"
#include "dht/routing_methods.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

// Each stops as soon as it has left. Returns how many did.
size_t leave_together(TestNetwork& network, const std::vector<TestPeer*>& leavers, Duration within) {
  std::vector<std::optional<std::optional<std::string>>> outcomes(leavers.size());
  const auto leave = [](TestPeer* peer, std::optional<std::optional<std::string>>* outcome) -> Task<> {
    outcome->emplace(co_await peer->dht().leave(peer->host.clock().now() + 10min));
  };
  TaskScope tasks;
  for (size_t i = 0; i < leavers.size(); ++i) {
    tasks.spawn(leave(leavers[i], &outcomes[i]));
  }
  size_t left = 0;
  for (const Time until = network.world.now() + within; network.world.now() < until && tasks.size() > 0;) {
    network.world.run_for(1ms);
    for (size_t i = 0; i < leavers.size(); ++i) {
      if (outcomes[i] && !*outcomes[i] && leavers[i]->running) {
        leavers[i]->kill();
        ++left;
      }
    }
  }
  EXPECT_EQ(tasks.size(), 0) << "leaves are still under way";
  return left;
}

TEST(LeavingTogether, StopsAtThreePeers) {
  for (const size_t size : {4, 5}) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      TestNetwork network(size, 1000, seed);
      network.put_many(20);
      const std::vector<TestPeer*> all = network.live();
      EXPECT_EQ(leave_together(network, {all.begin() + 2, all.end()}, 20s), size - 3) << size << " " << seed;
      network.settle();
      network.expect_nothing_lost();
    }
  }
}

TEST(LeavingTogether, EndsThoughTheVotersThatALeaverKnowsHaveLeftToo) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestNetwork network(40, 1000, seed);
    network.put_many(20);
    const std::vector<TestPeer*> all = network.live();
    EXPECT_EQ(leave_together(network, {all.begin() + 8, all.end()}, 60s), 32) << seed;
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(LeavingAlone, IsHeardOfWithoutGossip) {
  TestNetwork network(5);
  TestPeer& leaver = network.peers[4];
  const PeerId id = leaver.dht().self().id;
  for (TestPeer* peer : network.live()) {
    peer->running->rpc.serve(kNewsMethod, [](const transport::Request& /*ignored*/) {});
  }
  network.world.run_for(100ms);
  ASSERT_EQ(leave_together(network, {&leaver}, 20s), 1);
  EXPECT_TRUE(network.peers[0].dht().directory().peers().find(id)->condition.leaving);
}

TEST(LeavingAlone, SettlesAConsentThatItsDiskHasLost) {
  TestNetwork network(5);
  const RangeStatus range = network.peers[0].dht().status().ranges.front();
  TestPeer& witness = *std::ranges::find(network.peers, range.witnesses.front().address,
                                         [](const TestPeer& peer) { return peer.host.address(); });
  // A newcomer that no proposal reaches, and so one without a seat.
  TestPeer& newcomer = network.add();
  newcomer.running->rpc.serve(method::kPropose, [](const transport::Request& /*ignored*/) {});
  network.world.run_for(5s);
  const PeerInfo leaver = newcomer.dht().self();

  // The second phase of a proposal to which an earlier run had consented. It is held up until the peer has left.
  wire::ReplicaNote note;
  ASSERT_TRUE(note.ParseFromString(witness.disk.notes.at("seat/0000000000000000")));
  wire::Proposal proposal;
  *proposal.mutable_current() = note.config();
  proposal.mutable_ballot()->set_round(1000);
  Config next = from_wire(note.config());
  ++next.epoch;
  next.members.push_back({leaver});
  *proposal.mutable_value()->add_configs() = to_wire(next);

  ASSERT_EQ(leave_together(network, {&newcomer}, 20s), 1);
  network.world.run(
      network.peers[0].running->rpc.ask<wire::Vote>(witness.dht().self().contact(), method::kPropose, proposal, 1s));
  network.world.run_for(5s);
  for (TestPeer* peer : network.live()) {
    peer->kill();
    peer->start();
  }
  network.settle();
}

TEST(Notes, OfFormerRangesStopAtOneForEachRangeOfTheRing) {
  TestNetwork network(4);
  for (int turn = 0; turn < 12; ++turn) {
    network.put_many(20);
    network.add();
    network.add();
    network.world.run_for(20s);
    ASSERT_EQ(leave_together(network, {network.live()[1]}, 60s), 1);
  }
  network.settle();
  std::set<Range> ring;
  for (const TestPeer* peer : network.live()) {
    std::ranges::transform(peer->dht().status().ranges, std::inserter(ring, ring.end()), &RangeStatus::range);
  }
  const auto is_seat = [](const auto& note) { return note.first.starts_with("seat/"); };
  const size_t notes = std::ranges::count_if(network.peers[0].disk.notes, is_seat);
  EXPECT_LE(notes, ring.size());
  // An expected failure: see journal/bugs/notes-of-former-ranges.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(notes, network.peers[0].dht().status().ranges.size()), "notes");
}

TEST(Founding, WaitsForPeersThatAnswer) {
  TestNetwork network(0);
  TestPeer& founder = network.add(3);
  TestPeer& trial = network.add();
  network.world.run_for(2s);
  trial.kill();
  network.world.run_for(60s);
  network.add();
  network.world.run_for(30s);
  EXPECT_FALSE(founder.dht().directory().has_routes());
  EXPECT_EQ(founder.dht().directory().peer_count(), 2);
  network.add();
  network.settle();
  network.put_many(20);
}

TEST(Founding, OfALargeNetworkLeavesOutAFewThatTheFounderCannotReach) {
  TestNetwork network(0);
  TestPeer& founder = network.add(140);
  while (network.peers.size() < 140) {
    network.add();
  }
  network.world.fabric().partition({founder.host.address()},
                                   {network.peers[50].host.address(), network.peers[90].host.address()});
  network.settle(2min);
}

TEST(Founding, OfALargeNetworkWaitsOnlyAMinuteForTheLastFew) {
  TestNetwork network(0);
  TestPeer& founder = network.add(140);
  while (network.peers.size() < 137) {
    network.add();
  }
  network.world.run_for(90s);
  EXPECT_FALSE(founder.dht().directory().has_routes());
  network.add();
  network.world.run_for(55s);
  EXPECT_FALSE(founder.dht().directory().has_routes());
  network.settle(30s);
  network.put_many(20);
}

TEST(Founding, WaitsForAFarContactThatMayHaveANetwork) {
  TestNetwork network(4);
  network.put_many(20);
  TestPeer& founder = network.add(3);
  const Address first_new = founder.host.address();
  network.world.fabric().set_links([=](Address from, Address to) {
    return simulated::Link{.delay = (from < first_new) == (to < first_new) ? 100us : 200ms};
  });
  network.add();
  network.add();
  network.world.run_for(10s);
  EXPECT_EQ(founder.dht().directory().peer_count(), 7);
  network.expect_nothing_lost();
}

TEST(OldCopies, LeaveAWitnessThatIsTooFullToHoldAgain) {
  TestNetwork network(4);
  network.put_many(50);
  TestPeer& full = network.peers[3];
  full.running->store.full = true;
  network.put_many(200);
  network.world.run_for(90s);
  EXPECT_TRUE(full.disk.entries.empty());
  network.expect_nothing_lost();
}

TEST(OldCopies, LeaveAFullWitnessSoonerIfAHolderIsFullToo) {
  TestNetwork network(4);
  network.put_many(50);
  TestPeer& witness = network.peers[3];
  witness.running->store.full = true;
  network.put_many(200);
  network.world.run_for(15s);
  EXPECT_FALSE(witness.disk.entries.empty());
  network.peers[2].running->store.full = true;
  network.world.run_for(10s);
  EXPECT_TRUE(witness.disk.entries.empty());
  network.expect_nothing_lost();
}

TEST(OldCopies, GetDeletionsWhileTheirHolderIsTooSlowToReturn) {
  TestNetwork network(4);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "private"));
  TestPeer& slow = *network.holders(kKey).back();
  TestPeer& writer = *network.holders(kKey).front();
  slow.running->store.sync_time = [] { return 2s; };
  for (int i = 0; i < 15; ++i) {
    ASSERT_TRUE(network.put(writer, Key{static_cast<uint64_t>(kKey) + 1}, std::string(5000, '.')));
    network.world.run_for(500ms);
  }
  ASSERT_EQ(network.holders(kKey).size(), 3);
  ASSERT_TRUE(network.put(writer, kKey, ""));
  network.world.run_for(5s);
  EXPECT_EQ(slow.disk.entries.at({kKey, "v"}).second, "");
}

// Entries are removed while one of four holders is suspended for its slow disk, and no peer can replace it.
class OldCopyOnASlowDisk : public ::testing::Test {
 protected:
  void save_and_remove(int entries) {
    const auto save_all = [&](std::string_view value, uint64_t version) {
      Batch batch;
      for (int entry = 0; entry < entries; ++entry) {
        batch.add({kKey, std::to_string(entry), Version{version}, value});
      }
      return network.world.run(writer.running->dht.write(std::move(batch), {})).status == WriteResult::Status::saved;
    };
    ASSERT_TRUE(save_all("private", 2));
    ASSERT_EQ(kept(), entries);
    slow.running->store.sync_time = [] { return 2s; };
    for (int i = 0; i < 15; ++i) {
      ASSERT_TRUE(network.put(writer, Key{static_cast<uint64_t>(kKey) + 1}, "."));
      network.world.run_for(500ms);
    }
    ASSERT_EQ(network.holders(kKey).size(), 3);
    ASSERT_TRUE(save_all("", 4));
  }
  size_t kept() const {
    return std::ranges::count_if(slow.disk.entries, [](const auto& entry) { return entry.second.second == "private"; });
  }

  TestNetwork network{4};
  TestPeer& slow = *network.holders(kKey).back();
  TestPeer& writer = *network.holders(kKey).front();
};

TEST_F(OldCopyOnASlowDisk, GetsThousandsOfDeletionsInSeconds) {
  ASSERT_NO_FATAL_FAILURE(save_and_remove(5000));
  network.world.run_for(10s);
  EXPECT_EQ(kept(), 0);
}

// An expected failure: see journal/bugs/K7-removed-data-on-suspended-holder.md.
TEST_F(OldCopyOnASlowDisk, GetsMoreDeletionsThanItsRangeRemembers) {
  ASSERT_NO_FATAL_FAILURE(save_and_remove(60'000));
  network.world.run_for(60s);
  EXPECT_LE(kept(), 22'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept(), 0), "kept");
}

TEST_F(OldCopyOnASlowDisk, LosesWhatItKeptOnceItKeepsUp) {
  ASSERT_NO_FATAL_FAILURE(save_and_remove(60'000));
  network.world.run_for(60s);
  slow.running->store.sync_time = [] { return 1ms; };
  network.world.run_for(30s);
  EXPECT_EQ(kept(), 0);
}

TEST_F(OldCopyOnASlowDisk, LosesWhatItKeptOnceAPeerCanReplaceIt) {
  ASSERT_NO_FATAL_FAILURE(save_and_remove(60'000));
  network.add();
  network.world.run_for(150s);
  EXPECT_EQ(kept(), 0);
}

}  // namespace
}  // namespace mosaic::dht::testing
