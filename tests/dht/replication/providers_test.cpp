// Peers without a label are spread by their providers, and still learn their areas.
#include "tests/dht/replication/geography.h"

namespace mosaic::dht::testing {
namespace {

constexpr uint32_t kLargest = 64'496;

// The largest has so many of every 20 peers, in every place. Two more have 3 each, and the others are all different.
void found(Geography& geography, const std::string& places, size_t of_20) {
  geography.network.provider_of = [of_20](size_t number) -> uint32_t {
    const size_t lot = ((number * 7) + (number / 20)) % 20;
    return lot < of_20 ? kLargest : lot < of_20 + 6 ? kLargest + 1 + (lot % 2) : 65'000 + number;
  };
  geography.add(places);
  geography.network.settle();
}

bool is_at_largest(const Member& member) { return member.peer.region == kLargest; }

class Providers : public ::testing::TestWithParam<std::tuple<uint64_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(SeedsAndShares, Providers, ::testing::Values(std::tuple(1, 5), std::tuple(2, 10)));

TEST_P(Providers, TheLargestFailsAfterRepairsAndJoinsAndEveryRangeAnswers) {
  const auto [seed, of_20] = GetParam();
  Geography geography(seed);
  TestNetwork& network = geography.network;
  found(geography, repeated("ENEANESENAENOENEANSE", 6), of_20);
  network.put_many(200);
  for (const size_t dead : {10, 21, 32}) {
    network.peers[dead].kill();
  }
  geography.add("ENAENAEN");
  network.world.run_for(2min);
  network.settle(2min);
  EXPECT_EQ(geography.areas(), (std::multiset<std::string>{"A", "E", "N", "O", "S"}));
  EXPECT_EQ(geography.ranges_without_a_copy_at("ENA"), 0);
  EXPECT_EQ(geography.ranges_that_need_one_place(), 0);
  for (const auto& [first, config] : newest_configs(network)) {
    const auto count_there = [&](auto does) {
      return std::ranges::count_if(config.members,
                                   [&](const Member& one) { return is_at_largest(one) && std::invoke(does, one); });
    };
    EXPECT_LE(count_there(&Member::votes), 3);
    EXPECT_LE(count_there(&Member::holds), 2);
  }
  // Balancing may still move a few ranges, but providers and areas must not undo each other's moves. That would
  // never end, whereas one minute may fall into a last round of balancing.
  const uint64_t epochs = geography.epochs_decided();
  network.world.run_for(4min);
  EXPECT_LT(geography.epochs_decided(), epochs + (4 * 60));

  for (TestPeer* peer : network.live()) {
    if (peer->options.provider == kLargest) {
      peer->kill();
    }
  }
  network.world.run_for(10s);
  for (const auto& [key, value] : network.saved) {
    ASSERT_EQ(network.get(*network.live().front(), key), value);
  }
  network.put_many(50);
}

TEST(Provider, YieldsToALabel) {
  Geography geography;
  geography.network.provider_of = [](size_t) { return kLargest; };
  geography.add("aaaa", [](size_t number, char) { return number == 1 ? "attic" : ""; });
  geography.network.settle();
  EXPECT_EQ(geography.network.peers[0].dht().self().region, kLargest);
  EXPECT_NE(geography.network.peers[1].dht().self().region, kLargest);
}

}  // namespace
}  // namespace mosaic::dht::testing
