// A folder with another past changes nothing in a live network, and one with the same past is always let in.
#include "dht/consensus/lineage.h"

#include <gtest/gtest-spi.h>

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

Peers anchor_voters_first(TestNetwork& network) {
  Peers all = network.live();
  std::ranges::partition(all, [&](const TestPeer* peer) {
    const std::vector<RangeStatus> ranges = peer->dht().status().ranges;
    return !ranges.empty() && ranges.front().range.contains(Lineage::kAnchor);
  });
  return all;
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
  ASSERT_FALSE(network.world.run(peers.front()->dht().force_recovery()).rebuilt.empty());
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

TEST_P(Restore, ARecoveryAtALatecomerNamesARestoredPeerThatDoesNotFollow) {
  stop(latecomers);
  stop(restored);
  latecomers.front()->start();
  network.world.run_for(12s);
  std::optional<Recovery> recovery;
  TaskScope tasks;
  tasks.spawn([](Dht* dht, std::optional<Recovery>* result) -> Task<> { *result = co_await dht->force_recovery(); }(
                                                                &latecomers.front()->dht(), &recovery));
  // They start just after the muster, which has waited 3 s for them.
  network.world.run_for(3100ms);
  restore();
  // So the others wait, and draw no mark.
  restored.back()->kill();
  ASSERT_TRUE(network.world.run_until([&] { return recovery.has_value(); }, 30s));
  EXPECT_NE(recovery->failure.value_or("").find("had not caught up"), std::string::npos);
  EXPECT_TRUE(recovery->rebuilt.empty());
  latecomers.front()->kill();
  restored.back()->start();
  network.settle();
  network.expect_nothing_lost();
}

// Three latecomers, or two and the member that the restore misses, are enough to uphold their past.
class RestoreBesideLatecomers : public Restore {};
INSTANTIATE_TEST_SUITE_P(Latecomers, RestoreBesideLatecomers, ::testing::Values(2, 3));

TEST_P(RestoreBesideLatecomers, GivesWayThroughAMemberThatIsMissedOrEmptied) {
  TestPeer& member = *restored.back();
  const MemoryStore::Contents later = member.disk;
  stop(latecomers);
  restore();
  member.kill();
  const bool is_missed = latecomers.size() == 2;
  member.disk = is_missed ? later : MemoryStore::Contents();
  knock_at(member, latecomers);
  start(latecomers);
  member.start();
  network.world.run_for(60s);
  const TestPeer& misled = is_missed ? *restored.front() : member;
  const bool has_followed = misled.dht().lineage().digest() == latecomers.front()->dht().lineage().digest();
  EXPECT_TRUE(has_followed);
  if (is_missed) {
    return;
  }

  stop(latecomers);
  member.kill();
  member.disk = {};
  knock_at(member, {restored.front()});
  member.start();
  network.settle();
  network.expect_nothing_lost();
  EXPECT_EQ(restored.front()->disk.entries.size(), network.saved.size());
}

// How many peers there are, how many of them the restore misses, and whether those even keep running.
class PartialRestore : public ::testing::TestWithParam<std::tuple<size_t, size_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Peers, PartialRestore,
                         ::testing::Values(std::tuple(3, 1, false), std::tuple(4, 1, false), std::tuple(4, 1, true),
                                           std::tuple(5, 2, false), std::tuple(5, 2, true), std::tuple(12, 1, false),
                                           std::tuple(12, 2, true), std::tuple(6, 3, false), std::tuple(7, 3, false),
                                           std::tuple(7, 3, true), std::tuple(12, 3, false), std::tuple(12, 3, true)));

