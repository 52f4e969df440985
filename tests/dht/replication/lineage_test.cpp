// A folder with another past changes nothing in a live network, and one with the same past is always let in.
#include "dht/consensus/lineage.h"

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

using Peers = std::vector<TestPeer*>;

void stop(const Peers& peers) { std::ranges::for_each(peers, &TestPeer::kill); }
void start(const Peers& peers) { std::ranges::for_each(peers, &TestPeer::start); }

void restart_all(TestNetwork& network) {
  const Peers peers = network.live();
  stop(peers);
  start(peers);
  network.settle();
}

Peers add_peers(TestNetwork& network, size_t count) {
  Peers added;
  while (added.size() < count) {
    added.push_back(&network.add());
  }
  network.settle();
  return added;
}

void knock_at(TestPeer& peer, const Peers& contacts) {
  peer.options.contacts.clear();
  for (const TestPeer* contact : contacts) {
    peer.options.contacts.push_back(contact->host.address());
  }
}

void expect_refused(TestNetwork& network, const Peers& strangers) {
  std::vector<size_t> stored;
  for (const TestPeer* stranger : strangers) {
    stored.push_back(stranger->disk.entries.size());
  }
  network.world.run_for(40s);
  for (size_t i = 0; i < strangers.size(); ++i) {
    EXPECT_TRUE(strangers[i]->dht().lineage().why_refused());
    EXPECT_EQ(strangers[i]->disk.entries.size(), stored[i]);
  }
  EXPECT_EQ(strangers.front()->dht().lineage().is_outcast(), strangers.size() == 1);
  stop(strangers);
  for (const TestPeer* peer : network.live()) {
    EXPECT_FALSE(peer->dht().lineage().is_outcast());
  }
  network.settle();
  network.expect_nothing_lost();
  network.put_many(20);
}

// With higher epochs than a new network has.
MemoryStore::Contents foreign_folder() {
  TestNetwork former(4, 1000, 2);
  former.put_many(30);
  restart_all(former);
  restart_all(former);
  return former.peers[0].disk;
}

TestPeer& add_stopped(TestNetwork& network, MemoryStore::Contents folder) {
  const Peers contacts = network.live();
  TestPeer& peer = network.peers.emplace_back(network.world.add_host(), Options(), std::move(folder), nullptr);
  knock_at(peer, contacts);
  return peer;
}

// Takes the folders back to before there were lineages.
void forget_lineages(const Peers& peers) {
  for (TestPeer* peer : peers) {
    peer->disk.notes.erase("lineage");
  }
}

TEST(Lineages, FolderOfAnotherFoundingIsRefused) {
  TestNetwork network(4);
  network.put_many(30);
  TestPeer& stranger = add_stopped(network, foreign_folder());
  stranger.start();
  expect_refused(network, {&stranger});
}

TEST(Lineages, FoldersWithoutOneAgreeOnOneAndThenRefuseOthers) {
  TestNetwork network(8);
  network.put_many(30);
  const Peers peers = network.live();
  stop(peers);
  forget_lineages(peers);
  start({peers.begin(), peers.end() - 1});
  network.settle();
  peers.back()->start();
  network.settle();

  TestPeer& stranger = add_stopped(network, foreign_folder());
  forget_lineages({&stranger});
  stranger.start();
  expect_refused(network, {&stranger});
}

TEST(Lineages, FoldersWithoutOneDoNotFollowAPeerThatRecoveredAlone) {
  TestNetwork network(8);
  network.put_many(30);
  const Peers peers = network.live();
  stop(peers);
  forget_lineages(peers);
  peers.front()->start();
  network.world.run_for(10s);
  ASSERT_FALSE(network.world.run(peers.front()->dht().force_recovery()).empty());
  start({peers.begin() + 1, peers.end()});
  network.world.run_for(40s);
  EXPECT_TRUE(peers.front()->dht().lineage().why_refused());
  peers.front()->kill();
  network.settle();
  network.expect_nothing_lost();
}

TEST(Lineages, PeerThatHasLostItsNoteOrMissedRestartsOfAllIsLetIn) {
  TestNetwork network(9);
  network.put_many(30);
  const Peers absent{&network.peers[7], &network.peers[8], &network.add_client()};
  network.settle();
  stop(absent);
  forget_lineages({absent[0]});
  network.world.run_for(40s);
  restart_all(network);
  restart_all(network);
  start(absent);
  network.settle();
  EXPECT_EQ(network.peers[0].dht().directory().peer_count(), 9);
  network.expect_nothing_lost();
}

