// A peer trusts neither an address nor its own clock to say who is there and what is current.
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

TEST(ReusedAddress, ADeadHolderIsReplacedAndLosesItsVoteThoughAnotherMemberAnswersThere) {
  TestNetwork network(5);
  network.put_many(20);
  TestPeer& dead = network.peers[3];
  TestPeer& moved = network.peers[4];
  dead.kill();
  network.world.run_for(5s);
  moved.kill();
  dead.disk = moved.disk;
  dead.options.machine = moved.options.machine;
  dead.start();
  network.settle(75s);
  network.world.run_for(40s);

  const std::vector<TestPeer*> survivors = network.live();
  std::ranges::for_each(survivors, &TestPeer::kill);
  std::ranges::for_each(survivors, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
}

TEST(ReusedAddress, AFolderFromBeforeAWipeAndAMoveVotesInARestartOfAll) {
  TestNetwork network(4);
  network.put_many(20);
  TestPeer& first = network.peers[3];
  const MemoryStore::Contents backup = first.disk;
  first.kill();
  first.disk = {};
  first.start();
  network.settle();
  first.kill();
  TestPeer& moved = network.peers.emplace_back(network.world.add_host(), first.options, first.disk, nullptr);
  moved.start();
  network.settle();

  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  moved.disk = backup;
  std::ranges::for_each(all, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
}

TEST(ReusedAddress, AnEmptiedFolderThatWasFirstStartedElsewhereStillTakesOverItsSeat) {
  TestNetwork network(4);
  network.put_many(20);
  const std::vector<TestPeer*> all = network.live();
  std::ranges::for_each(all, &TestPeer::kill);
  TestPeer& astray = network.add();
  network.world.run_for(5s);
  astray.kill();
  all.back()->disk = astray.disk;
  std::ranges::for_each(all, &TestPeer::start);
  network.settle();
  network.expect_nothing_lost();
}

TEST(FrozenClock, AThawedHolderGivesNoConfirmedAnswerFromItsOldEpoch) {
  constexpr ServiceId kConfirmed{1};
  TestNetwork network(5);
  ASSERT_TRUE(network.put(network.peers[0], kKey, "old"));
  TestPeer& frozen = *network.holders(kKey).back();
  TestPeer& other = *network.holders(kKey).front();
  frozen.dht().reads().serve(kConfirmed, {.answer = [](Key, std::string_view, std::string& out) { out += "answer"; },
                                          .must_be_confirmed = true});
  const auto read_confirmed = [&] {
    return network.world.run(frozen.dht().reads().read(kConfirmed, kKey, {}, frozen.host.clock().now() + 2s));
  };
  ASSERT_EQ(read_confirmed(), "answer");
  // A founding's first leases have no end.
  network.world.run_for(2s);

  network.world.fabric().isolate(frozen.host.address());
  frozen.host.clock().pause();
  frozen.host.clock().set_drift(-0.9999);
  ASSERT_TRUE(network.put(other, kKey, "new"));
  frozen.host.clock().set_drift(0);
  frozen.host.clock().resume();
  EXPECT_EQ(network.get(frozen, kKey, 200ms), "old") << "its lease seems to run";
  EXPECT_EQ(read_confirmed(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::dht::testing
