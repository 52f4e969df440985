// Networks that are large enough to keep their ranges with teams of four.
#include <ranges>

#include "dht/directory/copy_counter.h"
#include "dht/placement/config_draft.h"
#include "dht/routing_methods.h"
#include "tests/dht/replication/crowded_machines.h"
#include "tests/dht/replication/test_network.h"
#include "tests/open_bug.h"

namespace mosaic::dht::testing {
namespace {

constexpr size_t kPeers = 112;
constexpr size_t kMachines = 16;

std::vector<RangeStatus> held_by(const TestPeer& peer) {
  std::vector<RangeStatus> ranges = peer.dht().status().ranges;
  std::erase_if(ranges, [](const RangeStatus& range) { return range.role != "serving"; });
  return ranges;
}

// Peers that share ranges with more than three others.
size_t count_scattered(TestNetwork& network) {
  return std::ranges::count_if(network.live(), [](const TestPeer* peer) {
    std::set<PeerId> holders;
    for (const RangeStatus& range : held_by(*peer)) {
      std::ranges::transform(range.serving, std::inserter(holders, holders.end()), &PeerInfo::id);
    }
    return holders.size() > kHolders;
  });
}

uint64_t epochs_decided(TestNetwork& network) {
  uint64_t total = 0;
  for (const TestPeer* peer : network.live()) {
    total += peer->dht().status().epochs_decided;
  }
  return total;
}

// Gives each range of the peer five times as much as the others get.
void overload(TestNetwork& network, const TestPeer& peer) {
  network.put_many(1000, 10'000);
  for (const RangeStatus& range : held_by(peer)) {
    for (uint64_t i = 0; i < 16; ++i) {
      ASSERT_TRUE(
          network.put(network.peers[0], Key{static_cast<uint64_t>(range.range.first) + i}, std::string(10'000, '.')));
    }
  }
}

TestPeer& leader_of_first_range(TestNetwork& network) { return *network.holders(Key{}).front(); }

TEST(Teams, FoundingPutsEachPeerInOneTeamWithOneFirstHolder) {
  simulated::SeededRandom random(1);
  std::vector<PeerInfo> roster;
  roster.reserve(6000);
  for (uint32_t i = 0; i < 6000; ++i) {
    roster.push_back({PeerId{random()}, Incarnation{random()}, {i, 1}, i % 100, 0});
  }
  std::map<PeerId, std::vector<PeerInfo>> teams;
  for (const Config& config : deal_ranges(roster)) {
    const std::vector<PeerInfo> holders = config.peers(Role::serving);
    for (const PeerInfo& holder : holders) {
      ASSERT_EQ(teams.try_emplace(holder.id, holders).first->second, holders);
    }
  }
  EXPECT_GE(teams.size(), 5990);
}

TEST(Teams, AHandOverChangesTheRouteToTheNewTeamBeforeTheOldOneGoes) {
  std::vector<Candidate> founders;
  std::vector<PeerInfo> team;
  for (uint32_t i = 1; i <= 11; ++i) {
    const PeerInfo peer{PeerId{i}, Incarnation{i}, {i, 1}, i, 0};
    i <= 7 ? founders.push_back({peer}) : team.push_back(peer);
  }
  Config config = ConfigDraft::found({}, founders, {kVoters, 1});
  const std::vector<PeerInfo> old_team = config.route().holders;
  ConfigDraft handing(config);
  handing.hand_over(team);
  config = handing.finish().value();
  EXPECT_EQ(config.route().holders, old_team);
  for (const PeerInfo& filled : std::views::reverse(team)) {
    EXPECT_EQ(config.first_holder()->peer, old_team.front());
    ConfigDraft promoting(config);
    promoting.promote(config.place_of(filled.incarnation).value());
    config = promoting.finish().value();
  }
  EXPECT_EQ(config.count(Role::serving), 8);
  EXPECT_EQ(config.route().holders, team);
  EXPECT_EQ(config.first_holder()->peer, team.front());
}

TEST(Teams, ABusyTeamHandsWholeRangesToOthers) {
  TestNetwork network(kPeers, kMachines);
  const TestPeer& busy = leader_of_first_range(network);
  const size_t before = held_by(busy).size();
  overload(network, busy);
  network.world.run_for(120s);
  network.settle();
  EXPECT_LE(held_by(busy).size(), before / 2);
  EXPECT_EQ(count_scattered(network), 0);
  network.expect_nothing_lost();
}

// Returns once a whole team, `filling`, has begun to fill one of the peer's ranges.
void begin_hand_over(TestNetwork& network, const TestPeer& busy, std::vector<PeerInfo>& filling) {
  overload(network, busy);
  for (const Time until = network.world.now() + 60s; filling.size() < kHolders;) {
    ASSERT_LT(network.world.now(), until);
    network.world.run_for(200us);
    for (const RangeStatus& range : held_by(busy)) {
      filling = range.filling.empty() ? filling : range.filling;
    }
  }
}

std::set<Range> uneven_ranges(TestNetwork& network) {
  std::set<Range> uneven;
  for (const TestPeer& peer : network.peers) {
    for (const RangeStatus& status : held_by(peer)) {
      if (status.serving.size() != kHolders) {
        uneven.insert(status.range);
      }
    }
  }
  return uneven;
}

TEST(Teams, ARestartOfAllInAHandOverLeavesNoSurplusHolders) {
  TestNetwork network(kPeers, kMachines);
  std::vector<PeerInfo> filling;
  ASSERT_NO_FATAL_FAILURE(begin_hand_over(network, leader_of_first_range(network), filling));
  network.world.run_for(2ms);
  std::ranges::for_each(network.peers, &TestPeer::kill);
  for (TestPeer& peer : network.peers) {
    // A move for balance would hide it.
    peer.options.balance = false;
    peer.start();
  }
  network.settle();
  network.world.run_for(9s);
  // Teams are being made whole again, and such a move has up to eight holders for a tenth of a second.
  const std::set<Range> uneven_before = uneven_ranges(network);
  network.world.run_for(1s);
  for (const Range range : uneven_ranges(network)) {
    ASSERT_FALSE(uneven_before.contains(range)) << range.text();
  }
  const Time limit = network.world.now() + 2s;
  for (uint64_t before = 0; std::exchange(before, epochs_decided(network)) != epochs_decided(network);) {
    ASSERT_LT(network.world.now(), limit);
    network.world.run_for(200ms);
  }
  ASSERT_TRUE(uneven_ranges(network).empty());
  network.expect_nothing_lost();
}

TEST(Teams, CrashesOnBothSidesOfAHandOverLoseNothing) {
  TestNetwork network(kPeers, kMachines);
  TestPeer& busy = leader_of_first_range(network);
  std::vector<PeerInfo> filling;
  ASSERT_NO_FATAL_FAILURE(begin_hand_over(network, busy, filling));
  busy.kill();
  std::ranges::find(network.peers, filling.front().address, [](const TestPeer& peer) {
    return peer.host.address();
  })->kill();
  network.world.run_for(30s);
  network.settle();
  network.expect_nothing_lost();
}

TEST(Teams, AWideWriteIsSavedWithinFiveSecondsOfTwoMachinesBeingLost) {
  TestNetwork network(480, 10);
  network.world.run_for(5s);
  for (size_t i = 0; i < network.peers.size(); ++i) {
    if (i % 10 >= 8) {
      network.peers[i].kill();
    }
  }
  const Batch batch = network.spread_over_ring(600);
  TestPeer& through = network.peers[0];
  EXPECT_EQ(network.world.run(through.dht().write(batch, {.deadline = through.host.clock().now() + 5s})).status,
            WriteResult::Status::saved);
}

struct Crowd {
  size_t syncs_at_first_holder = 0;
  Duration longest_wait{};
};

Task<> write_in_crowd(TestPeer* through, Batch batch, bool crowded, Crowd* crowd) {
  const Time began = through->host.clock().now();
  const WriteResult result =
      co_await through->dht().write(std::move(batch), {.deadline = began + 10s, .crowded = crowded});
  EXPECT_EQ(result.status, WriteResult::Status::saved);
  crowd->longest_wait = std::max(crowd->longest_wait, through->host.clock().now() - began);
}

// Sixteen writes a second to one key, as a shard of a catalogue gets when one publisher makes a full-size load.
Crowd write_as_a_crowd(TestNetwork& network, bool crowded) {
  constexpr Key kShard{42};
  Crowd crowd;
  TestPeer& first_holder = *network.holders(kShard).front();
  const std::function<Duration()> usual = std::exchange(first_holder.running->store.sync_time, [&crowd] {
    ++crowd.syncs_at_first_holder;
    return 1ms;
  });
  TaskScope writes;
  for (size_t i = 0; i < 16 * 20; ++i) {
    Batch batch;
    batch.add({kShard, std::to_string(network.world.random()()), Version{1}, "listing"});
    writes.spawn(write_in_crowd(&network.peers[i % network.peers.size()], std::move(batch), crowded, &crowd));
    network.world.run_for(network.world.random().jitter(62ms));
  }
  network.world.run_for(11s);
  first_holder.running->store.sync_time = usual;
  return crowd;
}

TEST(Teams, WritesToACrowdedKeyShareSyncs) {
  TestNetwork network(500, kMachines);
  EXPECT_GT(write_as_a_crowd(network, false).syncs_at_first_holder, 190);
  const Crowd crowd = write_as_a_crowd(network, true);
  EXPECT_LT(crowd.syncs_at_first_holder, 100);
  EXPECT_LT(crowd.longest_wait, 300ms);
}

TEST(Teams, TeamsFormAgainAfterAMachineIsLost) {
  TestNetwork network(kPeers, kMachines);
  network.put_many(200);
  for (size_t i = 5; i < kPeers; i += kMachines) {
    network.peers[i].kill();
  }
  network.settle();
  ASSERT_GT(count_scattered(network), 30);
  network.world.run_for(240s);
  EXPECT_LE(count_scattered(network), 8);
  network.expect_nothing_lost();
}

TEST(Teams, HoldersThatLostTheirVotesInACutGetTheirPlacesBack) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  const std::vector<TestPeer*> team = network.holders(Key{});
  const std::vector<PeerInfo> order = held_by(*team[3]).front().serving;
  network.world.fabric().isolate(team[0]->host.address());
  network.world.fabric().isolate(team[1]->host.address());
  network.world.run_for(12s);
  network.world.fabric().heal();
  network.world.run_for(30s);
  ASSERT_FALSE(held_by(*team[3]).empty());
  for (const RangeStatus& range : held_by(*team[3])) {
    EXPECT_EQ(range.serving, order);
  }
}

TEST(Teams, NewcomersFormTeamsAndTakeTheirShare) {
  TestNetwork network(kPeers, kMachines);
  network.put_many(200);
  while (network.peers.size() < kPeers * 3 / 2) {
    network.add();
  }
  network.world.run_for(180s);
  network.settle();
  const auto holds_some = [](const TestPeer& peer) { return held_by(peer).size() >= 3; };
  EXPECT_GE(std::count_if(network.peers.begin() + kPeers, network.peers.end(), holds_some), kPeers * 3 / 8);
  EXPECT_LE(count_scattered(network), 8);
  network.expect_nothing_lost();
}

// Peers keep the last configuration of each range that they have left, and its holders may depart long afterwards.
TEST(Teams, ARestartOfAllCountsNoPeerThatHadDeparted) {
  TestNetwork network(kPeers, kMachines);
  network.put_many(200);
  while (network.peers.size() < kPeers * 5 / 4) {
    network.add();
  }
  network.world.run_for(60s);
  for (size_t i = 5; i < network.peers.size(); i += kMachines) {
    network.peers[i].kill();
  }
  network.world.run_for(60s);
  const std::vector<TestPeer*> live = network.live();
  std::ranges::for_each(live, &TestPeer::kill);
  std::ranges::for_each(live, &TestPeer::start);
  const auto counted = [](const TestPeer* peer) { return peer->dht().directory().peer_count(); };
  for (int step = 0; step < 100; ++step) {
    network.world.run_for(100ms);
    ASSERT_LE(std::ranges::max(live | std::views::transform(counted)), live.size());
  }
  for (const TestPeer* peer : live) {
    ASSERT_EQ(counted(peer), live.size());
    ASSERT_EQ(peer->dht().directory().list_peers({}, network.peers.size()).size(), live.size());
  }
  network.settle();
  network.expect_nothing_lost();
}

TEST(Teams, AMuchSmallerPeerIsNotMadeToMendATeam) {
  TestNetwork network(kPeers, kMachines);
  leader_of_first_range(network).kill();
  TestPeer& small = network.add();
  small.kill();
  small.options.machine = "small";
  small.options.capacity = 0.1;
  small.start();
  network.world.run_for(30s);
  const size_t from_repairs = held_by(small).size();
  for (int second = 0; second < 120; ++second) {
    network.world.run_for(1s);
    ASSERT_LE(held_by(small).size(), from_repairs);
  }
  EXPECT_LE(held_by(small).size(), 1);
}

TEST(Teams, WritesGoOnWhenTwoOfATeamAreFull) {
  TestNetwork network(kPeers, kMachines);
  network.put_many(200);
  const std::vector<TestPeer*> team = network.holders(Key{});
  team[0]->running->store.full = team[2]->running->store.full = true;
  EXPECT_TRUE(network.put(network.stranger_to(Key{}), Key{}, "fits", 30s));
  network.world.run_for(120s);
  EXPECT_EQ(held_by(*team[0]).size() + held_by(*team[2]).size(), 0);
  network.expect_nothing_lost();
}

TEST(Teams, ABurstOfReadsMovesNothing) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(10s);
  const uint64_t before = epochs_decided(network);
  for (const Time until = network.world.now() + 8s; network.world.now() < until;) {
    // Half go to a sixteenth of the ring.
    const uint64_t key = network.world.random()() >> (4 * network.world.random().below(2));
    ASSERT_EQ(network.get(network.peers[network.world.random().below(kPeers)], Key{key}), "");
  }
  network.world.run_for(60s);
  EXPECT_EQ(epochs_decided(network), before);
}

// As when a hot word splits.
TEST(Teams, AVeryHotKeyThatCoolsWithinThePatienceMovesNothing) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(10s);
  const uint64_t before = epochs_decided(network);
  for (const Time until = network.world.now() + 15s; network.world.now() < until;) {
    ASSERT_EQ(network.get(network.peers[network.world.random().below(kPeers)], Key{42}), "");
  }
  network.world.run_for(60s);
  EXPECT_EQ(epochs_decided(network), before);
}

TEST(Teams, AKeyThatStaysHotGainsHoldersAndLosesThemWhenItCools) {
  constexpr Key kHot{42};
  TestNetwork network(kPeers, kMachines);
  ASSERT_TRUE(network.put(network.peers[0], kHot, "popular"));
  for (const Time until = network.world.now() + 45s; network.world.now() < until;) {
    ASSERT_EQ(network.get(network.peers[network.world.random().below(kPeers)], kHot), "popular");
    network.world.run_for(1ms);
  }
  EXPECT_GE(network.holders(kHot).size(), 9);
  network.world.run_for(180s);
  EXPECT_EQ(network.holders(kHot).size(), 4);
}

// With this seed the key's first holder has one mate, which is idle and does not hold the key.
TEST(Teams, AHotKeyGainsHoldersInANetworkThatGrewWithoutTeams) {
  constexpr Key kHot{42};
  TestNetwork network(41, kMachines, 4);
  ASSERT_TRUE(network.put(network.peers[0], kHot, "popular"));
  while (network.peers.size() < kPeers) {
    network.add();
    network.world.run_for(2s);
  }
  network.settle(600s);
  for (const Time until = network.world.now() + 150s; network.world.now() < until;) {
    ASSERT_EQ(network.get(network.peers[network.world.random().below(kPeers)], kHot), "popular");
    network.world.run_for(3ms);
  }
  EXPECT_GE(network.holders(kHot).size(), 9);
}

std::map<Range, std::set<PeerId>> holders_by_range(TestNetwork& network) {
  std::map<Range, std::set<PeerId>> holders;
  for (const TestPeer* peer : network.live()) {
    for (const RangeStatus& range : held_by(*peer)) {
      holders[range.range].insert(peer->dht().self().id);
    }
  }
  return holders;
}

void expect_doubt_and_then_repair(Duration one_way, Duration silence) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  const TestPeer& silent = leader_of_first_range(network);
  network.world.fabric().set_all_links({.delay = one_way});
  network.world.run_for(8s);
  const auto before = holders_by_range(network);
  network.world.fabric().isolate(silent.host.address());
  network.world.run_for(silence);
  network.world.fabric().heal();
  // It may be suspended meanwhile, but nobody takes its place.
  for (int second = 0; second < 30; ++second) {
    network.world.run_for(1s);
    for (const auto& [range, holders] : holders_by_range(network)) {
      ASSERT_TRUE(std::ranges::includes(before.at(range), holders)) << second;
    }
  }
  EXPECT_EQ(holders_by_range(network), before);

  leader_of_first_range(network).kill();
  network.settle(600s);
}

TEST(Teams, UnderCongestionASilentPeerGetsLongerButIsReplacedInTheEnd) { expect_doubt_and_then_repair(200ms, 4500ms); }

TEST(Teams, OnPathsOf800MsASilentPeerGetsLongerButIsReplacedInTheEnd) { expect_doubt_and_then_repair(400ms, 6s); }

TEST(Teams, TwoWitnessesOnBloatedLinesExcuseNoDeath) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  const std::vector<TestPeer*> holders = network.holders(Key{});
  const std::vector<PeerInfo> witnesses = held_by(*holders.front()).front().witnesses;
  const std::set<Address> slow = {witnesses.at(0).address, witnesses.at(1).address};
  network.world.fabric().set_links([slow](Address from, Address to) {
    return slow.contains(from) || slow.contains(to) ? simulated::Link{.delay = 850ms} : simulated::Link{};
  });
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(network.put(*holders.front(), Key{}, "before"));
    network.world.run_for(1s);
  }
  holders.back()->kill();
  EXPECT_TRUE(network.put(*holders.front(), Key{}, "after", 5s));
}

