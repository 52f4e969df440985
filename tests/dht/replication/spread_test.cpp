// Copies on uneven and distant machines, and in regions.

#include "dht/placement/config_draft.h"
#include "tests/dht/replication/machines.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

// Of the range that has the fewest.
size_t fewest(TestNetwork& network, uint32_t PeerInfo::* label) {
  size_t least = kHolders;
  for (const TestPeer* peer : network.live()) {
    for (const RangeStatus& range : peer->dht().status().ranges) {
      least = range.role == "serving" ? std::min(least, distinct(range.serving, label)) : least;
    }
  }
  return least;
}

// The peers that join from now on are so far from all others, each way.
void put_newcomers_at(TestNetwork& network, Duration distance) {
  std::set<Address> near;
  for (const TestPeer& peer : network.peers) {
    near.insert(peer.host.address());
  }
  network.world.fabric().set_links([near, distance](Address from, Address to) {
    return near.contains(from) && near.contains(to) ? simulated::Link{} : simulated::Link{.delay = distance};
  });
}

simulated::Fabric::Filter drop_large_datagrams_of(const TestPeer& peer) {
  return [slow = peer.host.address()](Address from, Address to, std::string_view datagram) {
    return (from != slow && to != slow) || datagram.size() < 1100;
  };
}

// The founding counts as the first.
Epoch highest_epoch(const TestPeer& peer) {
  return std::ranges::max(peer.dht().status().ranges, {}, &RangeStatus::epoch).epoch - kFirstEpoch + 1;
}

TEST(Spread, MachinesThatAnswerALittleLaterGetACopyOfEveryRange) {
  TestNetwork network(machines(std::string(24, 'A')));
  network.put_many(100);
  put_newcomers_at(network, 10ms);
  for (const std::string& machine : machines("BCD")) {
    network.add_on(machine);
  }
  network.world.run_for(30s);
  EXPECT_EQ(fewest(network, &PeerInfo::machine), 4);
  network.expect_nothing_lost();
}

TEST(Spread, MachinesThatAreFarEnoughToBeSlowStillKeepTheSecondCopy) {
  TestNetwork network(machines(std::string(12, 'A')));
  network.put_many(50);
  put_newcomers_at(network, 400ms);
  for (const std::string& machine : machines("BC")) {
    network.add_on(machine);
  }
  network.world.run_for(60s);
  for (int turn = 0; turn < 30; ++turn) {
    network.put_many(5);
    network.world.run_for(5s);
    expect_all_stored_outside(network, "A");
  }
  EXPECT_LT(highest_epoch(network.peers[0]), 20);
}

TEST(Spread, TheLastHolderOutsideOneMachineGivesWayToADistantPeerWhenItIsSlow) {
  TestNetwork network(machines("AAAAAAB"));
  put_newcomers_at(network, 40ms);
  TestPeer& distant = network.add_on("C");
  distant.running->store.full = true;
  network.world.run_for(10s);
  distant.running->store.full = false;
  network.world.fabric().set_filter(drop_large_datagrams_of(network.peers[6]));
  EXPECT_TRUE(network.put(network.peers[0], kKey, std::string(2000, '.'), 10s));
  EXPECT_TRUE(distant.stores(kKey));
}

TEST(Spread, NoWriteIsSavedOnOneMachineOfThreeAndTheCountSaysSo) {
  TestNetwork network(machines("AAAAA"));
  // An empty range fits even a full peer.
  network.put_many(200);
  EXPECT_EQ(confined_ranges(network.peers[0]), 0);
  for (const std::string& machine : machines("BC")) {
    network.add_on(machine).running->store.full = true;
  }
  network.world.run_for(30s);
  EXPECT_FALSE(network.put(network.peers[0], kKey, "on one machine"));
  EXPECT_EQ(confined_ranges(network.peers[0]), 16);
  for (TestPeer* peer : network.live()) {
    peer->running->store.takes_deletions = true;
  }
  for (uint64_t range = 0; range < 16; ++range) {
    EXPECT_TRUE(network.put(network.peers[0], Key{range << 60}, "", 1s)) << "a deletion makes room";
    EXPECT_TRUE(is_stored_outside(network, Key{range << 60}, "A"));
    network.world.run_for(5s);
  }
  EXPECT_FALSE(network.put(network.peers[0], kKey, "still on one machine"));
  EXPECT_LT(highest_epoch(network.peers[0]), 10);

  network.peers[6].running->store.full = false;
  EXPECT_TRUE(network.put(network.peers[0], kKey, "on two"));
  network.world.run_for(10s);
  EXPECT_EQ(confined_ranges(network.peers[0]), 0);
  expect_all_stored_outside(network, "A");
}

