// The floor of two machines: what sets it, what it refuses, and what lifts it.
#include "dht/placement/floor.h"

#include <gtest/gtest-spi.h>

#include <ranges>

#include "dht/common_wire.h"
#include "dht/placement/shape.h"
#include "tests/dht/replication/machines.h"
#include "tests/open_bug.h"

namespace mosaic::dht::testing {
namespace {

constexpr size_t kRanges = 16;

// Of one to each range.
size_t writes_saved(TestNetwork& network) {
  size_t saved = 0;
  for (uint64_t range = 0; range < kRanges; ++range) {
    const Key key{(range << 60) + network.world.random().below(1U << 30)};
    saved += network.put(*network.live().front(), key, "value", 5s) ? 1 : 0;
  }
  return saved;
}

// Returns once the others have stopped waiting for them.
void switch_off(TestNetwork& network, std::string_view letters) {
  for (TestPeer* peer : network.live()) {
    if (std::ranges::count(machines(letters), peer->options.machine) > 0) {
      peer->kill();
    }
  }
  network.world.run_for(90s);
}

void restart(TestPeer& peer) {
  peer.kill();
  peer.start();
}

Task<std::optional<std::string>> leave(TestPeer& peer) { return peer.dht().leave(peer.host.clock().now() + 60s); }

class Floor : public ::testing::Test {
 protected:
  TestNetwork network{machines("AAAAABC")};
  TestPeer& b = network.peers[5];
  TestPeer& c = network.peers[6];
};

TEST_F(Floor, OneMachineAnswersReadsAndSavesNoWriteUntilAnotherIsBack) {
  network.put_many(50);
  const TestPeer& client = network.add_client();
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), 0);
  network.expect_nothing_lost();
  EXPECT_TRUE(client.dht().status().makeup.value().lacks_second_machine);

  network.world.run_for(10min);
  c.start();
  EXPECT_EQ(writes_saved(network), kRanges);
  network.world.run_for(5s);
  expect_all_stored_outside(network, "A");
  EXPECT_FALSE(client.dht().status().makeup.value().lacks_second_machine);
}

TEST_F(Floor, AnOldCopyIsErasedBeforeItsFillOnceAnotherMachineServes) {
  constexpr Key kRemoved{7};
  ASSERT_TRUE(network.put(b, kRemoved, "removed and forgotten"));
  network.world.run_for(2s);
  switch_off(network, "B");
  for (TestPeer* peer : network.live()) {
    peer->disk.entries.clear();
  }
  switch_off(network, "C");
  network.world.run_for(kDeletionsKeptFor);
  for (TestPeer* peer : {&c, &b}) {
    peer->start();
    network.world.run_for(30s);
  }
  EXPECT_EQ(std::ranges::count(network.holders(kRemoved), &b), 1);
  EXPECT_FALSE(b.stores(kRemoved));
}

TEST_F(Floor, OutlastsARestartOfAllThatAreLeft) {
  switch_off(network, "BC");
  std::ranges::for_each(network.live(), [](TestPeer* peer) { restart(*peer); });
  network.settle();
  EXPECT_EQ(writes_saved(network), 0);
  network.add_on("D");
  EXPECT_EQ(writes_saved(network), kRanges);
}

// After a power cut, from which one peer of the large machine does not return, nor do these machines.
void recover_without(TestNetwork& network, std::string_view letters) {
  std::ranges::for_each(network.peers, &TestPeer::kill);
  for (TestPeer& peer : network.peers | std::views::drop(1)) {
    if (std::ranges::count(machines(letters), peer.options.machine) == 0) {
      peer.start();
    }
  }
  network.world.run_for(20s);
  EXPECT_FALSE(network.world.run(network.peers[1].dht().force_recovery()).rebuilt.empty());
  network.world.run_for(30s);
}

TEST_F(Floor, OutlastsARecoveryOnTwoMachines) {
  recover_without(network, "C");
  EXPECT_EQ(writes_saved(network), kRanges);
  expect_all_stored_outside(network, "A");
  switch_off(network, "B");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, EndsWithARecoveryOnOneMachine) {
  recover_without(network, "BC");
  EXPECT_EQ(writes_saved(network), kRanges);
}

