#include "dht/upgrade/gate.h"

#include "dht/consensus/lineage.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

const Release kThis{.name = "this"};
const Level kLevel = kThis.highest;
const Release kNext{"next", kLevel, static_cast<Level>(kLevel + 1)};
const Release kAfterNext{"after-next", kNext.highest, static_cast<Level>(kLevel + 2)};

bool says(const std::optional<std::string>& text, std::string_view part) {
  return text && text->find(part) != std::string::npos;
}

struct Upgrading : TestNetwork {
  using TestNetwork::TestNetwork;

  static void install(TestPeer& peer, const Release& release) {
    if (peer.running) {
      peer.kill();
    }
    peer.options.release = release;
    peer.start();
  }

  void roll(size_t count, const Release& release) {
    for (size_t i = 0; i < count; ++i) {
      install(peers[i], release);
      settle();
    }
    world.run_for(2s);
  }

  std::optional<std::string> open_at(TestPeer& peer) {
    return world.run(peer.dht().gate().open_now(peer.host.clock().now() + 1s));
  }

  size_t count_at(Level level) {
    return std::ranges::count(live(), level, [](const TestPeer* peer) { return peer->dht().level(); });
  }
};

TEST(Gate, OpensByItselfOnceTheGraceIsOverAndNoSooner) {
  Upgrading network(5);
  network.roll(5, kNext);
  network.world.run_for(Gate::kGrace - 1min);
  EXPECT_EQ(network.count_at(kLevel), 5);
  network.world.run_for(5min);
  EXPECT_EQ(network.count_at(kNext.highest), 5);
}

TEST(Gate, BeginsTheGraceAgainAfterPeersWentBack) {
  Upgrading network(5);
  network.roll(5, kNext);
  network.world.run_for(Gate::kGrace - 5min);
  network.roll(1, kThis);
  network.world.run_for(2min);
  network.roll(1, kNext);
  network.world.run_for(10min);
  EXPECT_EQ(network.count_at(kLevel), 5);
}

TEST(Gate, WaitsForAStragglerToHandOverAndTakesItBackUpgraded) {
  Upgrading network(12);
  network.put_many(40);
  network.roll(11, kNext);
  TestPeer& straggler = network.peers.back();
  const auto behind = network.peers[0].dht().gate().behind({}, 10);
  ASSERT_EQ(behind.size(), 1);
  EXPECT_EQ(behind[0].info, straggler.dht().self());
  EXPECT_TRUE(says(network.open_at(network.peers[0]), "12 of the 12"));

  const auto has_ended = [&] { return straggler.dht().gate().why_ended().has_value(); };
  EXPECT_FALSE(network.world.run_until(has_ended, Gate::kGrace - 1min));
  ASSERT_TRUE(network.world.run_until(has_ended, Gate::kHandoverSpread + 10min));
  EXPECT_TRUE(says(straggler.dht().gate().why_ended(), "handed over"));
  straggler.kill();
  network.expect_nothing_lost();
  network.world.run_for(3min);
  EXPECT_EQ(network.count_at(kNext.highest), 11);

  Upgrading::install(straggler, kNext);
  network.settle();
  network.world.run_for(2s);
  EXPECT_EQ(network.count_at(kNext.highest), 12);
  EXPECT_EQ(network.peers[0].dht().directory().peer_count(), 12);
}

TEST(Gate, KeepsOldPeersWhileTheyAreMany) {
  Upgrading network(6);
  network.roll(5, kNext);
  network.world.run_for(Gate::kGrace + Gate::kHandoverSpread + 5min);
  EXPECT_FALSE(network.peers.back().dht().gate().why_ended());
  EXPECT_EQ(network.count_at(kLevel), 6);
}

TEST(Gate, StaysShutWhereAllWhoAreLeftHaveUpgradedButLackTheData) {
  Upgrading network(12);
  network.roll(3, kNext);
  Directory& directory = network.peers[0].dht().directory();
  for (size_t i = 3; i < 12; ++i) {
    const PeerInfo run = network.peers[i].dht().self();
    network.peers[i].kill();
    directory.report_gone(run);
  }
  network.world.run_for(2min);
  ASSERT_EQ(directory.peer_count(), 3);
  EXPECT_TRUE(says(network.open_at(network.peers[0]), "fewer than 3 running holders"));
  EXPECT_EQ(network.count_at(kLevel), 3);
}

