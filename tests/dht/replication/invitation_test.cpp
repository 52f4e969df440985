// A recovery that is interrupted at any step takes no peer out of a past that has come to rely on it.
#include <gtest/gtest-spi.h>

#include "dht/consensus/lineage.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

using Peers = std::vector<TestPeer*>;

enum class Step : uint8_t { surveying, inviting, root_taken };
enum class Absence : uint8_t { partition, crash, crash_and_restart_of_all };

uint64_t root_of(const TestPeer* peer) { return peer->dht().lineage().root(); }
bool is_invited(const TestPeer* peer) { return peer->dht().lineage().is_invited(); }

std::vector<Address> addresses_of(const Peers& peers) {
  std::vector<Address> addresses;
  std::ranges::transform(peers, std::back_inserter(addresses),
                         [](const TestPeer* peer) { return peer->host.address(); });
  return addresses;
}

void restart(TestPeer* peer) {
  peer->kill();
  peer->start();
}

// Under half of the peers are left, and the first of them recovers.
struct Stage {
  Stage(size_t size, uint64_t seed, Absence absence = Absence::crash) : network(size, 1000, seed) {
    network.put_many(30);
    const Peers all = network.live();
    const auto first_missing = all.begin() + static_cast<ptrdiff_t>((size - 1) / 2);
    invited = {all.begin() + 1, first_missing};
    missing = {first_missing, all.end()};
    if (absence == Absence::partition) {
      network.world.fabric().partition(addresses_of({all.begin(), first_missing}), addresses_of(missing));
    } else {
      std::ranges::for_each(missing, &TestPeer::kill);
    }
    network.world.run_for(12s);
  }

  void recover_until(Step step) {
    tasks.spawn([](Dht* dht, std::optional<Recovery>* result) -> Task<> { *result = co_await dht->force_recovery(); }(
                                                                  &recoverer->dht(), &outcome));
    // The muster waits 3 s for the missing peers, and so do the surveys.
    network.world.run_for(4s);
    if (step != Step::surveying) {
      const auto is_reached = [&] {
        return step == Step::inviting ? is_invited(invited.front()) : root_of(recoverer) != old_root;
      };
      ASSERT_TRUE(network.world.run_until(is_reached, 10s));
    }
  }

  void cut_off_at(Step step) {
    recover_until(step);
    network.world.fabric().isolate(recoverer->host.address());
    network.world.run_for(40s);
    ASSERT_TRUE(outcome && outcome->failure);
    ASSERT_EQ(outcome->rebuilt.empty(), step != Step::root_taken);
    recoverer->kill();
    network.world.fabric().heal();
  }

  // Repairs need three peers.
  void expect_one_recovered_network() {
    network.world.run_for(10s);
    network.add();
    network.settle(120s);
    for (const TestPeer* peer : network.live()) {
      EXPECT_EQ(root_of(peer), root_of(recoverer));
    }
    EXPECT_NE(root_of(recoverer), old_root);
    network.put_many(10);
    network.expect_nothing_lost();
  }

  TestNetwork network;
  TestPeer* const recoverer = &network.peers[0];
  const uint64_t old_root = root_of(recoverer);
  Peers invited;
  Peers missing;
  std::optional<Recovery> outcome;
  TaskScope tasks;
};

struct Saved {
  const TestPeer* through;
  Key key;
};

Task<> write_under(uint64_t root, TestPeer* peer, simulated::World* world, std::vector<Saved>* saved) {
  while (root_of(peer) == root) {
    const Key key{world->random()()};
    Batch batch;
    batch.add({key, "v", Version{1}, "meanwhile"});
    const WriteResult result = co_await peer->dht().write(batch, {.deadline = peer->host.clock().now() + 1s});
    if (result.status == WriteResult::Status::saved && root_of(peer) == root) {
      saved->push_back({peer, key});
    }
    co_await Sleep(peer->host.clock(), 500ms);
  }
}

class CutOffRecovery : public ::testing::TestWithParam<std::tuple<size_t, Absence>> {};
INSTANTIATE_TEST_SUITE_P(Peers, CutOffRecovery,
                         ::testing::Values(std::tuple(7, Absence::partition), std::tuple(7, Absence::crash),
                                           std::tuple(7, Absence::crash_and_restart_of_all),
                                           std::tuple(12, Absence::partition), std::tuple(12, Absence::crash)));

void bring_back_the_missing(Stage& stage, Absence absence) {
  if (absence != Absence::partition) {
    std::ranges::for_each(stage.missing, &TestPeer::start);
  }
  if (absence == Absence::crash_and_restart_of_all) {
    std::ranges::for_each(stage.invited, restart);
  }
}