// A backup of four peers, and a future that the restore gives up.
class Restore : public ::testing::TestWithParam<size_t> {
 protected:
  Restore() {
    network.put_many(30);
    stop(restored);
    for (const TestPeer* peer : restored) {
      backup.push_back(peer->disk);
    }
    const std::map<Key, std::string> saved = network.saved;
    start(restored);
    network.settle();
    latecomers = add_peers(network, GetParam());
    network.put_many(200, 10'000);
    network.world.run_for(60s);
    network.saved = saved;
    for (TestPeer* peer : latecomers) {
      knock_at(*peer, restored);
    }
  }

  void restore() {
    stop(restored);
    for (size_t i = 0; i < restored.size(); ++i) {
      restored[i]->disk = backup[i];
      restored[i]->host.disk().remove("addresses");
    }
    start(restored);
  }

  TestNetwork network{4};
  const Peers restored = network.live();
  std::vector<MemoryStore::Contents> backup;
  Peers latecomers;
};
INSTANTIATE_TEST_SUITE_P(Latecomers, Restore, ::testing::Values(1, 4));

TEST_P(Restore, LatecomersUndoNothing) {
  stop(latecomers);
  restore();
  network.settle();
  network.put_many(30);
  start(latecomers);
  expect_refused(network, latecomers);
}

TEST_P(Restore, LatecomersThatStartFirstChangeNothing) {
  stop(latecomers);
  stop(restored);
  start(latecomers);
  network.world.run_for(2s);
  restore();
  expect_refused(network, latecomers);
}

TEST_P(Restore, LatecomersAtAddressesThatAreCalledChangeNothing) {
  stop(latecomers);
  stop(restored);
  start(latecomers);
  for (TestPeer* peer : restored) {
    knock_at(*peer, latecomers);
  }
  restore();
  expect_refused(network, latecomers);
}

// How many peers there are, how many of them the restore misses, and whether those even keep running.
class PartialRestore : public ::testing::TestWithParam<std::tuple<size_t, size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Peers, PartialRestore,
                         ::testing::Values(std::tuple(3, 1, false), std::tuple(4, 1, false), std::tuple(4, 1, true),
                                           std::tuple(5, 2, false), std::tuple(5, 2, true), std::tuple(12, 1, false),
                                           std::tuple(12, 2, true)));

TEST_P(PartialRestore, IsNotUndoneByTheMembersThatItMissed) {
  const auto [size, count, keep_running] = GetParam();
  TestNetwork network(size);
  network.put_many(50);
  const Peers all = network.live();
  const Peers missed(all.begin(), all.begin() + static_cast<ptrdiff_t>(count));
  const Peers restored(all.begin() + static_cast<ptrdiff_t>(count), all.end());
  stop(all);
  std::map<const TestPeer*, MemoryStore::Contents> backup;
  for (const TestPeer* peer : all) {
    backup[peer] = peer->disk;
  }
  const std::map<Key, std::string> saved = network.saved;
  start(all);
  network.settle();
  for (const auto& [key, value] : saved) {
    ASSERT_TRUE(network.put(*all.front(), key, "a mistake"));
  }
  network.saved = saved;

  const auto restore = [&](const Peers& peers) {
    stop(peers);
    std::ranges::for_each(peers, [&](TestPeer* peer) { peer->disk = backup[peer]; });
    start(peers);
  };
  if (!keep_running) {
    stop(missed);
    start(missed);
  }
  restore(restored);
  network.world.run_for(60s);
  for (const auto& [key, value] : saved) {
    ASSERT_EQ(network.get(*all.back(), key, 100ms).value_or(value), value);
  }
  EXPECT_TRUE(all.back()->dht().status().ready || all.back()->dht().lineage().why_refused());

  stop(missed);
  std::ranges::for_each(missed, [&](TestPeer* peer) { peer->disk = backup[peer]; });
  start(missed);
  network.settle();
  network.expect_nothing_lost();
}

TEST(Lineages, DisksFromBeforeTheLastRestartOfAllComeThroughAnother) {
  for (const auto& [size, old] : {std::pair(3, 1), {4, 2}, {5, 2}, {7, 2}, {30, 2}}) {
    TestNetwork network(size);
    const Peers all = network.live();
    const Peers holders = network.holders(Lineage::kAnchor);
    const MemoryStore::Contents backups[] = {holders[0]->disk, holders[1]->disk};
    restart_all(network);
    network.put_many(50);
    stop(all);
    for (int i = 0; i < old; ++i) {
      holders[i]->disk = backups[i];
    }
    start(all);
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(Lineages, TwoOfFourReturnOnOldOrEmptyDisksWhileTheOthersRun) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    TestNetwork network(4, 1000, seed);
    const Peers lost{&network.peers[2], &network.peers[3]};
    const MemoryStore::Contents backup = lost[0]->disk;
    restart_all(network);
    network.put_many(20);
    stop(lost);
    lost[0]->disk = backup;
    lost[1]->disk = {};
    network.world.run_for(8s);
    start(lost);
    network.settle();
    network.expect_nothing_lost();
  }
}

