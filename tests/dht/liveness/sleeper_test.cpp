// Holders that are replaced while they are away, and come back with their disks.
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr size_t kValueBytes = 2000;

class Sleeper : public ::testing::TestWithParam<size_t> {
 protected:
  explicit Sleeper(bool says_so = true, size_t value_bytes = kValueBytes) {
    network.put_many(30 * GetParam(), value_bytes);
    sleeper.kill();
    sleeper.options.is_part_time = [says_so] { return says_so; };
    sleeper.start();
    network.world.run_for(60s);
    held = ranges_held();
    bytes_held = static_cast<double>(sleeper.disk.entries.size() * value_bytes);
    copied_before = copied() - sleeper.dht().status().repair_bytes_received;
  }

  std::set<Range> ranges_held() const {
    std::set<Range> ranges;
    for (const RangeStatus& range : sleeper.dht().status().ranges) {
      if (range.answers_reads) {
        ranges.insert(range.range);
      }
    }
    return ranges;
  }

  uint64_t copied() {
    uint64_t bytes = 0;
    for (const TestPeer* peer : network.live()) {
      bytes += peer->dht().status().repair_bytes_received;
    }
    return bytes;
  }

  void sleep_for(Duration time) {
    network.world.run_for(time);
    network.put_many(GetParam(), kValueBytes);
  }

  void expect_return_after_one_copy() {
    network.world.run_for(4min);
    EXPECT_EQ(ranges_held(), held);
    EXPECT_GT(static_cast<double>(copied() - copied_before) / bytes_held, 1);
    EXPECT_LT(static_cast<double>(copied() - copied_before) / bytes_held, 1.2);
    network.expect_nothing_lost();
  }

  TestNetwork network{GetParam()};
  TestPeer& sleeper = network.peers[5];
  std::set<Range> held;
  double bytes_held = 0;
  uint64_t copied_before = 0;
};
INSTANTIATE_TEST_SUITE_P(Peers, Sleeper, ::testing::Values(12, 120));

TEST_P(Sleeper, ThatWasOffGetsItsRangesBack) {
  sleeper.kill();
  sleep_for(4min);
  sleeper.start();
  expect_return_after_one_copy();
}

TEST_P(Sleeper, ThatKeptRunningDoesToo) {
  network.world.fabric().isolate(sleeper.host.address());
  sleep_for(4min);
  network.world.fabric().heal();
  expect_return_after_one_copy();
}

class UnannouncedSleeper : public Sleeper {
 protected:
  UnannouncedSleeper() : Sleeper(false, 30'000) {}
};
INSTANTIATE_TEST_SUITE_P(Peers, UnannouncedSleeper, ::testing::Values(100));

TEST_P(UnannouncedSleeper, IsWaitedForIfItsTeamHasMuchToCopy) {
  sleeper.kill();
  sleep_for(3min);
  sleeper.start();
  expect_return_after_one_copy();
}

class LongSleeper : public Sleeper {};
INSTANTIATE_TEST_SUITE_P(Peers, LongSleeper, ::testing::Values(12));

TEST_P(LongSleeper, BringsBackNothingThatTheOthersHaveDeletedAndForgotten) {
  const auto removed = sleeper.disk.entries.begin()->first;
  sleeper.kill();
  sleep_for(kDeletionsKeptFor);
  for (TestPeer* peer : network.live()) {
    peer->disk.entries.erase(removed);
  }
  sleeper.start();
  network.world.run_for(60s);
  EXPECT_EQ(ranges_held(), held);
  EXPECT_FALSE(sleeper.stores(removed.first));
}

}  // namespace
}  // namespace mosaic::dht::testing