TEST_P(PartialRestore, IsUndoneOnlyByThreeMembersThatItMissed) {
  const auto [size, count, keep_running] = GetParam();
  TestNetwork network(size);
  network.put_many(50);
  const Peers all = anchor_voters_first(network);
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
  if (count == 3) {
    const bool has_followed = all.back()->dht().lineage().digest() == all.front()->dht().lineage().digest();
    // They cannot be told from a network whose other peers are back on old disks, so their later writes stand.
    EXPECT_TRUE(has_followed);
    for (const auto& [key, value] : saved) {
      if (std::ranges::any_of(missed,
                              [&](const TestPeer* peer) { return backup[peer].entries.contains({key, "v"}); })) {
        EXPECT_EQ(network.get(*all.back(), key), "a mistake");
      }
    }
    return;
  }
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

TEST(Lineages, TwoOldDisksOfSevenComeThroughARestartOfAllThatAThirdPeerMisses) {
  TestNetwork network(7);
  const Peers all = network.live();
  const MemoryStore::Contents backups[] = {all[1]->disk, all[2]->disk};
  restart_all(network);
  network.put_many(50);
  stop(all);
  all[1]->disk = backups[0];
  all[2]->disk = backups[1];
  start({all.begin(), all.end() - 1});
  network.settle(120s);
  network.expect_nothing_lost();
}

TEST(Lineages, ThreeOfSixThatKeptRunningTakeInAnOldDisk) {
  TestNetwork network(6);
  const Peers all = network.live();
  const MemoryStore::Contents backup = all[3]->disk;
  restart_all(network);
  stop({all.begin() + 3, all.end()});
  network.world.run_for(10s);
  all[3]->disk = backup;
  all[3]->start();
  network.world.run_for(10s);
  EXPECT_EQ(all[3]->dht().lineage().digest(), all[0]->dht().lineage().digest());
}

// Of seven peers, so many survive a second power cut, beside one that has missed the restart after the first.
class SurvivorsOnTwoMarks : public ::testing::TestWithParam<size_t> {
 protected:
  SurvivorsOnTwoMarks() {
    network.put_many(50);
    stop(all);
    start({all.begin(), all.end() - 1});
    EXPECT_TRUE(network.put(*all.front(), Lineage::kAnchor, "after the first cut", 60s));
    network.put_many(50);
    stop(network.live());
    start({all.begin(), all.begin() + static_cast<ptrdiff_t>(GetParam())});
    behind.start();
    network.world.run_for(12s);
    std::erase_if(network.saved, [&](const auto& entry) {
      return std::ranges::none_of(network.live(), [&](const TestPeer* peer) { return peer->stores(entry.first); });
    });
  }

  std::optional<std::string> recover_at(TestPeer& peer) {
    return network.world.run(peer.dht().force_recovery()).failure;
  }

  void expect_every_disk_was_read() {
    ASSERT_EQ(behind.dht().lineage().root(), all.front()->dht().lineage().root());
    network.add();
    network.settle(120s);
    network.expect_nothing_lost();
  }

  TestNetwork network{7};
  const Peers all = network.live();
  TestPeer& behind = *all.back();
};
INSTANTIATE_TEST_SUITE_P(Ahead, SurvivorsOnTwoMarks, ::testing::Values(1, 2, 3));

TEST_P(SurvivorsOnTwoMarks, AreAllReadByARecoveryOnTheNewer) {
  ASSERT_EQ(recover_at(*all.front()), std::nullopt);
  expect_every_disk_was_read();
}

TEST_P(SurvivorsOnTwoMarks, AreAllReadOrOneIsNamedByARecoveryOnTheOlder) {
  const uint64_t root = behind.dht().lineage().root();
  const std::optional<std::string> failure = recover_at(behind);
  ASSERT_EQ(failure.has_value(), GetParam() < 3);
  if (failure) {
    EXPECT_EQ(behind.dht().lineage().root(), root);
    EXPECT_FALSE(behind.dht().lineage().is_invited());
    const auto named = std::ranges::find_if(all, [&](const TestPeer* peer) {
      return failure->find(peer->host.address().text() + " has a later past") != std::string::npos;
    });
    ASSERT_NE(named, all.end()) << *failure;
    ASSERT_EQ(recover_at(**named), std::nullopt);
  }
  expect_every_disk_was_read();
}

// The old disks have never heard of the only survivor with the later past.
class LatecomerAhead : public ::testing::TestWithParam<ptrdiff_t> {
 protected:
  LatecomerAhead() {
    network.put_many(60);
    stop(founders);
    std::vector<MemoryStore::Contents> backups;
    std::ranges::transform(old, std::back_inserter(backups), &TestPeer::disk);
    start(founders);
    network.settle();
    latecomer = &network.add();
    network.world.run_for(60s);
    network.settle();
    stop(network.live());
    for (size_t i = 0; i < old.size(); ++i) {
      old[i]->disk = backups[i];
    }
  }

  TestNetwork network{4};
  const Peers founders = network.live();
  const Peers old{founders.begin(), founders.begin() + GetParam()};
  TestPeer* latecomer = nullptr;
};
INSTANTIATE_TEST_SUITE_P(OldDisks, LatecomerAhead, ::testing::Values(1, 2));

TEST_P(LatecomerAhead, ReadsTheOldDisksInARecovery) {
  start(old);
  latecomer->start();
  network.world.run_for(12s);
  ASSERT_LT(old.front()->dht().lineage().length(), latecomer->dht().lineage().length());
  ASSERT_EQ(network.world.run(latecomer->dht().force_recovery()).failure, std::nullopt);
  network.add();
  network.settle(120s);
  network.expect_nothing_lost();
}

// So many founders return on their first disks, beside so many later peers. The other founders have died.
class OldDisksAmongStrangers : public ::testing::TestWithParam<std::pair<ptrdiff_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(Peers, OldDisksAmongStrangers,
                         ::testing::Values(std::pair(1, 4), std::pair(1, 3), std::pair(2, 2), std::pair(2, 5)));

TEST_P(OldDisksAmongStrangers, ComeThroughARestartOfAll) {
  const auto [old_count, later_count] = GetParam();
  TestNetwork network(4);
  network.put_many(50);
  const Peers founders = network.live();
  const Peers old(founders.begin(), founders.begin() + old_count);
  std::vector<MemoryStore::Contents> backups;
  std::ranges::transform(old, std::back_inserter(backups), &TestPeer::disk);
  restart_all(network);
  const Peers latecomers = add_peers(network, later_count);
  for (TestPeer* founder : Peers(founders.begin() + old_count, founders.end())) {
    network.world.run_for(60s);
    founder->kill();
  }
  network.world.run_for(120s);
  stop(network.live());
  for (size_t i = 0; i < old.size(); ++i) {
    old[i]->disk = backups[i];
  }
  start(old);
  start(latecomers);
  ASSERT_TRUE(network.put(*latecomers[0], Lineage::kAnchor, "without the operator", 120s));
  network.settle(120s);
  network.expect_nothing_lost();
}

TEST(Lineages, ARestoredNetworkRecoversOnceTheMemberThatWasMissedIsStopped) {
  TestNetwork network(4);
  network.put_many(30);
  TestPeer& client = network.add_client();
  network.settle();
  const Peers restored = {&network.peers[0], &network.peers[1], &network.peers[2]};
  const MemoryStore::Contents backups[] = {restored[0]->disk, restored[1]->disk, restored[2]->disk};
  restart_all(network);
  stop(restored);
  for (size_t i = 0; i < restored.size(); ++i) {
    restored[i]->disk = backups[i];
  }
  network.world.run_for(10s);
  start(restored);
  network.world.run_for(12s);
  EXPECT_TRUE(network.world.run(restored[0]->dht().force_recovery()).failure);
  network.peers[3].kill();
  network.world.run_for(1s);
  // The client has the later past too, but no disk to read.
  EXPECT_EQ(network.world.run(restored[0]->dht().force_recovery()).failure, std::nullopt);
  client.kill();
  network.settle(120s);
  network.expect_nothing_lost();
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

TEST(Lineages, ThreeSoundPeersTakeWritesAfterARestartOfAllBesideTwoThatCannotSync) {
  TestNetwork network(5);
  network.put_many(50);
  const Peers all = network.live();
  stop(all);
  start(all);
  const auto set_full = [&](bool is_full) {
    for (TestPeer* peer : {all[3], all[4]}) {
      peer->running->store.full = peer->running->store.fails_syncs = is_full;
    }
  };
  set_full(true);
  network.world.run_for(15s);
  for (uint64_t part = 0; part < 16; ++part) {
    EXPECT_TRUE(network.put(*all[0], Key{part << 60}, "beside full disks"));
  }
  set_full(false);
  network.settle(120s);
  network.expect_nothing_lost();
}

TEST(Lineages, AMarkThatTwoFullDisksAndAWipedOneForgetNeedsARecovery) {
  TestNetwork network(5);
  network.put_many(50);
  const Peers all = network.live();
  stop(all);
  const MemoryStore::Contents last_synced[] = {all[3]->disk, all[4]->disk};
  start(all);
  for (TestPeer* peer : {all[3], all[4]}) {
    peer->running->store.full = peer->running->store.fails_syncs = true;
  }
  network.world.run_for(60s);
  for (uint64_t part = 0; part < 16; ++part) {
    ASSERT_TRUE(network.put(*all[0], Key{part << 60}, "under the mark"));
  }
  stop(all);
  all[2]->disk = {};
  all[3]->disk = last_synced[0];
  all[4]->disk = last_synced[1];
  start(all);
  const bool is_saved = network.put(*all[0], Lineage::kAnchor, "without the operator", 120s);
  // An expected failure: see journal/bugs/full-disks-forget-a-mark.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_saved), "is_saved");

  EXPECT_TRUE(all[3]->dht().lineage().why_refused());
  EXPECT_TRUE(network.world.run(all[3]->dht().force_recovery()).failure);
  ASSERT_EQ(network.world.run(all[0]->dht().force_recovery()).failure, std::nullopt);
  network.settle(120s);
  network.expect_nothing_lost();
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

TEST(Lineages, AnEmptyFolderWithNobodyToAskComesThroughARestartOfAll) {
  for (const size_t size : {3, 4, 5, 6}) {
    TestNetwork network(size);
    network.put_many(20);
    const Peers all = network.live();
    // The first time the lineage has no mark.
    for (TestPeer* emptied : {all.front(), all.back()}) {
      stop(all);
      emptied->disk = {};
      knock_at(*emptied, {});
      start(all);
      network.settle();
      network.expect_nothing_lost();
      network.put_many(5);
    }
  }
}

TEST(Lineages, AnEmptyFolderWithNobodyToAskDoesNotFollowALoneCaller) {
  TestNetwork network(5);
  const Peers all = network.live();
  stop(all);
  all.front()->disk = {};
  knock_at(*all.front(), {});
  start({all.front(), all.back()});
  network.world.run_for(60s);
  EXPECT_EQ(all.front()->dht().lineage().digest(), 0);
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
  ASSERT_EQ(network.world.run(sleepers.front()->dht().force_recovery()).rebuilt.size(), 16);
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