TEST(Lineages, AMarkThatOnlyAWipedPeerLearntBeforeAPowerCutReachesTheOthers) {
  size_t reached = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    TestNetwork network(4, 1000, seed);
    const Peers all = network.live();
    const uint32_t digest = all.front()->dht().lineage().digest();
    stop(all);
    all.back()->disk = {};
    start(all);
    const auto has_mark = [&](const TestPeer* peer) {
      return peer->dht().lineage().digest() != digest && peer->dht().lineage().digest() != 0;
    };
    ASSERT_TRUE(network.world.run_until([&] { return std::ranges::any_of(all, has_mark); }, 30s));
    reached += has_mark(all.back()) && std::ranges::count_if(all, has_mark) == 1 ? 1 : 0;
    restart_all(network);
  }
  EXPECT_GT(reached, 0);
}

TEST(Lineages, AnEmptyFolderDoesNotFollowAPeerThatIsTurnedAway) {
  TestNetwork network(4);
  const Peers members = network.live();
  TestPeer& stranger = add_stopped(network, foreign_folder());
  stranger.start();
  network.world.fabric().isolate(members[0]->host.address());
  TestPeer& newcomer = add_stopped(network, {});
  knock_at(newcomer, {&stranger, members[0]});
  newcomer.start();
  network.world.run_for(3s);
  network.world.fabric().heal();
  network.world.run_for(30s);
  EXPECT_TRUE(newcomer.dht().status().ready);
}

TEST(Lineages, NothingIsAcknowledgedAfterARestartOfAllUntilItsMarkIsDecided) {
  TestNetwork network(40);
  std::set<Address> voters;
  const RangeStatus anchor = network.holders(Lineage::kAnchor).front()->dht().status().ranges.front();
  std::ranges::transform(anchor.witnesses, std::inserter(voters, voters.end()), &PeerInfo::address);
  ASSERT_EQ(voters.size(), 3);
  Peers late;
  Peers early;
  for (TestPeer* peer : network.live()) {
    (voters.contains(peer->host.address()) ? late : early).push_back(peer);
  }
  stop(network.live());
  start(early);
  network.world.run_for(20s);
  size_t readable = 0;
  for (uint64_t part = 0; part < 16; ++part) {
    readable += network.get(*early.front(), Key{part << 60}) ? 1 : 0;
    EXPECT_FALSE(network.put(*early.front(), Key{part << 60}, "early", 1s));
  }
  EXPECT_GT(readable, 0);
  start(late);
  network.settle();
  network.put_many(20);
}

// The sleepers return after all the peers that they knew have left.
class Sleepers : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Peers, Sleepers, ::testing::Values(1, 2));

TEST_P(Sleepers, ThatRecoverAloneChangeNothingInTheNetworkThatLivedOn) {
  TestNetwork network(5);
  network.put_many(20);
  const Peers founders = network.live();
  const Peers sleepers(founders.end() - static_cast<ptrdiff_t>(GetParam()), founders.end());
  stop(sleepers);
  const Peers leavers = network.live();
  const Peers newcomers = add_peers(network, 4);
  network.world.run_for(40s);
  for (TestPeer* leaver : leavers) {
    ASSERT_EQ(network.world.run(leaver->dht().leave(leaver->host.clock().now() + 60s)), std::nullopt);
    leaver->kill();
  }
  network.put_many(40);

  // The others would otherwise find them.
  for (const TestPeer* sleeper : sleepers) {
    for (const TestPeer* newcomer : newcomers) {
      network.world.fabric().partition({sleeper->host.address()}, {newcomer->host.address()});
    }
  }
  start(sleepers);
  network.world.run_for(10s);
  ASSERT_EQ(network.world.run(sleepers.front()->dht().force_recovery()).size(), 16);
  network.world.run_for(10s);
  stop(sleepers);
  network.world.fabric().heal();
  for (TestPeer* sleeper : sleepers) {
    knock_at(*sleeper, newcomers);
  }
  start(sleepers);
  expect_refused(network, sleepers);
}

}  // namespace
}  // namespace mosaic::dht::testing
