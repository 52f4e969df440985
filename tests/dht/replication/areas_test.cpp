// Peers learn which others are near, and copies and votes follow.
#include "dht/placement/shape.h"
#include "dht/routing_methods.h"
#include "tests/dht/replication/geography.h"

namespace mosaic::dht::testing {
namespace {

using Areas = std::multiset<std::string>;

const std::string kWorld = repeated("ENEANESENAENOENEANSE", 6);

std::string town(size_t number, char /*place*/) { return "town " + std::to_string(number); }
std::string true_label(size_t /*number*/, char place) { return {place}; }

Duration slowest_read(Geography& geography, TestPeer& asker) {
  TestNetwork& network = geography.network;
  Duration slowest{};
  for (const bool is_warm : {false, true}) {
    for (const auto& [key, value] : network.saved) {
      const Time began = network.world.now();
      EXPECT_EQ(network.get(asker, key), value);
      slowest = is_warm ? std::max(slowest, network.world.now() - began) : 0us;
    }
  }
  return slowest;
}

class AnySeed : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Areas, AnySeed, ::testing::Range<uint64_t>(1, 4));

TEST_P(AnySeed, FoundersInThreePlacesDealCopiesAndVotesOverThem) {
  for (const size_t each : {4, 40}) {
    Geography geography(GetParam());
    geography.add(repeated("abc", each));
    geography.network.settle();
    EXPECT_EQ(geography.areas(), (Areas{"a", "b", "c"}));
    EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
    EXPECT_EQ(geography.ranges_that_need_one_place(), 0);
    geography.network.world.run_for(1min);
    EXPECT_EQ(geography.epochs_decided(), 0);
  }
}

TEST_P(AnySeed, FiveContinentsAreFoundWhateverTheLabels) {
  for (const Geography::Label& label : {Geography::Label(), Geography::Label(town), Geography::Label(true_label)}) {
    Geography geography(GetParam());
    geography.add(kWorld, label);
    geography.network.settle();
    geography.network.world.run_for(1min);
    EXPECT_EQ(geography.areas(), (Areas{"A", "E", "N", "O", "S"}));
    EXPECT_EQ(geography.ranges_without_a_copy_at("ENA"), 0);
    EXPECT_EQ(geography.ranges_that_need_one_place(), 0);
    for (const char place : std::string_view("ENASO")) {
      EXPECT_LE(geography.load_at(place), 2) << place;
    }
  }
}

TEST_P(AnySeed, ANetworkThatGrowsOnePeerAtATimeSpreadsOverItsPlaces) {
  Geography geography(GetParam());
  TestNetwork& network = geography.network;
  geography.add("aaa");
  network.settle();
  network.put_many(100);
  for (const char place : repeated("bcbca", 6)) {
    geography.add(std::string(1, place));
    network.world.run_for(10s);
  }
  network.world.run_for(90s);
  EXPECT_EQ(geography.areas(), (Areas{"a", "b", "c"}));
  EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
  EXPECT_EQ(geography.ranges_that_need_one_place(), 0);
  for (TestPeer* peer : network.live()) {
    if (geography.place_of(peer->host.address()) == 'a') {
      peer->kill();
    }
  }
  network.world.run_for(10s);
  network.put_many(20);
  network.settle(2min);
  network.expect_nothing_lost();
}

TEST_P(AnySeed, StarvedMachinesOfOneSiteStayInOneArea) {
  Geography geography(GetParam());
  geography.unevenness = [](Address address) { return address.host % 3 == 0 ? 300ms : 0ms; };
  geography.add(repeated("a", 60));
  geography.network.settle();
  geography.network.world.run_for(3min);
  for (const TestPeer& peer : geography.network.peers) {
    EXPECT_EQ(peer.dht().self().area, no_region());
  }
}

TEST(Areas, TeamsReplaceTheirOnlyHolderInAnAreaFromThatArea) {
  Geography geography;
  TestNetwork& network = geography.network;
  geography.add(repeated("abc", 40));
  network.settle();
  network.put_many(100);
  // The spares are all in the wrong place, and the idlest peers by far.
  geography.add("aaaa");
  for (const size_t dead : {1, 2, 4, 5}) {
    network.peers[dead].kill();
  }
  network.settle(2min);
  EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
  network.world.run_for(2min);
  EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
  network.expect_nothing_lost();
}

TEST(Areas, TwoNewPlacesThatJoinAtOnceBecomeTwoAreas) {
  Geography geography;
  geography.add(repeated("a", 20));
  geography.network.settle();
  geography.add(repeated("bc", 20));
  geography.network.world.run_for(90s);
  EXPECT_EQ(geography.areas(), (Areas{"a", "b", "c"}));
  EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
}

TEST(Areas, PeersAgreeOnOneThatIsNearlyLargeWhateverTheyHaveSeen) {
  std::vector<PeerInfo> peers;
  for (uint32_t number = 0; number < 16; ++number) {
    peers.push_back({.id = PeerId{number}, .machine = number, .region = no_region(), .area = number < 2 ? 1U : 2U});
  }
  Headcount regions;
  Headcount areas;
  Landscape of_a_veteran;
  for (const PeerInfo& peer : peers) {
    regions.add(peer.region);
    areas.add(peer.area);
    of_a_veteran.update(areas.total(), regions, areas, true);
  }
  const std::vector<PeerInfo> with(peers.begin() + 1, peers.begin() + 5);
  const std::vector<PeerInfo> without(peers.begin() + 2, peers.begin() + 6);
  for (const Landscape& landscape : {of_a_veteran, Landscape(peers)}) {
    EXPECT_FALSE(landscape.spread_of(without).falls_short_of(landscape.widest()));
    EXPECT_TRUE(landscape.is_narrower(without, with));
  }
}

TEST(Areas, AnAskerWaitsForOneFarRoundTripAtMost) {
  Geography geography;
  TestNetwork& network = geography.network;
  geography.add(repeated("abc", 8));
  network.settle();
  network.put_many(50);
  TestPeer& client = network.add_client();
  geography.move(client, 'c');
  network.world.run_for(10s);
  EXPECT_EQ(client.dht().self().area, network.peers[2].dht().self().area);
  for (TestPeer* asker : {&network.peers[0], &network.peers[1], &client}) {
    EXPECT_LT(slowest_read(geography, *asker), 200ms);
  }
}

TEST(Areas, ALoneNewcomerTakesNoMoreThanTwiceItsShare) {
  for (const auto& [place, label] : {std::pair('a', "attic"), std::pair('b', ""), std::pair('b', "attic")}) {
    Geography geography;
    geography.add(repeated("a", 30));
    geography.network.settle();
    geography.network.put_many(200);
    geography.add(std::string(1, place), [&](size_t, char) { return label; });
    geography.network.world.run_for(2min);
    EXPECT_EQ(geography.areas(), place == 'a' ? Areas{"a"} : (Areas{"a", "b"}));
    geography.move(geography.network.peers.back(), 'b');
    EXPECT_LT(geography.load_at('b'), 2);
  }
}

TEST(Areas, AFewLabelledPeersDoNotGetTheVotesOfAllRanges) {
  Geography geography;
  geography.add(repeated("a", 64), [](size_t number, char place) { return number < 4 ? town(number, place) : ""; });
  geography.network.settle();
  geography.network.world.run_for(90s);
  const size_t ranges = newest_configs(geography.network).size();
  for (const TestPeer& peer : geography.network.peers | std::views::take(4)) {
    EXPECT_LT(peer.dht().status().ranges.size(), ranges / 2);
  }
}

TEST(Areas, CommonLabelsWinOverDistance) {
  Geography geography;
  geography.add(repeated("aab", 8), [](size_t number, char) { return number % 2 == 0 ? "even" : "odd"; });
  geography.network.settle();
  geography.network.world.run_for(1min);
  EXPECT_EQ(geography.areas(), (Areas{"ab", "ab"}));
}

TEST(Areas, ManySmallRegionsStillShareOutCopiesAndVotes) {
  Geography geography;
  geography.add(repeated("a", 60), [](size_t number, char place) { return town(number % 10, place); });
  geography.network.settle();
  for (const auto& [first, config] : newest_configs(geography.network)) {
    EXPECT_EQ(distinct(config.peers(Role::serving), &PeerInfo::region), kHolders);
  }
}

TEST(Areas, ARestartMovesNoCopy) {
  for (const Geography::Label& label : {Geography::Label(), Geography::Label(town)}) {
    Geography geography;
    TestNetwork& network = geography.network;
    geography.add(repeated("abc", 6), label);
    network.settle();
    for (TestPeer& peer : network.peers | std::views::take(3)) {
      const uint32_t area = peer.dht().self().area;
      network.world.run(peer.dht().stop());
      peer.kill();
      peer.start();
      EXPECT_FALSE(network.world.run_until([&] { return peer.dht().self().area != area; }, 70s));
    }
  }
}

TEST(Areas, APeerThatHasMovedFindsItsNewArea) {
  Geography geography;
  TestNetwork& network = geography.network;
  geography.add(repeated("abc", 6));
  network.settle();
  network.peers[3].kill();
  geography.move(network.peers[3], 'b');
  network.peers[3].start();
  network.world.run_for(2min);
  EXPECT_EQ(geography.areas(), (Areas{"a", "b", "c"}));
  EXPECT_EQ(geography.ranges_without_a_copy_at("abc"), 0);
}

TEST(Areas, ALineThatIsQueuedForMinutesChangesNothingButALastingDelayDoes) {
  Geography geography;
  TestNetwork& network = geography.network;
  geography.add(repeated("a", 9));
  network.settle();
  network.world.run_for(10min);
  const Address queued = network.peers[4].host.address();
  geography.queue = [&](Address address) { return address == queued ? 60ms : 0ms; };
  const auto has_left = [&] { return network.peers[4].dht().self().area != no_region(); };
  EXPECT_FALSE(network.world.run_until(has_left, 9min));
  EXPECT_TRUE(network.world.run_until(has_left, 1h));
  geography.queue = [](Address) { return 0ms; };
  EXPECT_TRUE(network.world.run_until(std::not_fn(has_left), 1h));
}

TEST(Areas, TimingCostsFewCalls) {
  // A peer's first hour, on one site and in three places. Its heartbeats are over 10,000 calls.
  for (const auto& [places, most] : {std::pair("aaa", 60), std::pair("abc", 400)}) {
    Geography geography;
    TestNetwork& network = geography.network;
    geography.add(repeated(places, 6));
    size_t calls = 0;
    for (TestPeer& peer : network.peers) {
      peer.running->rpc.serve(kWhereMethod, [&](const transport::Request& request) {
        ++calls;
        request.reply(std::string(bytes_of(peer.dht().self().area)));
      });
    }
    network.world.run_for(1h);
    EXPECT_GT(calls, network.peers.size());
    EXPECT_LT(calls / network.peers.size(), most);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
