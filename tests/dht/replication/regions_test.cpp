// No region of three or more has the majority of a range's votes.
#include "tests/dht/replication/regions.h"

#include <ranges>

#include "tests/dht/replication/epochs.h"

namespace mosaic::dht::testing {
namespace {

bool needs_one_region(const Config& config) {
  return std::ranges::any_of(config.members, [&](const Member& one) {
    const auto votes_elsewhere = [&](const Member& other) {
      return other.votes && other.peer.region != one.peer.region;
    };
    return std::cmp_less(std::ranges::count_if(config.members, votes_elsewhere), config.majority());
  });
}

size_t ranges_that_need_one_region(TestNetwork& network) {
  const std::map<Key, Config> configs = newest_configs(network);
  return std::ranges::count_if(configs | std::views::values, needs_one_region);
}

std::vector<TestPeer*> lose_region(TestNetwork& network, std::string_view region) {
  std::vector<TestPeer*> lost = network.live();
  std::erase_if(lost, [&](const TestPeer* peer) { return peer->options.region != region; });
  std::ranges::for_each(lost, &TestPeer::kill);
  return lost;
}

TEST(Regions, NoneHasTheMajorityInAnyEpochOfMovesAndRepairs) {
  for (const std::string& regions : {repeated("abc", 10), repeated("a", 30) + "bbbccc", repeated("aaaabcde", 4)}) {
    for (const size_t machines_in_each : {1, 2, 500}) {
      SCOPED_TRACE(::testing::Message() << regions << " on " << machines_in_each);
      Epochs epochs(regions, machines_in_each);
      for (int step = 0; step < 2000; ++step) {
        ASSERT_FALSE(needs_one_region(epochs.config)) << "epoch " << epochs.config.epoch;
        epochs.decide([&](ConfigDraft& draft) { epochs.change_anything(draft); });
      }
      EXPECT_GT(epochs.config.epoch, kFirstEpoch + 500);
      EXPECT_TRUE(epochs.comes_to_rest());
    }
  }
}

TEST(Regions, OneOfThreeIsLostAfterMovesAndRepairsAndEveryRangeAnswers) {
  TestNetwork network(0);
  add_in_regions(network, repeated("abc", 32));
  network.put_many(600, 20'000);
  for (const size_t dead : {10, 20, 30}) {
    network.peers[dead].kill();
  }
  add_in_regions(network, repeated("abc", 9));
  for (int second = 0; second < 90; second += 2) {
    ASSERT_EQ(ranges_that_need_one_region(network), 0) << second;
    network.world.run_for(2s);
  }
  const auto has_got_data = [](const TestPeer& peer) { return !peer.disk.entries.empty(); };
  ASSERT_GT(std::ranges::count_if(network.peers | std::views::drop(96), has_got_data), 12);

  lose_region(network, "b");
  network.world.run_for(10s);
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(network.get(network.peers[0], key, 200ms) == value);
  }
  network.put_many(200);
}

TEST(Regions, OneThatReturnsGetsItsVotesBack) {
  TestNetwork network(0);
  add_in_regions(network, repeated("a", 24) + "bbbccc");
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
  const std::vector<TestPeer*> lost = lose_region(network, "c");
  network.world.run_for(90s);
  EXPECT_EQ(ranges_that_need_one_region(network), newest_configs(network).size());
  std::ranges::for_each(lost, &TestPeer::start);
  network.world.run_for(10s);
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
}

TEST(Regions, ThoseWithoutRoomStillVote) {
  TestNetwork network(0);
  add_in_regions(network, repeated("a", 8));
  for (const std::string region : {"b", "b", "c", "c"}) {
    network.add_on(std::to_string(network.peers.size()), 0, region).running->store.full = true;
  }
  network.world.run_for(10s);
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
  network.put_many(50);
  // The fourth holder has no vote, and is replaced like any other.
  network.holders(network.saved.begin()->first).back()->kill();
  network.put_many(50);
  network.settle();
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