TEST(Teams, APeerThatLostItsRangesUnderCongestionTakesSearchesAfterwards) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  const TestPeer& dropped = leader_of_first_range(network);
  network.world.fabric().set_all_links({.delay = 200ms});
  network.world.run_for(8s);
  network.world.fabric().isolate(dropped.host.address());
  network.world.fabric().set_all_links({});
  network.world.run_for(30s);
  // It hears of its dismissal while replies are still slow.
  network.world.fabric().set_links([slow = dropped.host.address()](Address from, Address to) {
    return from == slow || to == slow ? simulated::Link{.delay = 200ms} : simulated::Link{};
  });
  network.world.fabric().heal();
  network.world.run_for(3s);
  ASSERT_TRUE(held_by(dropped).empty());
  network.world.fabric().set_all_links({});
  network.world.run_for(2s);
  for (int search = 0; search < 50; ++search) {
    ASSERT_TRUE(network.world.run(dropped.dht().admission().admit_search()));
  }
}

TEST(Teams, AClientShedsSearchesWhileTheHoldersAreCongested) {
  TestNetwork network(kPeers, kMachines);
  TestPeer& client = network.add_client();
  network.world.run_for(20s);
  EXPECT_TRUE(network.world.run(client.dht().admission().admit_search()));
  for (const Time end = network.world.now() + 5s; network.world.now() < end; network.world.run_for(40ms)) {
    for (size_t holder = 0; holder < kPeers; ++holder) {
      transport::Rpc& rpc = network.peers[holder].running->rpc;
      rpc.note_wait(400ms);
      const transport::Contact other = network.peers[network.world.random().below(kPeers)].running->rpc.self();
      std::ignore = rpc.start(other, kReadMethod, "", {}, [](const std::optional<transport::Reply>&) {});
    }
  }
  client.running->rpc.note_wait(0ms);
  EXPECT_FALSE(network.world.run(client.dht().admission().admit_search()));
  network.world.run_for(15s);
  EXPECT_TRUE(network.world.run(client.dht().admission().admit_search()));
}

