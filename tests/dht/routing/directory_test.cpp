#include "dht/directory/directory.h"

#include <gtest/gtest.h>

#include <set>

#include "dht/directory/peer_table.h"
#include "dht/directory/route_table.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

auto lists(const PeerInfo& info) {
  return [info](RoutingPeer& peer) { return peer.directory.peer(info.id) == info && !peer.directory.is_gone(info.id); };
}

auto counts(size_t peers) {
  return [peers](RoutingPeer& peer) { return peer.directory.peer_count() == peers; };
}

TEST(Directory, RoutesMatchAPlainModelInAnyOrder) {
  constexpr uint8_t kDepth = 6;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RoutingNetwork network(seed);
    Random& random = network.world().random();
    Directory& forward = network[network.add()].directory;
    Directory& shuffled = network[network.add()].directory;
    std::vector<Route> routes;
    for (int step = 0; step < 40; ++step) {
      const auto depth = static_cast<uint8_t>(random.below(kDepth + 1));
      routes.push_back({Range::around(Key{random()}, depth), static_cast<Epoch>(depth + random.below(4)), {}});
      forward.learn(routes.back());
    }
    std::shuffle(routes.begin(), routes.end(), random);
    for (const Route& route : routes) {
      shuffled.learn(route);
    }

    std::set<Range> winners;
    bool covered = true;
    for (uint64_t cell = 0; cell < 1 << kDepth; ++cell) {
      const Key key{(cell << (64 - kDepth)) | (random() >> kDepth)};
      std::optional<std::pair<Epoch, uint8_t>> best;
      for (const Route& route : routes) {
        if (route.range.contains(key)) {
          best = std::max(best, std::optional(std::pair(route.epoch, route.range.depth)));
        }
      }
      for (const Directory* directory : {&forward, &shuffled}) {
        const auto found = directory->route(key);
        ASSERT_EQ(found ? std::optional(std::pair(found->epoch, found->range.depth)) : std::nullopt, best) << seed;
      }
      covered = covered && best;
      if (best) {
        winners.insert(Range::around(key, best->second));
      }
    }
    EXPECT_EQ(forward.routes().rows().size(), winners.size()) << seed;
    EXPECT_EQ(shuffled.routes().rows().size(), winners.size()) << seed;
    EXPECT_EQ(forward.covers_ring(), covered) << seed;
  }
}

TEST(Directory, NearPeersAreThoseThatFollowTheKeyAndSamplesAreDistinct) {
  RoutingNetwork network(1);
  ASSERT_TRUE(network.grow(20));
  for (const size_t count : {1, 7, 10, 11, 20, 30}) {
    const uint64_t place = network.world().random()();
    std::vector<PeerInfo> all;
    for (size_t index = 0; index < network.size(); ++index) {
      all.push_back(network.info(index));
    }
    std::ranges::sort(all, {}, [place](const PeerInfo& peer) { return static_cast<uint64_t>(peer.id) - place; });
    all.resize(std::min(count, all.size()));
    EXPECT_EQ(network[0].directory.peers_near(Key{place}, count), all);

    std::set<PeerId> sampled;
    for (const PeerInfo& peer : network[0].directory.random_peers(count)) {
      sampled.insert(peer.id);
    }
    EXPECT_EQ(sampled.size(), all.size());
  }
}

TEST(Directory, KeepsEveryHolderOfAHotRange) {
  RoutingNetwork network(2);
  ASSERT_TRUE(network.grow(9));
  network.assign({}, 1, {8, 7, 6, 5, 4, 3, 2});
  ASSERT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.covers_ring(); }, 1s));
  const Route route = network[0].directory.route(Key{5}).value_or(Route{});
  ASSERT_EQ(route.holders.size(), 7);
  EXPECT_EQ(route.holders.front(), network.info(8));
}

TEST(Directory, TheNewestRunWinsFromAnOldDiskAtANewAddress) {
  RoutingNetwork network(3);
  ASSERT_TRUE(network.grow(8));
  network.assign({}, 1, {5, 1, 2, 3});
  network.world().run_for(2s);
  const auto old_disk = network.world().host(5).disk().snapshot();
  for (int run = 0; run < 6; ++run) {
    network.crash(5);
    network.world().host(5).disk().restore(old_disk);
    network.world().host(5).clock().set_calendar_error(-24h * run);
    network.world().host(5).move_to(network.world().new_address());
    network.start(5);
    ASSERT_TRUE(network.await_all(lists(network.info(5)), 2s)) << run;
    EXPECT_EQ(network[0].directory.route(Key{}).value_or(Route{}).holders.at(0), network.info(5));
  }
}

TEST(Directory, ANewIdAtAnOldAddressRetiresTheOldId) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(6));
  const PeerId old_id = network.info(3).id;
  network.crash(3);
  network.world().host(3).disk().wipe();
  network.setup(3).id = PeerId{77};
  network.start(3);
  EXPECT_TRUE(network.await_all([&](RoutingPeer& peer) { return peer.directory.is_gone(old_id); }, 2s));
  EXPECT_TRUE(network.await_all(lists(network.info(3)), 1s));
}