TEST(Gate, OpensBesideOneStragglerInAHundredWhoseRangesCarryOn) {
  Upgrading network(100, 25);
  network.put_many(200);
  for (size_t i = 0; i < 99; ++i) {
    Upgrading::install(network.peers[i], kNext);
    network.world.run_for(200ms);
  }
  network.settle();
  network.world.run_for(10s);
  ASSERT_EQ(network.open_at(network.peers[0]), std::nullopt);
  TestPeer& straggler = network.peers.back();
  // An idle network spreads the level with its routine calls, which come every 6 s between teams.
  ASSERT_TRUE(network.world.run_until([&] { return straggler.dht().gate().why_ended().has_value(); }, 12s));
  straggler.kill();
  network.put_many(100);
  network.expect_nothing_lost();
  network.settle();
  EXPECT_EQ(network.count_at(kNext.highest), 99);
}

TEST(Gate, FindsOneShortRangeAmongThousands) {
  constexpr uint8_t kDepth = 12;
  Upgrading network(4);
  network.roll(4, kNext);
  Directory& directory = network.peers[0].dht().directory();
  Route route{.epoch = 1000, .holders = directory.random_peers(4)};
  for (uint64_t i = 0; i < uint64_t{1} << kDepth; ++i) {
    route.range = {Key{i << (64 - kDepth)}, kDepth};
    directory.learn(route);
  }
  EXPECT_EQ(network.world.run(network.peers[0].dht().gate().obstacle()), std::nullopt);
  directory.learn({route.range, route.epoch + 1, directory.random_peers(2)});
  EXPECT_TRUE(says(network.open_at(network.peers[0]), route.range.text()));
}

TEST(Gate, IsNotOpenedByAClient) {
  Upgrading network(4);
  network.roll(4, kNext);
  TestPeer& client = network.add_client();
  Upgrading::install(client, kNext);
  network.settle();
  EXPECT_TRUE(says(network.open_at(client), "Only a holder"));
}

TEST(OpenLevel, ShutsOutOldPeersThatWereOffOrAreClientsOrNewcomers) {
  Upgrading network(6);
  TestPeer& off = network.peers.back();
  off.kill();
  TestPeer& client = network.add_client();
  network.world.run_for(1min);
  network.roll(5, kNext);
  ASSERT_EQ(network.open_at(network.peers[0]), std::nullopt);
  network.world.run_for(3s);
  off.start();
  TestPeer& newcomer = network.add();
  newcomer.options.contacts = {network.peers[0].host.address()};
  Upgrading::install(newcomer, kThis);
  network.world.run_for(5s);
  EXPECT_EQ(network.peers[0].dht().directory().peer_count(), 5);
  for (TestPeer* old : {&off, &client, &newcomer}) {
    EXPECT_TRUE(says(old->dht().gate().why_ended(), "too old"));
    EXPECT_TRUE(says(old->dht().gate().why_ended(), "such as next"));
    EXPECT_FALSE(network.put(*old, Key{1}, "old"));
  }
  EXPECT_TRUE(std::ranges::none_of(network.peers, [](const TestPeer& peer) { return peer.stores(Key{1}); }));
}

TEST(OpenLevel, OutlastsARestartOfAllAndRefusesTheWayBack) {
  Upgrading network(4);
  network.roll(4, kNext);
  ASSERT_EQ(network.open_at(network.peers[0]), std::nullopt);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  EXPECT_THROW(Upgrading::install(network.peers[0], kThis), TooOld);
  for (TestPeer& peer : network.peers) {
    Upgrading::install(peer, kNext);
  }
  network.settle();
  EXPECT_EQ(network.count_at(kNext.highest), 4);
}