TEST(Teams, PathsThatBecomeLongerCloseTheDoorOnlyForSeconds) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  network.world.fabric().set_all_links({.delay = 75ms});
  network.world.run_for(12s);
  size_t admitted = 0;
  for (TestPeer& peer : network.peers) {
    admitted += network.world.run(peer.dht().admission().admit_write(peer.host.clock().now() + 10s)) ? 1 : 0;
  }
  EXPECT_GE(admitted, kPeers * 9 / 10);
}

TEST(Teams, ADeadHolderIsReplacedWhileEverySyncTakesSeconds) {
  TestNetwork network(kPeers, kMachines);
  network.put_many(200);
  for (TestPeer& peer : network.peers) {
    peer.running->store.sync_time = [&] { return network.world.random().between(3s, 5s); };
  }
  leader_of_first_range(network).kill();
  network.settle(90s);
}

TEST(Teams, AnIdlePeerSendsUnderFiveDatagramsASecondAndKeepsItsLeasesWhenItsCallerDies) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(30s);
  const uint64_t before = network.world.fabric().datagrams_sent();
  network.world.run_for(20s);
  EXPECT_LT(network.world.fabric().datagrams_sent() - before, 5 * 20 * kPeers);

  std::vector<TestPeer*> team = network.holders(Key{});
  std::ranges::sort(team, std::greater(), [](const TestPeer* peer) { return peer->dht().self().incarnation; });
  team.back()->kill();
  team.pop_back();
  for (int look = 0; look < 500; ++look) {
    network.world.run_for(20ms);
    for (const TestPeer* mate : team) {
      ASSERT_TRUE(std::ranges::all_of(held_by(*mate), &RangeStatus::answers_reads)) << look;
    }
  }
}

