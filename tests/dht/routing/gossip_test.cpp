#include "dht/gossip/gossip.h"

#include <gtest/gtest.h>

#include <map>

#include "dht/directory/route_table.h"
#include "dht/routing_methods.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

auto has_epoch(Key key, Epoch epoch) {
  return [=](RoutingPeer& peer) { return peer.directory.route(key).value_or(Route{}).epoch == epoch; };
}

// Keeps peers with these addresses from being called, as a router does.
void hide_behind_router(simulated::Fabric& fabric, simulated::World& world, Address hidden) {
  fabric.set_filter([&world, hidden, opened = std::map<Address, Time>()](Address from, Address to,
                                                                         std::string_view /*datagram*/) mutable {
    if (from == hidden) {
      opened[to] = world.now();
    }
    return to != hidden || (opened.contains(from) && world.now() < opened[from] + 500ms);
  });
}

TEST(Gossip, NewsCrossesASmallNetworkQuickly) {
  RoutingNetwork network(1);
  ASSERT_TRUE(network.grow(60));
  for (Epoch epoch = 1; epoch <= 30; ++epoch) {
    network.assign({}, epoch, {epoch});
    ASSERT_TRUE(network.await_all(has_epoch(Key{}, epoch), 500ms)) << epoch;
    network.world().run_for(1s);
  }
}

TEST(Gossip, ConvergesThroughLossAndReordering) {
  RoutingNetwork network(2);
  network.world().fabric().set_all_links({.loss = 0.2, .duplication = 0.05, .stragglers = 0.1});
  ASSERT_TRUE(network.grow(30));
  EXPECT_TRUE(network.deal(8));
}

TEST(Gossip, AnIdlePeerSendsAtMostTwoDatagramsASecond) {
  RoutingNetwork network(3);
  ASSERT_TRUE(network.grow(100));
  ASSERT_TRUE(network.deal(8));
  network.world().run_for(20s);
  const uint64_t before = network.world().fabric().datagrams_sent();
  network.world().run_for(100s);
  EXPECT_LE(network.world().fabric().datagrams_sent() - before, 2 * 100 * network.size());
}

TEST(Gossip, ALongAbsentPeerFetchesOnlyTheDifference) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(5));
  ASSERT_TRUE(network.deal(14));
  network.world().fabric().isolate(network.address(4));
  network.world().run_for(1min);
  for (uint64_t index = 0; index < 50; ++index) {
    network.assign({Key{index << 58}, 14}, 2, {0});
  }
  network.world().run_for(1min);
  const uint64_t before = network[4].gossip.facts_received();
  network.world().fabric().heal();
  for (uint64_t index = 0; index < 50; ++index) {
    ASSERT_TRUE(network.await_all(has_epoch(Key{index << 58}, 2), 10s));
  }
  EXPECT_LT(network[4].gossip.facts_received() - before, 300);
}

TEST(Gossip, ANewPeerDownloadsTheTablesAboutOnce) {
  RoutingNetwork network(5);
  ASSERT_TRUE(network.grow(6));
  ASSERT_TRUE(network.deal(14));
  network.world().run_for(5s);
  RoutingPeer& joiner = network[network.add()];
  EXPECT_FALSE(joiner.gossip.caught_up());
  ASSERT_TRUE(network.world().run_until([&] { return joiner.gossip.caught_up(); }, 2s));
  EXPECT_TRUE(joiner.directory.covers_ring());
  network.world().run_for(5s);
  EXPECT_LT(joiner.gossip.facts_received(), (1 << 14) * 11 / 10);
}

TEST(Gossip, TheContactOfACrowdIsNoHotSpot) {
  RoutingNetwork network(6);
  ASSERT_TRUE(network.grow(300));
  network.world().run_for(10s);
  const auto bytes = [&](size_t index) { return network[index].bytes_sent(); };
  uint64_t total = 0;
  for (size_t index = 0; index < network.size(); ++index) {
    total += bytes(index);
  }
  EXPECT_LT(bytes(0), 10 * total / network.size());
}

TEST(Gossip, NewcomersThatMeetEachOtherFirstSoonFindTheRest) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    RoutingNetwork network(seed);
    std::vector<Address> contacts;
    for (size_t index = 0; index < 8; ++index) {
      contacts.push_back(network.address(network.add()));
      network.crash(index);
    }
    for (size_t index = 0; index < network.size(); ++index) {
      network.setup(index).contacts = contacts;
      network.start(index);
    }
    EXPECT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.peer_count() == 8; }, 1s)) << seed;
  }
}

TEST(Gossip, PartitionsHealHoweverLongTheyLast) {
  for (const Duration length : {Duration(3s), Duration(1min), Duration(30min)}) {
    RoutingNetwork network(7);
    ASSERT_TRUE(network.grow(12));
    std::array<std::vector<Address>, 2> sides;
    for (size_t index = 0; index < network.size(); ++index) {
      sides[index % 2].push_back(network.address(index));
    }
    network.world().fabric().partition(sides[0], sides[1]);
    network.assign(Range{}.lower_half(), 1, {0});
    network.assign(Range{}.upper_half(), 1, {1});
    network.world().run_for(length);
    EXPECT_FALSE(network[0].directory.covers_ring());
    network.world().fabric().heal();
    EXPECT_TRUE(network.await_all(
        [](RoutingPeer& peer) { return peer.directory.covers_ring() && peer.directory.peer_count() == 12; }, 10s));
  }
}

TEST(Gossip, AClientFollowsByCallingOutAndIsNotListed) {
  RoutingNetwork network(8);
  ASSERT_TRUE(network.grow(6));
  const size_t client = network.add({.client_only = true});
  hide_behind_router(network.world().fabric(), network.world(), network.address(client));
  for (Epoch epoch = 1; epoch <= 10; ++epoch) {
    network.assign({}, epoch, {2});
    ASSERT_TRUE(network.await_all(has_epoch(Key{}, epoch), 2s));
    network.world().run_for(7s);
  }
  EXPECT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.peer_count() == 6; }, 0s));
}

TEST(Gossip, SurvivesMalformedMessages) {
  RoutingNetwork network(9);
  ASSERT_TRUE(network.grow(4));
  Random& random = network.world().random();
  for (int round = 0; round < 500; ++round) {
    std::string junk(random.below(24), '\0');
    std::ranges::generate(junk, [&] { return static_cast<char>(random.below(40)); });
    for (const auto method : {kNewsMethod, kFetchMethod, kFindRouteMethod, kReadMethod}) {
      network.world().run(network[1].rpc.call(network.info(0).contact(), method, junk, {1ms}));
    }
  }
  EXPECT_TRUE(network.deal(4));
}

}  // namespace
}  // namespace mosaic::dht::testing