TEST(Spread, DeletionsReachASecondMachineWhicheverFullOneIsLeft) {
  for (const bool crashes : {false, true}) {
    TestNetwork network(machines("AAAA"));
    network.put_many(100);
    for (const std::string& machine : machines("BCD")) {
      network.add_on(machine).running->store.full = true;
    }
    for (TestPeer* peer : network.live()) {
      peer->running->store.takes_deletions = true;
    }
    network.world.run_for(30s);
    crashes ? network.peers[4].kill() : void(network.peers[4].running->store.fails_syncs = true);
    for (uint64_t range = 0; range < 16; ++range) {
      const Key key{range << 60};
      EXPECT_TRUE(network.put(network.peers[0], key, "", 40s)) << crashes;
      EXPECT_TRUE(network.peers[5].stores(key) || network.peers[6].stores(key)) << crashes;
    }
  }
}

TEST(Spread, APeerLeavesThoughTheSecondMachineCannotFinishItsCopy) {
  TestNetwork network(machines("AAAA"));
  network.put_many(200);
  for (const std::string& machine : machines("BC")) {
    network.add_on(machine).running->store.full = true;
  }
  network.world.run_for(30s);
  TestPeer& leaver = network.peers[3];
  EXPECT_EQ(network.world.run(leaver.dht().leave(leaver.host.clock().now() + 60s)), std::nullopt);
  leaver.kill();
  network.expect_nothing_lost();
}

TEST(Spread, OneMachineThatMayGoOnAloneSharesItsWritesOnceTheOthersReturn) {
  TestNetwork network(machines("AAAAABC"));
  restart_as_part_time(network.peers[6]);
  network.settle();
  network.peers[5].kill();
  network.peers[6].kill();
  network.put_many(20);
  network.world.run_for(90s);
  network.peers[5].start();
  network.peers[6].start();
  network.world.run_for(500ms);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "value"));
  EXPECT_TRUE(is_stored_outside(network, kKey, "A"));
  network.world.run_for(5s);
  expect_all_stored_outside(network, "A");
}

// Whether no write is saved on the first machine alone while this befalls what passes between it and the other two.
bool spreads_writes_despite(simulated::Link bad_link) {
  TestNetwork network(machines("AAAAABC"));
  const std::set<Address> small{network.peers[5].host.address(), network.peers[6].host.address()};
  network.world.fabric().set_links([small, bad_link](Address from, Address to) {
    return small.contains(from) == small.contains(to) ? simulated::Link{} : bad_link;
  });
  for (uint64_t turn = 0; turn < 32; ++turn) {
    const Key key{(turn << 60) + turn};
    if (network.put(network.peers[0], key, std::string(2000, '.')) && !is_stored_outside(network, key, "A")) {
      return false;
    }
    network.world.run_for(2s);
  }
  return true;
}

TEST(Spread, ALargeMachineThatIsCutOffSavesNoWriteAlone) {
  EXPECT_TRUE(spreads_writes_despite({}));
  for (const simulated::Link bad_link : {simulated::Link{.loss = 1}, simulated::Link{.delay = 5s}}) {
    EXPECT_TRUE(spreads_writes_despite(bad_link));
  }
}

TEST(Spread, TheLastCopyOutsideOneMachineStaysThoughItsPeerIsFull) {
  TestNetwork network(machines("AAAAABC"));
  network.put_many(100);
  network.peers[5].running->store.full = network.peers[6].running->store.full = true;
  for (uint64_t range = 0; range < 16; ++range) {
    EXPECT_FALSE(network.put(network.peers[0], Key{range << 60}, "no room", 3s));
  }
  network.world.run_for(60s);
  expect_all_stored_outside(network, "A");
}

// The last two peers are away until the first machine has all holders, and return on disks that save nothing.
void return_full(TestNetwork& network, bool restarts) {
  const std::array lone = {&network.peers.rbegin()[0], &network.peers.rbegin()[1]};
  for (TestPeer* peer : lone) {
    restarts ? peer->kill() : peer->host.clock().pause();
  }
  network.world.run_for(90s);
  for (TestPeer* peer : lone) {
    restarts ? peer->start() : peer->host.clock().resume();
    peer->running->store.full = peer->running->store.fails_syncs = true;
  }
  network.world.run_for(120s);
}