TEST(Teams, AllHearWithinFifteenSecondsThatAWholeTeamHasDied) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(30s);
  for (const uint64_t quarter : {0, 1, 2, 3}) {
    const size_t before = network.live().size();
    std::ranges::for_each(network.holders(Key{quarter << 62}), &TestPeer::kill);
    ASSERT_EQ(network.live().size(), before - kHolders);
    network.world.run_for(15s);
    for (const TestPeer* peer : network.live()) {
      ASSERT_EQ(peer->dht().directory().peer_count(), before - kHolders) << quarter;
    }
  }
}

TEST(Teams, AllHearWithinFifteenSecondsThatARangeHasLostItsQuorum) {
  for (const size_t dead_holders : {1, 2, 4}) {
    TestNetwork network(kPeers, kMachines);
    network.world.run_for(30s);
    const RangeStatus range = held_by(leader_of_first_range(network)).front();
    std::vector<PeerInfo> dead(range.serving.end() - static_cast<ptrdiff_t>(dead_holders), range.serving.end());
    dead.insert(dead.end(), range.witnesses.begin(), range.witnesses.begin() + (dead_holders == 1 ? 3 : 2));
    for (TestPeer* peer : network.live()) {
      if (std::ranges::count(dead, peer->dht().self()) > 0) {
        peer->kill();
      }
    }
    network.world.run_for(15s);
    for (const TestPeer* peer : network.live()) {
      const CopyCounter::Count count = CopyCounter(peer->dht().directory()).count();
      ASSERT_TRUE(count.broken_ranges > 0 || !count.stalled.empty()) << dead_holders;
    }
  }
}