TEST(OpenLevel, IsTheFirstInFoldersOfAnEarlierWireVersion) {
  Upgrading network(5);
  network.put_many(20);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  // Those at level 1 have no note.
  std::ranges::for_each(network.peers, [](TestPeer& peer) { ASSERT_EQ(peer.disk.notes.erase("level"), 1); });
  network.peers[0].disk.notes["level"] = "\2an earlier release";
  std::ranges::for_each(network.peers, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
  EXPECT_EQ(network.count_at(kFirstLevel), 5);
  for (TestPeer& peer : network.peers) {
    EXPECT_THROW(Upgrading::install(peer, {"earlier", 1, 2}), TooOld);
  }
}

TEST(OpenLevel, IsNeitherUsedNorSpreadUntilItIsDurable) {
  Upgrading network(4);
  network.roll(4, kNext);
  network.peers[0].running->store.fails_syncs = true;
  EXPECT_TRUE(says(network.open_at(network.peers[0]), "disk"));
  network.world.run_for(3s);
  EXPECT_EQ(network.count_at(kLevel), 4);
  network.peers[0].running->store.fails_syncs = false;
  network.world.run_for(5s);
  EXPECT_EQ(network.count_at(kNext.highest), 4);
}

TEST(OpenLevel, IsPassedOnWithWhateverAPeerPassesOnEvenIfItsDiskLags) {
  Upgrading network(4);
  network.roll(4, kNext);
  network.peers[1].running->store.sync_time = [] { return 1min; };
  network.world.fabric().partition({network.peers[0].host.address()},
                                   {network.peers[2].host.address(), network.peers[3].host.address()});
  ASSERT_EQ(network.open_at(network.peers[0]), std::nullopt);
  network.world.run_for(5s);
  EXPECT_EQ(network.peers[1].dht().level(), kLevel);
  EXPECT_EQ(network.count_at(kNext.highest), 3);
}

TEST(OpenLevel, KeepsAPeerThatIsTooNewWaitingUntilItsLevelOpens) {
  Upgrading network(4);
  network.roll(4, kNext);
  TestPeer& early = network.add();
  Upgrading::install(early, kAfterNext);
  network.world.run_for(1min);
  EXPECT_TRUE(says(early.running->rpc.version_mismatch(), "too new"));
  EXPECT_TRUE(says(early.running->rpc.version_mismatch(), "such as next"));
  EXPECT_FALSE(early.dht().gate().why_ended());
  EXPECT_EQ(network.peers[0].dht().directory().peer_count(), 4);
  EXPECT_EQ(network.count_at(kNext.highest), 0);

  ASSERT_EQ(network.open_at(network.peers[0]), std::nullopt);
  network.settle();
  EXPECT_TRUE(network.put(early, Key{1}, "new"));
}

TEST(OpenLevel, NoRecoveryGivesUpPeersThatAreOnlyTooNew) {
  Upgrading network(5);
  for (size_t i = 1; i < 5; ++i) {
    Upgrading::install(network.peers[i], kAfterNext);
  }
  network.world.run_for(1min);
  for (const size_t at : {0, 1}) {
    const Recovery recovery = network.world.run(network.peers[at].dht().force_recovery());
    EXPECT_TRUE(says(recovery.failure, "too new"));
    EXPECT_TRUE(recovery.rebuilt.empty());
  }
}

TEST(OpenLevel, OfANewNetworkIsTheHighestThatAllItsFoundersSpeak) {
  for (const Release& third : {kNext, kAfterNext}) {
    Upgrading network(0);
    Upgrading::install(network.add(), kAfterNext);
    Upgrading::install(network.add(), third);
    TestPeer& founder = network.add();
    founder.options.founding_peers = 3;
    Upgrading::install(founder, kAfterNext);
    network.settle();
    EXPECT_EQ(network.count_at(third.highest), 3);
  }
}

TEST(OpenLevel, OfAnotherNetworkWithTheSameSecretOpensNothing) {
  Upgrading network(4);
  network.roll(3, kNext);
  for (size_t i = 0; i < 4; ++i) {
    TestPeer& stranger = network.add();
    stranger.options.contacts = {network.peers[4].host.address()};
    stranger.options.founding_peers = i == 0 ? 4 : 0;
    Upgrading::install(stranger, kNext);
  }
  network.settle();
  ASSERT_EQ(network.count_at(kNext.highest), 4);
  const transport::Contact other{network.peers[0].host.address()};
  // One peer's word would open nothing in any case.
  for (size_t stranger = 4; stranger < 8; ++stranger) {
    EXPECT_FALSE(network.world.run(network.peers[stranger].running->rpc.call(other, method::kProbe, {}, {})));
  }
  EXPECT_EQ(network.count_at(kLevel), 4);
}

}  // namespace
}  // namespace mosaic::dht::testing