TEST(Spread, TheOnlyCopiesOutsideOneMachineStayThoughTheirPeersReturnFull) {
  for (const bool restarts : {false, true}) {
    // In the larger network they also lose their votes.
    for (const std::string_view letters : {"AAAABC", "AAAAAAAABC"}) {
      SCOPED_TRACE(::testing::Message() << letters << (restarts ? ", restarted" : ", paused"));
      TestNetwork network(machines(letters));
      network.put_many(50);
      return_full(network, restarts);
      expect_all_stored_outside(network, "A");
    }
  }
}

// Whether all stays stored outside the first machine while the other two return with copies too old to be filled.
bool keeps_copies_after_an_hour_away(const std::function<void(TestPeer& b, TestPeer& c)>& once_started) {
  TestNetwork network(machines("AAAABC"));
  network.put_many(50, 2000);
  // Until the copies are dated.
  network.world.run_for(5s);
  network.peers[4].kill();
  network.peers[5].kill();
  network.world.run_for(kDeletionsKeptFor + 10min);
  network.peers[4].start();
  network.peers[5].start();
  once_started(network.peers[4], network.peers[5]);
  const auto is_safe = [&](const auto& entry) { return is_stored_outside(network, entry.first, "A"); };
  for (int step = 0; step < 3000 && std::ranges::all_of(network.saved, is_safe); ++step) {
    network.world.run_for(step < 2000 ? 2ms : 100ms);
  }
  return std::ranges::all_of(network.saved, is_safe);
}

TEST(Spread, OneOldCopyOutsideOneMachineStaysWhileTheOtherIsFilled) {
  EXPECT_TRUE(keeps_copies_after_an_hour_away([](TestPeer&, TestPeer&) {}));
  EXPECT_TRUE(keeps_copies_after_an_hour_away(
      [](TestPeer& b, TestPeer& c) { b.running->store.full = c.running->store.full = true; }));
}

TEST(Spread, TheOnlyOldCopyOutsideOneMachineStaysOnAFullPeer) {
  EXPECT_TRUE(keeps_copies_after_an_hour_away([](TestPeer& b, TestPeer& c) {
    b.running->store.full = c.running->store.full = true;
    c.disk.entries.clear();
  }));
}

TEST(Spread, TheOnlyOldCopyOutsideOneMachineStaysDuringItsFill) {
  EXPECT_TRUE(keeps_copies_after_an_hour_away([](TestPeer&, TestPeer& c) { c.kill(); }));
}

TEST(Spread, OldCopiesOnFullDisksStayUntilEitherHasRoom) {
  for (const bool fails_syncs : {false, true}) {
    for (const size_t freed : {4, 5}) {
      SCOPED_TRACE(::testing::Message() << "peer " << freed << (fails_syncs ? ", failing syncs" : ""));
      TestNetwork network(machines("AAAABC"));
      network.put_many(50, 2000);
      network.world.run_for(5s);
      network.peers[4].kill();
      network.peers[5].kill();
      network.world.run_for(kDeletionsKeptFor + 10min);
      for (const size_t lone : {4, 5}) {
        network.peers[lone].start();
        network.peers[lone].running->store.full = true;
        network.peers[lone].running->store.fails_syncs = fails_syncs;
      }
      for (uint64_t range = 0; range < 32; ++range) {
        network.put(network.peers[0], Key{range << 60}, "no room", 2s);
        network.saved.erase(Key{range << 60});
        network.world.run_for(2s);
        expect_all_stored_outside(network, "A");
      }
      if (!fails_syncs) {
        // The range is then short of serving holders for a moment, and lists the full one's disk.
        for (size_t large = 0; large < 4; ++large) {
          network.peers[large].kill();
          network.peers[large].start();
        }
        network.world.run_for(60s);
        expect_all_stored_outside(network, "A");
      }

      TestPeer& roomy = network.peers[freed];
      roomy.running->store.full = roomy.running->store.fails_syncs = false;
      network.world.run_for(120s);
      EXPECT_EQ(confined_ranges(network.peers[0]), 0);
      for (const auto& [key, value] : network.saved) {
        ASSERT_TRUE(roomy.stores(key));
      }
      EXPECT_LT(highest_epoch(network.peers[0]), 40);
    }
  }
}

TEST(Spread, SuchCopiesGoOnceAnotherMachineServes) {
  TestNetwork network(machines("AAAAAAAABC"));
  network.put_many(50);
  return_full(network, false);
  network.add_on("D");
  network.world.run_for(180s);
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(network.peers[10].stores(key));
    ASSERT_FALSE(network.peers[8].stores(key) || network.peers[9].stores(key));
  }
}