size_t copies_counted_by(const TestPeer* peer) { return CopyCounter(peer->dht().directory()).count().fewest_copies; }

TEST(Teams, APeerThatStartsDuringAnOutageCountsNoDeadHolder) {
  TestNetwork network(kPeers, kMachines);
  for (size_t i = 5; i < kPeers; i += kMachines / 2) {
    network.peers[i].kill();
  }
  network.world.run_for(25s);
  const TestPeer& client = network.add_client();
  network.world.run_for(2s);
  ASSERT_LT(copies_counted_by(network.live().front()), kHolders);
  EXPECT_EQ(copies_counted_by(&client), copies_counted_by(network.live().front()));
}

TEST(Teams, APeerThatStartsDuringAnOutageNamesTheGone) {
  const auto missed_by = [](const TestPeer& peer) { return CopyCounter(peer.dht().directory()).count().missed; };
  TestNetwork network(kPeers, kMachines);
  for (size_t i = 5; i < kPeers; i += kMachines / 2) {
    network.peers[i].kill();
  }
  network.world.run_for(20s);
  const TestPeer& client = network.add_client();
  network.world.run_for(7s);
  ASSERT_FALSE(missed_by(network.peers[0]).empty());
  expect_open_bug("late-peer-says-healthy", !missed_by(client).empty());
}