TEST_P(CutOffRecovery, TakesOverNothingOnceTheOthersWriteAgain) {
  const auto [size, absence] = GetParam();
  for (const Step step : {Step::surveying, Step::inviting, Step::root_taken}) {
    SCOPED_TRACE(static_cast<int>(step));
    Stage stage(size, 1, absence);
    stage.cut_off_at(step);
    bring_back_the_missing(stage, absence);
    for (TestPeer* peer : stage.invited) {
      ASSERT_TRUE(stage.network.put(*peer, Key{stage.network.world.random()()}, "later", 40s));
    }
    // Nor does another start bring the invitation back.
    restart(stage.invited.front());
    stage.recoverer->start();
    stage.network.world.run_for(30s);
    for (const TestPeer* peer : stage.invited) {
      ASSERT_EQ(root_of(peer), stage.old_root);
    }
    if (step == Step::root_taken) {
      EXPECT_TRUE(stage.recoverer->dht().lineage().why_refused());
      stage.recoverer->kill();
    }
    stage.network.settle(120s);
    stage.network.expect_nothing_lost();
  }
}

TEST_P(CutOffRecovery, TakesNoSavedWriteAwayWheneverItReturns) {
  const auto [size, absence] = GetParam();
  size_t checked = 0;
  for (const Duration away : {1s, 4s, 6s, 9s, 20s}) {
    SCOPED_TRACE(away / 1s);
    Stage stage(size, 1 + (away / 1s), absence);
    stage.cut_off_at(Step::root_taken);
    bring_back_the_missing(stage, absence);
    std::vector<Saved> saved;
    TaskScope writers;
    const Peers others = stage.network.live();
    for (TestPeer* peer : others) {
      writers.spawn(write_under(stage.old_root, peer, &stage.network.world, &saved));
    }
    stage.network.world.run_for(away);
    const std::vector<Saved> saved_before = saved;
    stage.recoverer->start();
    stage.network.world.run_for(15s);
    for (const auto& [through, key] : saved_before) {
      const auto keeps = [&](const TestPeer* peer) { return root_of(peer) == stage.old_root && peer->stores(key); };
      ASSERT_EQ(root_of(through), stage.old_root);
      ASSERT_GE(std::ranges::count_if(others, keeps), 3);
    }
    checked += saved_before.size();
  }
  EXPECT_GT(checked, 0);
}

TEST(Invitations, KeepAPeerFromVotingAndFromEveryPartInAWrite) {
  TestNetwork network(4);
  constexpr Key kKey{1};
  const Peers holders = network.holders(kKey);
  for (TestPeer* peer : {holders.front(), holders.back(), &network.add_client()}) {
    network.settle();
    peer->dht().lineage().accept_invitation(1);
    const Key key{2 + network.saved.size()};
    const bool is_saved = network.put(peer->options.client_only ? *peer : *holders[1], key, "early", 10s);
    EXPECT_FALSE(is_saved && (peer->stores(key) || peer->options.client_only));
    network.world.run_for(Lineage::kInvitationsLast);
    EXPECT_FALSE(is_invited(peer));
    EXPECT_TRUE(network.put(*peer, key, "late"));
  }

  network.settle();
  holders[0]->dht().lineage().accept_invitation(1);
  holders[1]->dht().lineage().accept_invitation(1);
  const Epoch epoch = holders[2]->dht().status().ranges.front().epoch;
  holders[3]->kill();
  network.world.run_for(15s);
  EXPECT_EQ(holders[2]->dht().status().ranges.front().epoch, epoch);
  network.world.run_for(20s);
  EXPECT_GT(holders[2]->dht().status().ranges.front().epoch, epoch);
}

TEST(Invitations, OutlastRestartsWhileNothingCanWorkWithoutTheRecovery) {
  Stage stage(7, 1);
  stage.cut_off_at(Step::root_taken);
  stage.missing.front()->start();
  std::ranges::for_each(stage.invited, restart);
  stage.network.world.run_for(90s);
  stage.missing.front()->kill();
  stage.recoverer->start();
  stage.expect_one_recovered_network();
}

TEST(Invitations, LeaveAWayOnWhenEitherSideRestartsAtAnyStep) {
  for (const Step step : {Step::surveying, Step::inviting, Step::root_taken}) {
    for (const bool is_recoverer : {false, true}) {
      SCOPED_TRACE(::testing::Message() << static_cast<int>(step) << " " << is_recoverer);
      Stage stage(5, 1);
      const MemoryStore::Contents before = stage.invited.front()->disk;
      stage.recover_until(step);
      if (is_recoverer) {
        stage.tasks.cancel_all();
      }
      TestPeer* const victim = is_recoverer ? stage.recoverer : stage.invited.front();
      victim->kill();
      // The power failed before the sync.
      if (!is_recoverer && step == Step::inviting) {
        victim->disk = before;
      }
      stage.network.world.run_for(5s);
      victim->start();
      stage.network.world.run_for(20s);
      if (!is_recoverer) {
        ASSERT_TRUE(stage.outcome);
        EXPECT_EQ(stage.outcome->failure, std::nullopt);
      } else if (step != Step::root_taken) {
        EXPECT_EQ(stage.network.world.run(stage.invited.front()->dht().force_recovery()).failure, std::nullopt);
      }
      stage.expect_one_recovered_network();
    }
  }
}

