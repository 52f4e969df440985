#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};
constexpr Key kRemoved{0x1234'5678'9abc'def1};

// One holder of both keys has been off for so long that it was replaced. The others have since deleted kRemoved and
// forgotten that, as they may if the absentee's copy is stale.
class DroppedHolder : public ::testing::TestWithParam<size_t> {
 protected:
  explicit DroppedHolder(Duration absence = kDeletionsKeptFor) {
    network.put_many(100);
    EXPECT_TRUE(network.put(away, kKey, "kept"));
    EXPECT_TRUE(network.put(away, kRemoved, "removed"));
    network.world.run_for(2s);
    away.kill();
    network.world.run_for(absence);
    network.settle();
    holders = network.holders(kKey);
    network.saved.erase(kRemoved);
    for (TestPeer* peer : network.live()) {
      peer->disk.entries.erase({kRemoved, "v"});
    }
  }

  void recover_at(TestPeer& peer) {
    std::erase_if(network.saved, [&](const auto& entry) { return !is_on_a_live_disk(entry.first); });
    const Recovery recovery = network.world.run(peer.dht().force_recovery());
    ASSERT_EQ(recovery.failure, std::nullopt);
    ASSERT_TRUE(std::ranges::any_of(recovery.rebuilt, [](Range range) { return range.contains(kKey); }));
    network.add();
    network.add();
    network.settle(120s);
    network.expect_nothing_lost();
  }

  bool is_on_a_live_disk(Key key) {
    return std::ranges::any_of(network.live(), [&](const TestPeer* peer) { return peer->stores(key); });
  }

  TestNetwork network{GetParam()};
  TestPeer& away = *network.holders(kKey).back();
  std::vector<TestPeer*> holders;
};
INSTANTIATE_TEST_SUITE_P(Peers, DroppedHolder, ::testing::Values(7, 9, 30));

TEST_P(DroppedHolder, KeepsItsCopyForARecoveryIfTheNewerOnesAreGone) {
  std::ranges::for_each(holders, &TestPeer::kill);
  for (int run = 0; run < 2; ++run) {
    away.kill();
    away.start();
    network.world.run_for(90s);
    ASSERT_TRUE(away.stores(kKey));
  }
  recover_at(*network.live().front());
  EXPECT_EQ(network.get(away, kKey), "kept");
}

TEST_P(DroppedHolder, BringsBackNothingWhereANewerCopySurvives) {
  away.host.clock().set_calendar_error(-kDeletionsKeptFor);
  std::ranges::for_each(network.live(), &TestPeer::kill);
  holders.front()->start();
  away.start();
  network.world.run_for(15s);
  recover_at(away);
  EXPECT_FALSE(is_on_a_live_disk(kRemoved));
}

TEST_P(DroppedHolder, BringsBackNothingIfTheNewerCopiesReturn) {
  std::ranges::for_each(holders, &TestPeer::kill);
  away.start();
  network.world.run_for(90s);
  std::ranges::for_each(holders, &TestPeer::start);
  network.world.run_for(20s);
  network.settle(120s);
  network.expect_nothing_lost();
  EXPECT_FALSE(is_on_a_live_disk(kRemoved));
}

class LatelyDroppedHolder : public DroppedHolder {
 protected:
  LatelyDroppedHolder() : DroppedHolder(200s) {}
};
INSTANTIATE_TEST_SUITE_P(Peers, LatelyDroppedHolder, ::testing::Values(7, 9, 30));

TEST_P(LatelyDroppedHolder, MakesUpForAnOldDiskThoughItsCalendarIsAhead) {
  away.host.clock().set_calendar_error(2 * kDeletionsKeptFor);
  std::ranges::for_each(network.live(), &TestPeer::kill);
  holders.front()->disk.entries.clear();
  holders.front()->start();
  away.start();
  network.world.run_for(15s);
  recover_at(*holders.front());
  EXPECT_EQ(network.get(away, kKey), "kept");
}

TEST_P(DroppedHolder, DeletesItsCopySoonIfTheRangeLives) {
  away.start();
  network.world.run_for(5s);
  EXPECT_FALSE(is_on_a_live_disk(kRemoved));
}

}  // namespace
}  // namespace mosaic::dht::testing