TEST_F(Floor, HoldsWhileMachinesGoOneByOne) {
  switch_off(network, "B");
  EXPECT_EQ(writes_saved(network), kRanges);
  expect_all_stored_outside(network, "A");
  switch_off(network, "C");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, ARangeCountsAsConfinedUntilTheSecondOfTwoMachinesServesIt) {
  network.put_many(200);
  switch_off(network, "BC");
  TestPeer& newcomer = network.add_on("D");
  newcomer.running->store.full = true;
  network.world.run_for(30s);
  EXPECT_EQ(confined_ranges(network.peers[0]), kRanges);
  newcomer.running->store.full = false;
  network.world.run_for(30s);
  EXPECT_EQ(confined_ranges(network.peers[0]), 0);
}

TEST_F(Floor, OneRunThatAllowsOneMachineLiftsItUntilThreeAreBack) {
  switch_off(network, "BC");
  allow_one_machine_at(network.peers[1]);
  network.settle();
  EXPECT_EQ(writes_saved(network), kRanges);
  restart(network.peers[1]);
  network.settle();
  EXPECT_EQ(writes_saved(network), kRanges);

  b.start();
  c.start();
  network.world.run_for(30s);
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, ReturnsWithTheMachinesThoughTheRunThatLiftedItGoesOn) {
  switch_off(network, "BC");
  allow_one_machine_at(network.peers[1]);
  network.settle();
  b.start();
  network.world.run_for(30s);
  switch_off(network, "B");
  ASSERT_EQ(writes_saved(network), kRanges);

  b.start();
  c.start();
  network.world.run_for(15s);
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, ALaptopDoesNotTakeBackWhatAThirdServerEarnedInItsAbsence) {
  switch_off(network, "B");
  network.add_on("D");
  network.world.run_for(30s);
  switch_off(network, "D");
  b.options.is_part_time = [] { return true; };
  b.start();
  network.world.run_for(30s);
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, AMachineCountsOnceThoughAllItsPeersAreReplaced) {
  for (size_t old = 0; old < 5; ++old) {
    network.add_on("A");
    network.world.run_for(10s);
    network.peers[old].kill();
    network.world.run_for(60s);
  }
  restart_as_part_time(b);
  network.world.run_for(30s);
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), kRanges);
}

// Machine "D" takes the place of "B", and has never run with it.
void replace_second_machine(TestNetwork& network) {
  switch_off(network, "B");
  network.add_on("D");
  network.world.run_for(30s);
}

size_t writes_saved_alone_after_waking(TestNetwork& network, TestPeer& laptop) {
  restart_as_part_time(laptop);
  network.world.run_for(30s);
  switch_off(network, "BCD");
  return writes_saved(network);
}

TEST_F(Floor, AServerCountsOnceThoughItReturnsWithAnotherFolderAndLabel) {
  replace_second_machine(network);
  EXPECT_EQ(writes_saved_alone_after_waking(network, c), kRanges);
}

TEST_F(Floor, AServerAndItsSuccessorBothCountOnceTheyHaveRunTogether) {
  replace_second_machine(network);
  b.start();
  network.world.run_for(15s);
  switch_off(network, "B");
  EXPECT_EQ(writes_saved_alone_after_waking(network, c), 0);
}

TEST_F(Floor, ALaptopThatSucceedsAThirdServerDoesNotTakeBackItsPart) {
  ASSERT_EQ(network.world.run(leave(b)), std::nullopt);
  replace_second_machine(network);
  EXPECT_EQ(writes_saved_alone_after_waking(network, network.peers.back()), 0);
}

TEST(SettingTheFloor, AThirdServerCountsThoughLaptopsHaveFilledTheList) {
  TestNetwork network(machines("AAAAABLMNOP"));
  network.world.run_for(30s);
  network.add_on("C");
  network.world.run_for(30s);
  switch_off(network, "C");
  for (TestPeer& laptop : network.peers | std::views::drop(6) | std::views::take(5)) {
    restart_as_part_time(laptop);
    network.world.run_for(30s);
  }
  for (const std::string& machine : machines("LMNOPB")) {
    switch_off(network, machine);
  }
  EXPECT_EQ(writes_saved(network), 0);

  EXPECT_TRUE(network.peers[1].dht().status().makeup.value().lacks_second_machine);
  allow_one_machine_at(network.peers[1]);
  network.world.run_for(30s);
  EXPECT_EQ(writes_saved(network), kRanges);
}

