// Holders that are slow, and how they come back. tests/simulator/stress measures the same with whole peers.
#include <ranges>

#include "dht/context.h"
#include "tests/dht/replication/test_network.h"
#include "transport/frame.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

RangeStatus range_at(const TestPeer& peer) {
  const std::vector<RangeStatus> ranges = peer.dht().status().ranges;
  const auto found = std::ranges::find_if(ranges, [](const RangeStatus& one) { return one.range.contains(kKey); });
  return found == ranges.end() ? RangeStatus{} : *found;
}

uint64_t sum(TestNetwork& network, uint64_t Status::* counter) {
  uint64_t total = 0;
  for (const TestPeer* peer : network.live()) {
    total += peer->dht().status().*counter;
  }
  return total;
}

void delay(TestNetwork& network, const std::vector<TestPeer*>& slow, Duration by = 800ms) {
  network.world.fabric().set_links([slow, by](Address from, Address /*to*/) {
    const bool is_slow = std::ranges::any_of(slow, [&](const TestPeer* peer) { return peer->host.address() == from; });
    return is_slow ? simulated::Link{.delay = by} : simulated::Link{};
  });
}

// Writes new keys of kKey's range, about five a second. Returns the time that the last one took.
Duration keep_writing(TestNetwork& network, TestPeer& through, Duration length, size_t value_bytes = 8) {
  Duration took{};
  for (const Time until = network.world.now() + length; network.world.now() < until;) {
    network.world.run_for(200ms);
    const Time began = network.world.now();
    const Key key{static_cast<uint64_t>(kKey) + network.saved.size() + 1};
    EXPECT_TRUE(network.put(through, key, std::string(value_bytes, '.'), 20s));
    took = network.world.now() - began;
  }
  return took;
}

void expect_has_everything(TestNetwork& network, const TestPeer& holder) {
  ASSERT_EQ(range_at(holder).role, "serving");
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(holder.stores(key));
  }
}

enum class Fault : uint8_t { late, lossy, slow_disk, narrow };

class OneSlowHolder : public ::testing::TestWithParam<std::tuple<Fault, size_t>> {};
INSTANTIATE_TEST_SUITE_P(FirstOrLast, OneSlowHolder,
                         ::testing::Combine(::testing::Values(Fault::late, Fault::lossy, Fault::slow_disk,
                                                              Fault::narrow),
                                            ::testing::Values(0, 3)));

TEST_P(OneSlowHolder, IsSuspendedKeepsItsCopyAndReturns) {
  const auto [fault, place] = GetParam();
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  TestPeer& slow = *network.holders(kKey)[place];
  const TestPeer& mate = *network.holders(kKey)[1];
  ASSERT_TRUE(network.put(writer, kKey, "before"));
  // Nobody is watched closely in an idle network, so the first writes must bring that about.
  network.world.run_for(40s);
  if (fault == Fault::late) {
    delay(network, {&slow});
  }
  slow.host.line().set_quality({.loss = fault == Fault::lossy ? 0.5 : 0, .mtu = fault == Fault::narrow ? 600U : 1500U});
  slow.running->store.sync_time = [fault] { return fault == Fault::slow_disk ? 2000ms : 1ms; };

  keep_writing(network, writer, 15s, 2000);
  EXPECT_LT(keep_writing(network, writer, 30s, 2000), 100ms);
  EXPECT_EQ(range_at(mate).suspended, std::vector{slow.dht().self()});
  EXPECT_TRUE(slow.stores(kKey));
  const std::vector<Trouble> troubles = mate.dht().status().troubles;
  const auto suspension = std::ranges::find(troubles, Trouble::Kind::suspended, &Trouble::kind);
  ASSERT_NE(suspension, troubles.end());
  EXPECT_EQ(suspension->peer, slow.dht().self());
  EXPECT_GT(suspension->lasted, 25s);

  delay(network, {});
  slow.host.line().set_quality({});
  slow.running->store.sync_time = [] { return 1ms; };
  keep_writing(network, writer, 20s);
  expect_has_everything(network, slow);
}

TEST(Suspension, TwoSlowHoldersOfOneRangeGiveWayToOneFiller) {
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  delay(network, {holders[0], holders[2]});
  EXPECT_LT(keep_writing(network, writer, 20s), 100ms);
  EXPECT_EQ(range_at(*holders[1]).suspended.size(), 2);
  EXPECT_EQ(range_at(*holders[1]).serving.size(), 3);
}