TEST(Teams, AHolderThatRefillsCountsAsNoCopy) {
  TestNetwork network(kPeers, kMachines);
  for (uint64_t key = 0; key < 400; ++key) {
    ASSERT_TRUE(network.put(network.peers[0], Key{key}, std::string(50'000, '.')));
  }
  for (TestPeer* peer : network.holders(Key{})) {
    peer->kill();
    peer->options.repair_bytes_per_second = 500'000;
    peer->options.balance = false;
    peer->start();
    network.settle();
  }
  TestPeer& holder = *network.holders(Key{}).back();
  holder.kill();
  holder.disk.entries.clear();
  holder.start();
  network.world.run_for(10s);
  ASSERT_EQ(std::ranges::count(holder.dht().status().ranges, "filling", &RangeStatus::role), 1);
  EXPECT_EQ(std::ranges::count(network.live(), kHolders, copies_counted_by), 0);
  network.world.run_for(90s);
  EXPECT_EQ(std::ranges::count(network.live(), kHolders, copies_counted_by), kPeers);
}

TEST(Teams, NoPeerOfTheLastMachineTakesItselfForCutOff) {
  std::vector<std::string> machines(kPeers, "large");
  machines.emplace_back("small");
  TestNetwork network(machines);
  network.peers.back().kill();
  const auto silence_at = [](const TestPeer* peer) { return peer->dht().gossip().unanswered_for(); };
  network.world.run_for(30s);
  for (int second = 0; second < 120; ++second) {
    network.world.run_for(1s);
    ASSERT_LE(std::ranges::max(network.live() | std::views::transform(silence_at)) / 1s, 7) << second;
  }
}

TEST(Teams, OneSlowNeighbourClosesNobodysDoor) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  const std::vector<TestPeer*> team = network.holders(Key{});
  network.world.fabric().set_links([slow = team.back()->host.address()](Address from, Address /*to*/) {
    return from == slow ? simulated::Link{.delay = 800ms} : simulated::Link{};
  });
  for (int write = 0; write < 50; ++write) {
    network.world.run_for(300ms);
    ASSERT_TRUE(network.world.run(team[1]->dht().admission().admit_write(team[1]->host.clock().now() + 10s)));
  }
}

TEST(Teams, BackgroundWritesTakeTurnsUnderCongestion) {
  constexpr uint64_t kWrites = 10;
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  TestPeer& through = leader_of_first_range(network);
  const auto count_saved = [&] {
    std::vector<Task<WriteResult>> writes;
    for (uint64_t key = 0; key < kWrites; ++key) {
      Batch batch;
      batch.add({Key{key}, "v", Version{1}, "posting"});
      writes.push_back(through.dht().write(batch, {.deadline = through.host.clock().now() + 5s, .background = true}));
    }
    return std::ranges::count(network.world.run(when_all(through.host.clock(), std::move(writes))),
                              WriteResult::Status::saved, &WriteResult::status);
  };
  network.world.fabric().set_all_links({.delay = 200ms});
  network.world.run_for(8s);
  EXPECT_EQ(count_saved(), 1);
  network.world.fabric().set_all_links({});
  network.world.run_for(40s);
  EXPECT_EQ(count_saved(), kWrites);
}

TEST(Teams, AnUrgentBackgroundWriteDoesNotWaitBehindThoseThatTakeTurns) {
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  TestPeer& through = leader_of_first_range(network);
  network.world.fabric().set_all_links({.delay = 200ms});
  network.world.run_for(8s);
  std::vector<Task<WriteResult>> writes;
  for (const bool urgent : {false, false, true}) {
    Batch batch;
    batch.add({Key{writes.size()}, "v", Version{1}, "posting"});
    writes.push_back(through.dht().write(
        batch, {.deadline = through.host.clock().now() + 5s, .background = true, .urgent = urgent}));
  }
  const std::vector<WriteResult> results = network.world.run(when_all(through.host.clock(), std::move(writes)));
  EXPECT_EQ(results[1].status, WriteResult::Status::busy);
  EXPECT_EQ(results[2].status, WriteResult::Status::saved);
}

TEST(Teams, BackgroundWritesArePaidForUnderCongestion) {
  constexpr uint64_t kWrites = 400;
  TestNetwork network(kPeers, kMachines);
  network.world.run_for(20s);
  TestPeer& through = leader_of_first_range(network);
  const auto count_saved = [&] {
    std::vector<Task<WriteResult>> writes;
    while (writes.size() < kWrites) {
      // Too large to share a message.
      Batch batch;
      batch.add({Key{network.world.random()()}, "v", Version{1}, std::string(33'000, '.')});
      writes.push_back(through.dht().write(batch, {.deadline = through.host.clock().now() + 5s, .background = true}));
    }
    return std::ranges::count(network.world.run(when_all(through.host.clock(), std::move(writes))),
                              WriteResult::Status::saved, &WriteResult::status);
  };
  network.world.fabric().set_all_links({.delay = 200ms});
  network.world.run_for(8s);
  EXPECT_LE(count_saved(), transport::RetryAccount::kMostSaved / 2);
  network.world.fabric().set_all_links({});
  network.world.run_for(40s);
  EXPECT_EQ(count_saved(), kWrites);
}

TEST(Teams, ANewNetworkOnMachinesThatStallForSecondsDecidesFewEpochs) {
  TestNetwork network(0, kMachines);
  CrowdedMachines machines(network.world);
  machines.set_strain({.longest_stall = 5s, .longest_opening = 3s});
  for (size_t i = 0; i < kPeers; ++i) {
    machines.place(network.add(i == 0 ? kPeers : 0).host.address(), i % kMachines);
  }
  network.settle(120s);
  network.world.run_for(90s);
  // The first stalls cannot be told from deaths. Replacing one peer takes about 16 epochs.
  EXPECT_LE(epochs_decided(network), 4 * 16);
  EXPECT_EQ(count_scattered(network), 0);
}

TEST(Teams, TheSmallSideOfAPartitionReportsFewOfTheOthersGone) {
  constexpr size_t kAll = 240;
  TestNetwork network(kAll, 10);
  network.world.run_for(20s);
  std::array<std::vector<Address>, 2> sides;
  for (size_t i = 0; i < kAll; ++i) {
    sides.at(i % 10 == 0 ? 0 : 1).push_back(network.peers[i].host.address());
  }
  network.world.fabric().partition(sides[0], sides[1]);
  network.world.run_for(25s);
  for (size_t i = 0; i < kAll; i += 10) {
    EXPECT_GT(network.peers[i].dht().directory().peer_count(), kAll * 9 / 10);
  }
  network.world.fabric().heal();
  network.settle();
}

}  // namespace
}  // namespace mosaic::dht::testing