TEST(SettingTheFloor, LaptopsTakeItBackUnlessTheyWereTooManyToList) {
  for (const size_t count : {kMostSteadyPeers - 1, kMostSteadyPeers + 2}) {
    std::vector<PeerInfo> runs;
    for (uint32_t number = 1; number <= count; ++number) {
      runs.push_back({.id = PeerId{number}, .machine = number});
    }
    const SteadyPeers founders = SteadyPeers::of_founders(runs);
    // The last three of the larger network are servers that are down.
    runs.resize(kMostSteadyPeers - 1);
    for (PeerInfo& laptop : runs) {
      laptop.is_part_time = true;
    }
    EXPECT_EQ(FloorEvidence().updated(founders, runs).ids.empty(), count < kMostSteadyPeers);
  }
}

TEST_F(Floor, AMachineThatTurnsOutToBePartTimeTakesBackWhatItSet) {
  bool has_slept = false;
  b.options.is_part_time = [&] { return has_slept; };
  restart(b);
  network.settle();
  b.host.clock().pause();
  network.world.run_for(10min);
  has_slept = true;
  b.host.clock().resume();
  network.world.run_for(60s);
  switch_off(network, "BC");
  EXPECT_EQ(writes_saved(network), kRanges);
}

TEST_F(Floor, PartTimeMachinesDoNotLiftWhatOthersSet) {
  switch_off(network, "BC");
  for (const std::string& machine : machines("LM")) {
    restart_as_part_time(network.add_on(machine));
  }
  network.world.run_for(30s);
  EXPECT_EQ(writes_saved(network), kRanges);
  switch_off(network, "LM");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST_F(Floor, TheLastPeerOutsideOneMachineLeavesOnlyIfThatIsAllowed) {
  ASSERT_EQ(network.world.run(leave(b)), std::nullopt);
  b.kill();
  const Time asked = network.world.now();
  EXPECT_NE(network.world.run(leave(c)).value_or("").find("--allow-one-machine"), std::string::npos);
  EXPECT_EQ(network.world.now(), asked);
  ASSERT_EQ(network.world.run(leave(network.peers[4])), std::nullopt);
  network.peers[4].kill();

  allow_one_machine_at(c);
  network.settle();
  ASSERT_EQ(network.world.run(leave(c)), std::nullopt);
  c.kill();
  EXPECT_EQ(writes_saved(network), kRanges);
}

TEST_F(Floor, OneOfTheLastTwoStaysIfTheyLeaveTogether) {
  network.put_many(50);
  Task<std::optional<std::string>> first = leave(b);
  const bool c_stays = network.world.run(leave(c)).has_value();
  const bool b_stays = network.world.run(std::move(first)).has_value();
  ASSERT_NE(b_stays, c_stays);
  (b_stays ? c : b).kill();
  EXPECT_EQ(writes_saved(network), kRanges);
  expect_all_stored_outside(network, "A");
}

// Whether the last peer loses any entry as it returns from an absence that has made its copy stale.
bool erases_stale_copy(TestNetwork& network, bool is_full) {
  network.put_many(100);
  network.world.run_for(2s);
  switch_off(network, "B");
  network.world.run_for(kDeletionsKeptFor);
  TestPeer& lone = network.peers.back();
  lone.start();
  lone.running->store.full = is_full;
  return network.world.run_until([&] { return lone.disk.entries.size() < network.saved.size(); }, 90s);
}

TEST(WithoutAFloor, TheOnlyCopyOutsideOneMachineStaysDuringItsFillHoweverOld) {
  TestNetwork network(machines("AAAAB"));
  EXPECT_FALSE(erases_stale_copy(network, /*is_full=*/false));
  for (const Key key : network.saved | std::views::keys) {
    ASSERT_EQ(std::ranges::count(network.holders(key), &network.peers.back()), 1);
  }
}

// An open bug: journal/bugs/second-machine-erases-its-copy-before-the-fill.md
TEST(WithoutAFloor, TheOnlyCopyOutsideOneMachineStaysOnAFullPeer) {
  TestNetwork network(machines("AAAAB"));
  const bool is_erased = erases_stale_copy(network, /*is_full=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_erased), "is_erased");
}

TEST(WithoutAFloor, NoWriteIsSavedOnOneMachineWhileTheOtherIsUp) {
  TestNetwork network(machines("AAAAB"));
  network.put_many(50);
  network.world.fabric().isolate(network.peers.back().host.address());
  network.world.run_for(90s);
  expect_open_bug("K4-all-copies-on-one-machine", writes_saved(network) == 0);
  network.world.fabric().heal();
  network.world.run_for(2min);
  network.expect_nothing_lost();
  expect_all_stored_outside(network, "A");
}

bool advises_one_machine(const TestPeer* peer) {
  return peer->dht().status().makeup.value_or(Makeup{}).lacks_second_machine;
}

TEST(LiftingTheFloor, EveryPeerAdvisesItUntilTheLastRangeSavesWrites) {
  TestNetwork network(machines(std::string(20, 'A') + "BC"));
  switch_off(network, "BC");
  const std::vector<TestPeer*> left = network.live();
  size_t restarts = 0;
  while (std::ranges::all_of(left, advises_one_machine)) {
    allow_one_machine_at(*left.at(restarts++));
    network.world.run_for(10s);
  }
  EXPECT_GT(restarts, 1);
  EXPECT_TRUE(std::ranges::none_of(left, advises_one_machine));
  EXPECT_EQ(writes_saved(network), kRanges);
}

TEST(LiftingTheFloor, IsNotAdvisedWhileTheRestartWouldCostTheQuorum) {
  for (const std::string_view letters : {"AAABC", "AAAABC", "AAAABBC"}) {
    SCOPED_TRACE(letters);
    TestNetwork network(machines(letters));
    std::ranges::for_each(network.peers | std::views::drop(letters.find('B')), &TestPeer::kill);
    ASSERT_TRUE(network.world.run_until([&] { return advises_one_machine(&network.peers[1]); }, 90s));
    allow_one_machine_at(network.peers[1]);
    network.world.run_for(20s);
    EXPECT_EQ(writes_saved(network), kRanges);
  }
}

TEST(SettingTheFloor, AThirdMachineThatJoinsDoesSoUnlessItIsPartTime) {
  for (const bool is_part_time : {false, true}) {
    TestNetwork network(machines("AAAAAAAAB"));
    TestPeer& third = network.add_on("C");
    third.options.is_part_time = [is_part_time] { return is_part_time; };
    restart(third);
    network.world.run_for(10s);
    switch_off(network, "BC");
    EXPECT_EQ(writes_saved(network), is_part_time ? kRanges : 0);
  }
}

// The answers of all holders, for each of their ranges, to whether it has a floor.
std::set<bool> floors_of(TestNetwork& network) {
  std::set<bool> floors;
  for (const TestPeer* peer : network.live()) {
    for (const auto& [name, value] : peer->disk.notes) {
      if (wire::ReplicaNote note; name.starts_with("seat/") && note.ParseFromString(value) && !note.outdated()) {
        if (const Config config = from_wire(note.config());
            includes(config.peers(Role::serving), peer->dht().self().id)) {
          floors.insert(config.needs_two_machines());
        }
      }
    }
  }
  return floors;
}

TEST(SettingTheFloor, EveryRangeFollowsAThirdMachineThatIsFarAwayAmongLaptops) {
  TestNetwork network(machines(std::string(60, 'A') + "B"));
  for (int laptop = 0; laptop < 50; ++laptop) {
    restart_as_part_time(network.add_on(std::to_string(laptop)));
  }
  network.world.run_for(2min);
  ASSERT_EQ(floors_of(network), std::set{false});

  bool has_slept = false;
  TestPeer& third = network.add_on("C");
  third.options.is_part_time = [&] { return has_slept; };
  restart(third);
  network.world.run_for(15s);
  EXPECT_EQ(floors_of(network), std::set{true});

  has_slept = true;
  network.world.run_for(15s);
  EXPECT_EQ(floors_of(network), std::set{false});
}

TEST(SettingTheFloor, AMachineThatRebootsUnderAnotherLabelIsNoThird) {
  TestNetwork network(machines("AAAAABB"));
  network.peers[5].kill();
  network.peers[6].kill();
  network.peers[5].options.machine = "b";
  network.peers[5].start();
  network.world.run_for(60s);
  switch_off(network, "b");
  EXPECT_EQ(writes_saved(network), kRanges);
}

// Restarts the live peers, with all disks as a release without floors would have left them.
void upgrade(TestNetwork& network) {
  const std::vector<TestPeer*> running = network.live();
  std::ranges::for_each(running, &TestPeer::kill);
  for (TestPeer& peer : network.peers) {
    for (auto& [name, value] : peer.disk.notes) {
      if (wire::ReplicaNote note; name.starts_with("seat/") && note.ParseFromString(value)) {
        note.mutable_config()->clear_steady_peers();
        note.mutable_config()->clear_knows_floor();
        value = note.SerializeAsString();
      }
    }
  }
  std::ranges::for_each(running, &TestPeer::start);
  network.world.run_for(30s);
}

TEST(UpgradingToTheFloor, AMachineThatIsOffCounts) {
  for (const std::string_view letters : {"AAAAABC", "AAAAAAAAAAAABC", "AAAAAAAABBC"}) {
    for (const Duration off_before : {0s, 120s}) {
      SCOPED_TRACE(::testing::Message() << letters << ", off for " << off_before / 1s);
      TestNetwork network(machines(letters));
      network.world.run_for(5s);
      network.peers.back().kill();
      network.world.run_for(off_before);
      upgrade(network);
      EXPECT_EQ(writes_saved(network), kRanges);
      switch_off(network, "B");
      EXPECT_EQ(writes_saved(network), 0);
    }
  }
}

TEST(UpgradingToTheFloor, ALargeNetworkOnTwoMachinesMayHaveForgottenAThird) {
  TestNetwork network(machines(std::string(100, 'A') + "BC"));
  network.world.run_for(5s);
  network.peers.back().kill();
  network.world.run_for(60s);
  upgrade(network);
  switch_off(network, "B");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST(UpgradingToTheFloor, ALargeNetworkOnOneHostGetsNoneThoughSomePeersStartLate) {
  Config stored{.predates_floor = true};
  wire::SurveyReply reply;
  for (uint16_t port = 1; port <= kMaxRemembered; ++port) {
    *reply.add_remembered() = to_wire(PeerInfo{.address = {1, port}});
    if (port <= kVoters) {
      stored.members.push_back({{PeerId{port}, Incarnation{port}, {1, port}, 7}});
    }
  }
  FloorEvidence evidence;
  evidence.hear(reply);
  EXPECT_TRUE(evidence.steady_peers(stored, stored.peers(Role::witness)).ids.empty());
}

TEST(UpgradingToTheFloor, SoItDoesIfTheOthersNeedARecovery) {
  TestNetwork network(machines("AAAABC"));
  network.world.run_for(5s);
  network.peers.back().kill();
  upgrade(network);
  EXPECT_FALSE(network.world.run(network.peers[0].dht().force_recovery()).rebuilt.empty());
  network.world.run_for(30s);
  EXPECT_EQ(writes_saved(network), kRanges);
  switch_off(network, "B");
  EXPECT_EQ(writes_saved(network), 0);
}

TEST(UpgradingToTheFloor, ContainersThatWereTakenForMachinesDoNot) {
  TestNetwork network(machines("PQRSTUB"));
  network.world.run_for(5s);
  for (TestPeer& container : network.peers | std::views::take(6)) {
    container.options.machine = "A";
  }
  upgrade(network);
  switch_off(network, "B");
  EXPECT_EQ(writes_saved(network), kRanges);
}

}  // namespace
}  // namespace mosaic::dht::testing