// A peer without a range drops its invitation as soon as one whose range works.
TEST(Invitations, AreRenewedForAPeerThatRestartsWhileAnotherIsAwaited) {
  for (const Duration away : {4s, 8s, 12s}) {
    SCOPED_TRACE(away / 1s);
    Stage stage(7, 1);
    TestPeer& spare = stage.network.add();
    stage.network.world.run_for(10s);
    stage.recover_until(Step::surveying);
    stage.invited.back()->kill();
    ASSERT_TRUE(stage.network.world.run_until([&] { return is_invited(&spare); }, 10s));
    stage.network.world.run_for(500ms);
    restart(&spare);
    stage.network.world.run_for(away);
    ASSERT_EQ(is_invited(&spare), away < Lineage::kTimeToMeetKin);
    stage.invited.back()->start();
    stage.network.world.run_for(20s);
    ASSERT_TRUE(stage.outcome);
    ASSERT_EQ(stage.outcome->failure, std::nullopt);
    stage.expect_one_recovered_network();
  }
}

TEST(Invitations, AreNotNeededByANewcomerThatIsTooLateForTheMuster) {
  Stage stage(7, 1);
  stage.recover_until(Step::surveying);
  const TestPeer& newcomer = stage.network.add();
  ASSERT_TRUE(stage.network.world.run_until([&] { return root_of(&newcomer) == stage.old_root; }, 1s));
  stage.expect_one_recovered_network();
}

TEST(Invitations, AreNeededByAPeerWithoutASeatWhoseSponsorRecoversAloneLater) {
  for (const bool follows_a_muster : {false, true}) {
    SCOPED_TRACE(follows_a_muster);
    TestNetwork network(7);
    network.put_many(30);
    TestPeer& sponsor = network.peers[0];
    if (follows_a_muster) {
      ASSERT_TRUE(network.world.run(sponsor.dht().force_recovery()).rebuilt.empty());
    }
    const TestPeer& client = network.add_client();
    network.world.run_for(follows_a_muster ? Lineage::kInvitationsLast : 1s);
    const uint64_t root = root_of(&client);
    network.world.fabric().isolate(sponsor.host.address());
    network.world.run_for(4s);
    ASSERT_FALSE(network.world.run(sponsor.dht().force_recovery()).rebuilt.empty());
    network.world.fabric().heal();
    sponsor.options.contacts = {client.host.address()};
    restart(&sponsor);
    network.world.run_for(30s);
    ASSERT_EQ(root_of(&client), root);
    sponsor.kill();
    network.expect_nothing_lost();
  }
}

TEST(Invitations, LastAnewWhenTheyAreRepeated) {
  TestNetwork network(4);
  for (int round = 0; round < 2; ++round) {
    network.peers[0].dht().lineage().accept_invitation(1);
    network.world.run_for(Lineage::kInvitationsLast - 1s);
    EXPECT_TRUE(is_invited(&network.peers[0]));
  }
}

TEST(Invitations, AreNotNeededOnceARecoveryHasSucceeded) {
  Stage stage(7, 1);
  ASSERT_EQ(stage.network.world.run(stage.recoverer->dht().force_recovery()).failure, std::nullopt);
  for (const TestPeer* peer : stage.invited) {
    EXPECT_EQ(root_of(peer), root_of(stage.recoverer));
    EXPECT_FALSE(is_invited(peer));
  }
}

TEST(Invitations, OnAnOldDiskEndWithinSecondsOfItsStart) {
  Stage stage(7, 1);
  stage.cut_off_at(Step::root_taken);
  TestPeer& peer = *stage.invited.front();
  const MemoryStore::Contents backup = peer.disk;
  bring_back_the_missing(stage, Absence::crash);
  stage.network.settle(120s);
  peer.kill();
  peer.disk = backup;
  peer.start();
  ASSERT_TRUE(is_invited(&peer));
  for (uint64_t part = 0; part < 32; ++part) {
    stage.network.world.run_for(1s);
    ASSERT_TRUE(stage.network.put(*stage.missing.front(), Key{part << 59}, "meanwhile"));
  }
  stage.recoverer->start();
  stage.network.world.run_for(20s);
  EXPECT_EQ(root_of(&peer), stage.old_root);
  stage.recoverer->kill();
  stage.network.settle();
  stage.network.expect_nothing_lost();
}

TEST(Invitations, EndAtWitnessesAndSparesToo) {
  TestNetwork network(40);
  TestPeer& spare = network.add();
  ASSERT_TRUE(network.world.run_until([&] { return root_of(&spare) != 0; }, 10s));
  for (TestPeer* peer : network.live()) {
    peer->dht().lineage().accept_invitation(1);
  }
  network.world.run_for(Lineage::kInvitationsLast + 5s);
  EXPECT_TRUE(std::ranges::none_of(network.live(), is_invited));
  network.put_many(20);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