class ThreeBadLines : public ::testing::TestWithParam<std::tuple<Fault, size_t>> {};
INSTANTIATE_TEST_SUITE_P(FirstOrLastIsSound, ThreeBadLines,
                         ::testing::Combine(::testing::Values(Fault::late, Fault::lossy, Fault::narrow),
                                            ::testing::Values(0, 3)));

TEST_P(ThreeBadLines, AreFoundByTheSoundHolderAlone) {
  const auto [fault, place] = GetParam();
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  std::vector<TestPeer*> slow = network.holders(kKey);
  const TestPeer& sound = *slow[place];
  std::erase(slow, &sound);
  keep_writing(network, writer, 5s, 2000);
  if (fault == Fault::late) {
    delay(network, slow);
  }
  for (TestPeer* peer : slow) {
    peer->host.line().set_quality(
        {.loss = fault == Fault::lossy ? 0.3 : 0, .mtu = fault == Fault::narrow ? 700U : 1500U});
  }
  keep_writing(network, writer, 25s, 2000);
  EXPECT_LT(keep_writing(network, writer, 5s, 2000), 100ms);
  for (const TestPeer* peer : slow) {
    EXPECT_EQ(std::ranges::count(range_at(sound).serving, peer->dht().self()), 0);
  }
  expect_has_everything(network, sound);
}

TEST(Suspension, TwoHoldersBehindOneBadLineCannotVouchForEachOther) {
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  const auto is_behind = [&](Address peer) {
    return peer == holders[0]->host.address() || peer == holders[2]->host.address();
  };
  network.world.fabric().set_links([&](Address from, Address to) {
    return is_behind(from) != is_behind(to) ? simulated::Link{.loss = 0.3} : simulated::Link{};
  });
  keep_writing(network, writer, 20s, 2000);
  EXPECT_LT(keep_writing(network, writer, 5s, 2000), 100ms);
  for (size_t place = 0; place < holders.size(); ++place) {
    EXPECT_EQ(std::ranges::count(range_at(*holders[1]).serving, holders[place]->dht().self()), place % 2);
  }
}

TEST(Suspension, LeavesThreeHolders) {
  for (const size_t peers : {3, 4}) {
    TestNetwork network(peers);
    const std::vector<TestPeer*> holders = network.holders(kKey);
    // Two slow lines among four would pass for congestion, in which nobody is suspended anyway.
    for (TestPeer* slow : std::span(holders).subspan(2)) {
      slow->running->store.sync_time = [] { return 2s; };
    }
    keep_writing(network, *holders[0], 30s);
    EXPECT_EQ(range_at(*holders[0]).serving.size(), 3);
  }
}

TEST(Suspension, StrikesNobodyIfEveryLineOrDiskIsSlow) {
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  network.world.run_for(20s);
  const uint64_t before = sum(network, &Status::epochs_decided);
  network.world.fabric().set_all_links({.delay = 200ms, .jitter = 400ms});
  keep_writing(network, writer, 60s);
  network.world.fabric().set_all_links({});
  for (TestPeer& peer : network.peers) {
    peer.running->store.sync_time = [&] { return network.world.random().between(1s, 2s); };
  }
  keep_writing(network, writer, 120s);
  EXPECT_EQ(sum(network, &Status::epochs_decided), before);
}

