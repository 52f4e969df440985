#include <gtest/gtest-spi.h>

#include "dht/config.h"
#include "dht/consensus/lineage.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};
constexpr uint64_t kLargeValues = 10;

Key near_key(uint64_t step) { return Key{static_cast<uint64_t>(kKey) + step}; }

Epoch epoch_at(const TestPeer* peer) {
  const std::vector<RangeStatus> ranges = peer->dht().status().ranges;
  const auto range = std::ranges::find_if(ranges, [&](const RangeStatus& one) { return one.range.contains(kKey); });
  return range == ranges.end() ? 0 : range->epoch;
}

// The range of kKey is rebuilt at its first holder, in a recovery of under half of the ring. That peer is cut off just
// then, and stops. The other members return, and acknowledge writes. The parameter is the seed.
class SmallRecovery : public ::testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.put(network.peers[0], kKey, "before"));
    std::erase_if(missing, [&](const TestPeer* peer) { return peer == recoverer || epoch_at(peer) == 0; });
    std::ranges::for_each(missing, &TestPeer::kill);
    network.world.run_for(15s);
    std::optional<Recovery> outcome;
    TaskScope tasks;
    tasks.spawn(recover(&recoverer->dht(), &outcome));
    ASSERT_TRUE(network.world.run_until([&] { return epoch_at(recoverer) >= kEpochLeap; }, 20s));
    network.world.fabric().isolate(recoverer->host.address());
    network.world.run_for(20s);
    ASSERT_TRUE(outcome && outcome->failure);
    ASSERT_EQ(recoverer->dht().lineage().root(), network.live().back()->dht().lineage().root());
    recoverer->kill();
    network.world.fabric().heal();

    std::ranges::for_each(missing, &TestPeer::start);
    ASSERT_TRUE(network.put(*missing.front(), kKey, "after", 60s));
    for (uint64_t step = 1; step <= kLargeValues; ++step) {
      ASSERT_TRUE(network.put(*missing.front(), near_key(step), std::string(30'000, 'x')));
    }
    network.world.run_for(20s);
    ASSERT_EQ(std::ranges::count(network.holders(kKey), recoverer), 0);
  }

  static Task<> recover(Dht* dht, std::optional<Recovery>* outcome) { *outcome = co_await dht->force_recovery(); }

  void expect_all_writes_at_the_holders_alone() {
    network.world.run_for(60s);
    network.settle();
    network.expect_nothing_lost();
    const std::vector<TestPeer*> holders = network.holders(kKey);
    EXPECT_GE(epoch_at(holders.front()), kEpochLeap);
    for (const TestPeer* peer : network.live()) {
      EXPECT_EQ(peer->stores(near_key(kLargeValues)), std::ranges::count(holders, peer) > 0);
    }
  }

  TestNetwork network{60, 1000, GetParam()};
  TestPeer* recoverer = network.holders(kKey).front();
  std::vector<TestPeer*> missing = network.live();
};
INSTANTIATE_TEST_SUITE_P(Seeds, SmallRecovery, ::testing::Values(1, 2, 3));

TEST_P(SmallRecovery, KeepsWhatTheMissingPeersHaveAcknowledgedSince) {
  recoverer->start();
  expect_all_writes_at_the_holders_alone();
}

TEST_P(SmallRecovery, KeepsItIfTheyRestartJustAsTheyHearOfIt) {
  const std::vector<TestPeer*> holders = network.holders(kKey);
  recoverer->start();
  ASSERT_TRUE(network.world.run_until(
      [&] { return epoch_at(holders.front()) < 1 || epoch_at(holders.front()) >= kEpochLeap; }, 60s));
  recoverer->kill();
  network.world.run_for(5s);
  std::ranges::for_each(holders, &TestPeer::kill);
  std::ranges::for_each(holders, &TestPeer::start);
  recoverer->start();
  expect_all_writes_at_the_holders_alone();
}

TEST_P(SmallRecovery, WouldKeepItIfAllOfThemRestartBeforeTheyHear) {
  std::vector<TestPeer*> members = network.live();
  std::erase_if(members, [](const TestPeer* peer) { return epoch_at(peer) == 0; });
  std::ranges::for_each(members, &TestPeer::kill);
  recoverer->start();
  network.world.run_for(60s);
  std::ranges::for_each(members, &TestPeer::start);
  network.world.run_for(60s);
  const std::optional<std::string> value = network.get(*recoverer, kKey);
  EXPECT_TRUE(value == "before" || value == "after");
  // An expected failure: see journal/bugs/small-recover-overrules-live-holders.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "after"), "after");
}

TEST_P(SmallRecovery, TakesNothingFromACopyThatHasGoneStale) {
  TestPeer* const holder = network.holders(kKey).front();
  network.world.fabric().isolate(holder->host.address());
  for (TestPeer* peer : network.live()) {
    if (peer != holder && epoch_at(peer) > 0) {
      peer->kill();
    }
  }
  network.world.run_for(5s);
  holder->host.clock().set_calendar_error(2 * kDeletionsKeptFor);
  recoverer->start();
  network.world.run_for(60s);
  network.world.fabric().heal();
  network.world.run_for(90s);
  EXPECT_TRUE(std::ranges::none_of(network.live(), [](const TestPeer* peer) { return peer->stores(near_key(1)); }));
}

}  // namespace
}  // namespace mosaic::dht::testing