TEST(Spread, AFullPeerOnTheSecondOfTwoMachinesMakesRoom) {
  TestNetwork network(machines("AAAAB"));
  network.put_many(50);
  network.peers[4].running->store.full = true;
  network.put_many(100);
  network.world.run_for(120s);
  EXPECT_TRUE(network.peers[4].disk.entries.empty());
}

TEST(Spread, ASlowPeerIsNotRecruitedAgainForTheSakeOfItsMachine) {
  TestNetwork network(machines("AABCD"));
  network.world.fabric().set_filter(drop_large_datagrams_of(network.peers[4]));
  size_t late = 0;
  for (const Time end = network.world.now() + 15min; network.world.now() < end; network.world.run_for(1s)) {
    late += network.put(network.peers[0], Key{network.world.random()()}, std::string(2000, '.'), 1s) ? 0 : 1;
    ASSERT_LT(highest_epoch(network.peers[0]), 20);
  }
  // It holds up writes until it is first suspended, and again when it is tried after ten minutes.
  EXPECT_LE(late, 15);
}

void expect_copies_back_after_cuts(bool may_go_on_alone) {
  constexpr Duration kLongestProbation = 100s;
  for (const Duration length : {8s, 40s}) {
    TestNetwork network(machines("AAAAAAAABCD"));
    if (may_go_on_alone) {
      restart_as_part_time(network.peers[9]);
      restart_as_part_time(network.peers[10]);
      network.settle();
    }
    for (int relapse = 0; relapse < 2; ++relapse) {
      for (size_t small = 8; small < 11; ++small) {
        network.world.fabric().isolate(network.peers[small].host.address());
      }
      if (may_go_on_alone) {
        network.put_many(10);
      } else {
        EXPECT_FALSE(network.put(network.peers[0], kKey, "on one machine", 5s));
      }
      network.world.run_for(length);
      network.world.fabric().heal();
      network.world.run_for(kLongestProbation);
      EXPECT_EQ(fewest(network, &PeerInfo::machine), 4) << length / 1s << " s, relapse " << relapse;
    }
  }
}

TEST(Spread, MachinesThatWereCutOffGetTheirCopiesBackAfterTheirTrials) {
  expect_copies_back_after_cuts(false);
  expect_copies_back_after_cuts(true);
}

TEST(Spread, EveryRangeGetsACopyInANewRegion) {
  TestNetwork network(16);
  network.put_many(100);
  put_newcomers_at(network, 40ms);
  for (const std::string& machine : machines("WXYZ")) {
    network.add_on(machine, 0, "west");
  }
  network.world.run_for(30s);
  EXPECT_EQ(fewest(network, &PeerInfo::region), 2);
  EXPECT_EQ(fewest(network, &PeerInfo::machine), 4);
  network.expect_nothing_lost();
}

PeerInfo peer_on(char machine, uint32_t number) {
  return {PeerId{number}, Incarnation{number}, {number, 1}, static_cast<uint32_t>(machine), 0};
}

// In a network of three machines.
ConfigDraft served_by(std::string_view letters) {
  Config config{.epoch = 1, .extra_holders = letters.size() - kHolders};
  for (const char letter : letters) {
    const auto number = static_cast<uint32_t>(config.members.size());
    config.members.push_back({peer_on(letter, number), Role::serving, 1, number < kVoters});
  }
  return ConfigDraft(config, {3, 1});
}

std::string staying_in(const ConfigDraft& draft) {
  std::string letters;
  const Config config = draft.finish().value();
  for (const Member& member : config.members) {
    if (member.holds() && !member.retiring) {
      letters += static_cast<char>(member.peer.machine);
    }
  }
  return letters;
}

TEST(Spread, ARangeThatCoolsKeepsItsMachines) {
  for (const auto& [extra, left] : {std::pair(2, "AABBCC"), std::pair(0, "AABC")}) {
    ConfigDraft draft = served_by("AAAAAAAABBBBCCCCCCCC");
    draft.set_extra_holders(extra);
    EXPECT_EQ(staying_in(draft), left);
  }
}

TEST(Spread, AHotRangeLooksForTheMachinesThatItLacks) {
  EXPECT_FALSE(served_by("AAAABBCC").lacks_members());
  // Only witnesses, since one machine would have most votes.
  EXPECT_TRUE(served_by("AAAAAABC").lacks_members());
  ConfigDraft draft = served_by("AAAAAAAB");
  EXPECT_TRUE(draft.lacks_members());
  draft.recruit(std::vector<Candidate>{{peer_on('A', 20)}, {peer_on('C', 21), 1}});
  EXPECT_EQ(staying_in(draft), "AAAAAABC");
}

}  // namespace
}  // namespace mosaic::dht::testing
