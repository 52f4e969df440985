// The majority of a range's votes, and two of its copies, are with peers that stay up.
#include <ranges>

#include "tests/dht/replication/epochs.h"
#include "tests/dht/replication/machines.h"
#include "tests/dht/replication/regions.h"

namespace mosaic::dht::testing {
namespace {

bool outlasts_the_night(const Config& config) {
  auto steady = config.members | std::views::filter([](const Member& one) { return !one.peer.is_part_time; });
  return std::cmp_greater_equal(std::ranges::count_if(steady, &Member::votes), config.majority()) &&
         std::ranges::count_if(steady, &Member::holds) >= 2;
}

void make_part_time(TestPeer& peer) {
  peer.kill();
  peer.options.is_part_time = [] { return true; };
  peer.start();
}

void expect_service_at_night(TestNetwork& network) {
  for (TestPeer* peer : network.live()) {
    if (peer->options.is_part_time()) {
      peer->kill();
    }
  }
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(network.get(network.peers[0], key, 1s) == value);
    network.world.run_for(30ms);
  }
  network.put_many(200);
}

TEST(PartTime, NoEpochOfMovesAndRepairsNeedsThem) {
  for (const std::string& regions : {repeated("a", 40), repeated("abc", 14)}) {
    for (const size_t percent : {33, 75}) {
      SCOPED_TRACE(::testing::Message() << regions << ", " << percent << "%");
      Epochs epochs(regions, 5000, percent);
      for (int step = 0; step < 2000; ++step) {
        ASSERT_TRUE(outlasts_the_night(epochs.config)) << "epoch " << epochs.config.epoch;
        epochs.decide([&](ConfigDraft& draft) { epochs.change_anything(draft); });
      }
      EXPECT_GT(epochs.config.epoch, kFirstEpoch + 500);
      EXPECT_TRUE(epochs.comes_to_rest());
    }
  }
}

TEST(PartTime, AThirdOfALargeNetworkGoesOffAtOnceAfterMovesAndRepairs) {
  TestNetwork network(0);
  const auto add = [&](size_t count) {
    for (size_t added = 0; added < count; ++added) {
      const size_t number = network.peers.size();
      TestPeer& peer = network.add_on(std::to_string(number), number == 0 ? count : 0, std::to_string(number % 3));
      if (number / 3 % 3 == 2) {
        make_part_time(peer);
      }
    }
    network.settle();
  };
  add(99);
  network.put_many(600, 20'000);
  network.peers[10].kill();
  add(27);
  network.world.run_for(90s);
  const auto has_data = [](const TestPeer& peer) { return peer.options.is_part_time() && !peer.disk.entries.empty(); };
  EXPECT_GE(std::ranges::count_if(network.peers, has_data), 30);
  expect_service_at_night(network);
}

TEST(PartTime, PeersThatSaySoLaterHandOverTheirVotes) {
  for (const std::string_view letters : {"ABCDEFGHIJKL", "AAAAEFGHIJKL"}) {
    SCOPED_TRACE(letters);
    TestNetwork network(machines(letters));
    network.put_many(200);
    for (TestPeer& laptop : network.peers | std::views::drop(4)) {
      make_part_time(laptop);
      network.settle();
    }
    network.world.run_for(30s);
    expect_service_at_night(network);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
