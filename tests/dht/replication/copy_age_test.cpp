// A copy's age is told by the network's clock, whatever calendars say.
#include "dht/context.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kRemoved{0x1234'5678'9abc'def1};

// The others delete an entry that a backup of one holder has.
class CopyAge : public ::testing::Test {
 protected:
  void back_up_and_remove() {
    network.put_many(50);
    ASSERT_TRUE(network.put(holder, kRemoved, "removed"));
    network.world.run_for(2s);
    backup = holder.disk;
    network.saved.erase(kRemoved);
    for (TestPeer* peer : network.live()) {
      peer->disk.entries.erase({kRemoved, "v"});
    }
  }

  // Only a copy that passes for young keeps the entry.
  bool is_kept_after_restoring(Duration calendar_error) {
    holder.kill();
    holder.disk = backup;
    holder.host.clock().set_calendar_error(calendar_error);
    holder.start();
    network.world.run_for(10s);
    network.settle();
    network.expect_nothing_lost();
    EXPECT_EQ(std::ranges::count(network.holders(kRemoved), &holder), 1);
    return holder.stores(kRemoved);
  }

  void cut_all_power_for(Duration time) {
    std::ranges::for_each(network.peers, &TestPeer::kill);
    network.world.run_for(time);
    std::ranges::for_each(network.peers, &TestPeer::start);
    network.settle();
  }

  void run_only(const TestPeer& one, Duration time) {
    std::vector<TestPeer*> others = network.live();
    std::erase(others, &one);
    std::ranges::for_each(others, &TestPeer::kill);
    network.world.run_for(time);
    std::ranges::for_each(others, &TestPeer::start);
    network.settle(120s);
  }

  // With fewer, the ranges would keep surveying for more voters.
  TestNetwork network{kVoters};
  TestPeer& holder = *network.holders(kRemoved).back();
  MemoryStore::Contents backup;
};

TEST_F(CopyAge, IsNotShortenedByACalendarThatIsBehind) {
  back_up_and_remove();
  network.world.run_for(kDeletionsKeptFor);
  EXPECT_FALSE(is_kept_after_restoring(-24h));
}

TEST_F(CopyAge, IsNotLengthenedByACalendarThatIsAheadOrWhileAllAreOff) {
  back_up_and_remove();
  cut_all_power_for(24h);
  EXPECT_TRUE(is_kept_after_restoring(24h));
}

TEST_F(CopyAge, AddsUpOverRestartsOfAll) {
  back_up_and_remove();
  for (int run = 0; run < 6; ++run) {
    network.world.run_for(kDeletionsKeptFor / 6);
    cut_all_power_for(1s);
  }
  EXPECT_FALSE(is_kept_after_restoring(-24h));
}

TEST_F(CopyAge, IsNotShortenedByAClockThatHasLongRunFast) {
  for (TestPeer& peer : network.peers) {
    peer.host.clock().set_drift(&peer == &holder ? 0.02 : -0.02);
  }
  network.world.run_for(12h);
  back_up_and_remove();
  network.world.run_for(kDeletionsKeptFor);
  EXPECT_FALSE(is_kept_after_restoring(0s));
}

TEST_F(CopyAge, IsNotShortenedByHavingRunAlone) {
  run_only(holder, 2 * kDeletionsKeptFor);
  back_up_and_remove();
  network.world.run_for(kDeletionsKeptFor);
  EXPECT_FALSE(is_kept_after_restoring(0s));
}

TEST_F(CopyAge, IsNotLengthenedByAnotherHavingRunAlone) {
  run_only(*network.holders(kRemoved).front(), 2 * kDeletionsKeptFor);
  back_up_and_remove();
  EXPECT_TRUE(is_kept_after_restoring(0s));
}

TEST(TheNetworksClock, DoesNotCountTheFoundersWait) {
  TestNetwork network(0);
  TestPeer& founder = network.add(kMinCopies);
  network.world.run_for(kDeletionsKeptFor);
  network.add();
  TestPeer& last = network.add();
  network.settle();
  const auto reply = network.world.run(
      last.running->rpc.ask<wire::HeartbeatReply>({founder.host.address()}, method::kHeartbeat, wire::Heartbeat(), 5s));
  EXPECT_LT(reply.value().network_clock(), 60);
}

TEST(StaleCopies, AreKeptIfTheNetworksClockWentOnWithoutAnyHolder) {
  TestNetwork network(5);
  network.put_many(100);
  const std::vector<TestPeer*> holders = network.holders(network.saved.begin()->first);
  std::ranges::for_each(holders, &TestPeer::kill);
  network.world.run_for(2 * kDeletionsKeptFor);
  std::ranges::for_each(holders, &TestPeer::start);
  network.settle(120s);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