// Its line carries a full datagram each second with ease, but not the range's writes.
TEST(Suspension, NoWriteWaitsForAHolderOnTrial) {
  TestNetwork network(4);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  holders[3]->host.line().set_quality({.bytes_per_second_down = 30'000, .longest_queue = 2s});
  keep_writing(network, *holders[0], 15s, 40'000);
  ASSERT_EQ(range_at(*holders[0]).suspended, std::vector{holders[3]->dht().self()});
  for (int write = 0; write < 300; ++write) {
    ASSERT_LT(keep_writing(network, *holders[0], 1ms, 10'000), 100ms) << write;
  }
  EXPECT_EQ(range_at(*holders[0]).suspended, std::vector{holders[3]->dht().self()});
}

// Every reply is a little sooner than would count as late, so the least more load would have it suspended again.
TEST(Suspension, LastsWhileTheLineHasAStandingQueue) {
  TestNetwork network(6);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  delay(network, {holders[3]});
  keep_writing(network, *holders[0], 10s);
  delay(network, {holders[3]}, 450ms);
  EXPECT_LT(keep_writing(network, *holders[0], 60s), 100ms);
  EXPECT_EQ(range_at(*holders[0]).suspended, std::vector{holders[3]->dht().self()});
}

// Heartbeats pass all along, so a new first holder has long found it on time.
TEST(Suspension, AHolderThatDropsLargeDatagramsStaysOutWhenWritesEndOrAnotherPeerLeads) {
  TestNetwork network(6);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  const auto stays_out_for = [&](Duration length) {
    for (const Time until = network.world.now() + length; network.world.now() < until; network.world.run_for(10ms)) {
      const RangeStatus range = range_at(*holders[1]);
      if (std::ranges::count(range.suspended, holders[3]->dht().self()) == 0) {
        return false;
      }
    }
    return true;
  };
  holders[3]->host.line().set_quality({.mtu = 1200});
  keep_writing(network, *holders[1], 10s, 2000);
  EXPECT_TRUE(stays_out_for(60s));
  holders[0]->kill();
  holders[0]->start();
  EXPECT_TRUE(stays_out_for(30s));
}

TEST(Suspension, AHolderThatNowAndThenCatchesUpIsReplacedOnlyAfterAQuarterOfAnHour) {
  TestNetwork network(8);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  const auto flap_for = [&](Duration length) {
    for (const Time until = network.world.now() + length; network.world.now() < until;) {
      delay(network, {holders[3]});
      keep_writing(network, *holders[0], 15s);
      delay(network, {});
      keep_writing(network, *holders[0], 25s);
    }
  };
  flap_for(10min);
  EXPECT_EQ(range_at(*holders[0]).suspended, std::vector{holders[3]->dht().self()});
  EXPECT_TRUE(holders[3]->stores(std::prev(network.saved.end(), 10)->first));
  flap_for(7min);
  EXPECT_EQ(range_at(*holders[0]).serving.size(), 4);
  EXPECT_NE(range_at(*holders[3]).role, "serving");
}

TEST(Suspension, AHolderThatStaysSlowIsReplacedAndThenLeftInPeace) {
  TestNetwork network(8);
  TestPeer& writer = network.stranger_to(kKey);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  delay(network, {holders[3]});
  keep_writing(network, writer, 100s);
  EXPECT_EQ(range_at(*holders[0]).serving.size(), 3);
  keep_writing(network, writer, 80s);
  EXPECT_EQ(range_at(*holders[0]).serving.size(), 4);
  EXPECT_FALSE(holders[3]->stores(network.saved.begin()->first));
  delay(network, {});
  keep_writing(network, writer, 30s);
  EXPECT_NE(range_at(*holders[3]).role, "serving");
}

TEST(Suspension, AFaultThatComesAndGoesCausesFewerAndFewerEpochs) {
  TestNetwork network(4);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  std::vector<Epoch> epochs;
  for (int round = 0; round < 8; ++round) {
    delay(network, {holders[3]});
    keep_writing(network, *holders[0], 15s);
    delay(network, {});
    keep_writing(network, *holders[0], 25s);
    epochs.push_back(range_at(*holders[0]).epoch);
  }
  EXPECT_GT(epochs[1], epochs[0]);
  EXPECT_EQ(epochs[7], epochs[3]);
}

// One holder is suspended, two die, and the fourth is cut off until the witnesses have given up on it too.
class TheLastOfThree : public ::testing::Test {
 protected:
  void lose_the_others() {
    network.world.run_for(40s);
    network.settle();
    std::vector<TestPeer*> others = network.holders(kKey);
    ASSERT_EQ(std::erase(others, &survivor), 1);
    ASSERT_TRUE(network.put(writer, kKey, "before"));
    delay(network, {others[0]});
    keep_writing(network, writer, 10s);
    ASSERT_EQ(range_at(survivor).suspended, std::vector{others[0]->dht().self()});
    network.world.fabric().isolate(survivor.host.address());
    others[1]->kill();
    others[2]->kill();
    delay(network, {});
    network.world.run_for(50s);
  }

  void expect_recovery() {
    network.world.fabric().heal();
    network.settle(120s);
    network.expect_nothing_lost();
  }

  TestNetwork network{8};
  TestPeer& writer = network.stranger_to(kKey);
  TestPeer& survivor = *network.holders(kKey)[1];
};

TEST_F(TheLastOfThree, RestoresTheRangeThoughItsDiskWasOnceFull) {
  const std::vector<RangeStatus> ranges = survivor.dht().status().ranges;
  const auto is_another = [](const RangeStatus& one) { return one.role == "serving" && !one.range.contains(kKey); };
  survivor.running->store.full = true;
  network.put(writer, std::ranges::find_if(ranges, is_another)->range.first, "refused", 200ms);
  survivor.running->store.full = false;
  lose_the_others();
  expect_recovery();
}

TEST_F(TheLastOfThree, RestoresTheRangeThoughItsCopyWasOnceRepaired) {
  survivor.running->store.lose(Range::around(kKey, 20));
  lose_the_others();
  expect_recovery();
}

TEST_F(TheLastOfThree, DoesNotVouchForACopyThatIsStillDamaged) {
  lose_the_others();
  survivor.running->store.lose(Range::around(kKey, 20));
  network.world.fabric().heal();
  network.world.run_for(120s);
  EXPECT_EQ(network.get(writer, network.saved.rbegin()->first), std::nullopt);
}

// Comparing its copy would take this holder over a minute.
class Return : public ::testing::Test {
 protected:
  Return() {
    for (TestPeer* peer : network.live()) {
      peer->kill();
      peer->options.repair_bytes_per_second = 100'000;
      peer->disk.keeps_sums = false;
      peer->options.balance = false;
      peer->start();
    }
    network.settle();
    holders = network.holders(kKey);
    keep_writing(network, *holders[1], 20s, 80'000);
    keep_writing(network, *holders[1], 20s);
  }

  void suspend(TestPeer* holder) {
    delay(network, {holder});
    keep_writing(network, *holders[1], 10s);
    ASSERT_EQ(range_at(*holders[1]).suspended, std::vector{holder->dht().self()});
  }

  TestNetwork network{6};
  std::vector<TestPeer*> holders;
};

TEST_F(Return, TakesOnlyTheBatchesThatWereMissed) {
  suspend(holders[3]);
  keep_writing(network, *holders[1], 60s);
  delay(network, {});
  keep_writing(network, *holders[1], 20s);
  expect_has_everything(network, *holders[3]);
}

TEST_F(Return, TakesTheLargestBatchAfterAnAlmostFullPage) {
  suspend(holders[3]);
  TestPeer& first = *holders[0];
  keep_writing(network, first, 200ms, 60'000);
  // These share a flush, and so a batch.
  std::vector<Task<WriteResult>> writes;
  for (const size_t bytes : {47'000, 159'000}) {
    Batch batch;
    for (const size_t part : {bytes * 2 / 5, bytes * 3 / 5}) {
      const Key key{static_cast<uint64_t>(kKey) - part};
      network.saved[key] = std::string(part, '.');
      batch.add({key, "v", Version{1}, network.saved[key]});
    }
    writes.push_back(first.dht().write(batch, {.deadline = first.host.clock().now() + 10s}));
  }
  network.world.run(when_all(first.host.clock(), std::move(writes)));
  delay(network, {});
  keep_writing(network, first, 20s);
  expect_has_everything(network, *holders[3]);
}

TEST_F(Return, TakesTheBatchesThatItsStoreRefusedOnTrial) {
  suspend(holders[3]);
  holders[3]->running->store.full = true;
  delay(network, {});
  keep_writing(network, *holders[1], 25s);
  EXPECT_EQ(range_at(*holders[3]).role, "suspended");
  holders[3]->running->store.full = false;
  keep_writing(network, *holders[1], 50s);
  expect_has_everything(network, *holders[3]);
}

TEST_F(Return, ComparesTheWholeCopyIfTheOthersHadNoRoomForAllBatches) {
  suspend(holders[3]);
  keep_writing(network, *holders[1], 5s, 80'000);
  delay(network, {});
  network.settle(300s);
  expect_has_everything(network, *holders[3]);
}

TEST_F(Return, ComparesTheWholeCopyAfterDamage) {
  suspend(holders[3]);
  holders[3]->running->store.lose(Range::around(kKey, 20));
  delay(network, {});
  network.settle(300s);
  expect_has_everything(network, *holders[3]);
}

TEST_F(Return, OfAFirstHolderSpreadsWhatItNeverPassedOnWithoutAComparison) {
  network.world.fabric().isolate(holders[0]->host.address());
  ASSERT_FALSE(network.put(*holders[0], kKey, "stranded", 1s));
  network.world.run_for(3s);
  network.world.fabric().heal();
  // Its first resend would still get through if the epoch had not ended.
  ASSERT_FALSE(holders[1]->dht().status().troubles.empty());
  network.world.run_for(20s);
  for (const TestPeer* holder : holders) {
    EXPECT_TRUE(holder->stores(kKey));
  }
}

TEST(Suspension, AStallOfAllSuspendsNobodyAndExcusesNoLaterFault) {
  for (const size_t place : {0, 3}) {
    TestNetwork network(5);
    TestPeer& writer = network.stranger_to(kKey);
    const std::vector<TestPeer*> holders = network.holders(kKey);
    const auto stall = [&](const std::vector<TestPeer*>& peers, Duration length) {
      delay(network, peers, length);
      network.world.run_for(length);
      delay(network, {});
    };
    keep_writing(network, writer, 5s);
    const uint64_t before = sum(network, &Status::epochs_decided);
    stall(network.live(), 2s);
    keep_writing(network, writer, 15s);
    EXPECT_EQ(sum(network, &Status::epochs_decided), before);
    stall({holders[1]}, 1500ms);
    keep_writing(network, writer, 15s);
    expect_has_everything(network, *holders[1]);

    stall(network.live(), 2s);
    keep_writing(network, writer, 5s);
    holders[place]->host.line().set_quality({.mtu = 700});
    EXPECT_TRUE(network.put(writer, kKey, std::string(2000, '.'), 20s));
    EXPECT_LT(keep_writing(network, writer, 30s, 2000), 100ms);
  }
}

TEST(Suspension, AFullUploadLimitCountsOnlyIfTheOthersHaveMoreRoom) {
  constexpr uint64_t kLimit = 300'000;
  for (const bool all_are_limited : {true, false}) {
    TestNetwork network(6);
    TestPeer& writer = network.stranger_to(kKey);
    const std::vector<TestPeer*> holders = network.holders(kKey);
    for (TestPeer* peer : all_are_limited ? network.live() : std::vector{holders.front()}) {
      peer->running->rpc.limit_upload(kLimit);
    }
    for (int second = 0; second < 30; ++second) {
      keep_writing(network, writer, 1s, 100'000);
      ASSERT_TRUE(!all_are_limited || range_at(*holders[1]).suspended.empty());
    }
    EXPECT_EQ(range_at(*holders[1]).serving.front() == holders.front()->dht().self(), all_are_limited);
  }
}

TEST(SlowDisks, OneDeathStopsNoReadsOfTheOtherHolders) {
  constexpr Duration kSyncsOnceIn = 4s;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TestNetwork network(5, 5, seed);
    network.put_many(32);
    for (TestPeer* peer : network.live()) {
      peer->running->store.sync_time = [&, phase = network.world.random().between({}, 1s)] {
        return kSyncsOnceIn - ((network.world.now().time_since_epoch() + phase) % kSyncsOnceIn);
      };
    }
    network.world.run_for(5s);
    network.peers.back().kill();
    std::map<Key, int> failures;
    for (const Time end = network.world.now() + 90s; network.world.now() < end; network.world.run_for(1s)) {
      for (const auto& [key, value] : network.saved) {
        failures[key] += network.get(network.peers[0], key, 900ms) == value ? 0 : 1;
      }
    }
    EXPECT_EQ(std::ranges::max(failures | std::views::values), 0) << "seed " << seed;
  }
}

TEST(Suspension, AStallOfAllDelaysTheVerdictOnALateHolderByAFewSecondsOnly) {
  TestNetwork network(5);
  TestPeer& writer = network.stranger_to(kKey);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  keep_writing(network, writer, 5s);
  delay(network, network.live(), 1s);
  network.world.run_for(3s);
  delay(network, {});
  keep_writing(network, writer, 15s);
  delay(network, {holders[2]});
  EXPECT_LT(keep_writing(network, writer, 10s), 100ms);
}

// A small one would get through a line that loses the batches.
TEST(Suspension, AProbeFillsADatagram) {
  TestNetwork network(5);
  TestPeer& suspect = *network.holders(kKey)[2];
  std::vector<size_t> sizes;
  suspect.running->rpc.serve(method::kProbe,
                             [&](const transport::Request& probe) { sizes.push_back(probe.body.size()); });
  delay(network, {&suspect});
  keep_writing(network, network.stranger_to(kKey), 3s);
  ASSERT_FALSE(sizes.empty());
  EXPECT_EQ(std::ranges::min(sizes), transport::kFragmentBytes);
}

}  // namespace
}  // namespace mosaic::dht::testing