TEST(Directory, ALivePeerContradictsItsDeathButNotItsOwnLeaving) {
  RoutingNetwork network(5);
  ASSERT_TRUE(network.grow(6));
  network[1].directory.report_gone(network.info(4));
  EXPECT_EQ(network[1].directory.peer_count(), 5);
  EXPECT_TRUE(network.await_all(lists(network.info(4)), 1s));

  network[4].directory.report_gone(network.info(4));
  network.world().run_for(30s);
  EXPECT_TRUE(network.await_all(counts(5), 0s));
  network[4].directory.report_staying();
  EXPECT_TRUE(network.await_all(counts(6), 1s));
}

TEST(Directory, DeathsThatAreDeniedAtOnceMakeNoMassOutage) {
  RoutingNetwork network(5);
  ASSERT_TRUE(network.grow(8));
  for (size_t peer = 1; peer <= 5; ++peer) {
    network[0].directory.report_gone(network.info(peer));
  }
  EXPECT_TRUE(network[0].directory.peers().has_mass_outage());
  ASSERT_TRUE(network.await_all(counts(8), 4s));
  EXPECT_FALSE(network[0].directory.peers().has_mass_outage());
}

TEST(Directory, NoticesADeadPeerThatNobodyReports) {
  RoutingNetwork network(6);
  ASSERT_TRUE(network.grow(10));
  network.crash(7);
  EXPECT_TRUE(network.await_all(counts(9), 60s));
}

TEST(Directory, AHolderInARouteIsCountedOnlyByItsOwnWord) {
  RoutingNetwork network(9);
  ASSERT_TRUE(network.grow(3));
  const PeerInfo departed{PeerId{1}, Incarnation{1}, network.world().new_address()};
  network[0].directory.learn({{}, 1, {departed, network.info(1)}});
  EXPECT_EQ(network[0].directory.route(Key{}).value_or(Route{}).holders, std::vector({departed, network.info(1)}));
  network[1].directory.absorb(network[0].directory.describe_route(Key{}));
  EXPECT_EQ(network[1].directory.peer(departed.id), departed);
  network.world().run_for(1s);
  EXPECT_TRUE(network.await_all(counts(3), 0s));
  EXPECT_EQ(network[1].directory.list_peers({}, 10).size(), 3);
  EXPECT_EQ(network[2].directory.peer(departed.id), std::nullopt);
}

TEST(Directory, AHolderInARouteIsCalledWhenNoOtherAddressIsKnown) {
  RoutingNetwork network(10);
  ASSERT_TRUE(network.grow(3));
  network.crash(2);
  network.world().host(2).disk().wipe();
  network.world().host(2).move_to(network.world().new_address());
  network.setup(2).contacts.clear();
  network.start(2);
  network[2].directory.learn({{}, 1, {network.info(0)}});
  EXPECT_TRUE(network.await_all(lists(network.info(2)), 2s));
  EXPECT_TRUE(network.await_all(counts(3), 2s));
}

TEST(Directory, ForgetsCrowdsOfGonePeersForGood) {
  RoutingNetwork network(7);
  ASSERT_TRUE(network.grow(3));
  for (uint64_t index = 1; index <= 300; ++index) {
    const PeerInfo stranger{PeerId{index << 54}, Incarnation{index}, network.world().new_address()};
    introduce(stranger, network[0].directory);
    network[0].directory.report_gone(stranger);
  }
  network.world().run_for(1min);
  EXPECT_EQ(network[2].directory.peers().rows().size(), 303);
  network.world().run_for(80min);
  network.add();
  EXPECT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.peers().rows().size() == 4; }, 1min));
}

TEST(Directory, ARestartedNetworkNeedsNoContacts) {
  RoutingNetwork network(8);
  ASSERT_TRUE(network.grow(12));
  network.world().run_for(3s);
  for (size_t index = 0; index < network.size(); ++index) {
    network.crash(index);
  }
  for (size_t index = 1; index < network.size(); ++index) {
    network.setup(index).contacts.clear();
    network.start(index);
  }
  EXPECT_TRUE(network.await_all(counts(11), 20s));
}

TEST(Directory, AClientThatOutlivesARestartOfAllLearnsTheNewRuns) {
  RoutingNetwork network(9);
  ASSERT_TRUE(network.grow(8));
  for (size_t index = 0; index < 8; ++index) {
    network[index].directory.declare({.slow = true});
  }
  network.add({.client_only = true});
  network.world().run_for(10s);
  for (size_t index = 0; index < 8; ++index) {
    network.crash(index);
  }
  for (size_t index = 0; index < 8; ++index) {
    network.start(index);
  }
  for (size_t index = 0; index < 8; ++index) {
    EXPECT_TRUE(network.await_all(lists(network.info(index)), 20s));
  }
}

TEST(Directory, AClientFindsANetworkThatMovedJustBeforeItStopped) {
  RoutingNetwork network(10);
  ASSERT_TRUE(network.grow(3));
  const size_t client = network.add({.client_only = true});
  for (int restart = 0; restart < 12; ++restart) {
    network.crash(1);
    network.start(1);
    network.world().run_for(Duration(1s) * (1 << std::min(restart, 8)));
  }
  network.crash(1);
  network.start(1);
  network.world().run_for(10s);
  const size_t newcomer = network.add();
  ASSERT_TRUE(network.await_all(lists(network.info(newcomer)), 10s));
  network.world().run_for(1s);
  for (const size_t index : {size_t{0}, size_t{1}, size_t{2}, client}) {
    network.crash(index);
  }
  network.start(client);
  EXPECT_TRUE(network.await_all(lists(network.info(newcomer)), 60s));
}

}  // namespace
}  // namespace mosaic::dht::testing
