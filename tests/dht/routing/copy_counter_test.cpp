#include "dht/directory/copy_counter.h"

#include <gtest/gtest.h>

#include "dht/config.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

CopyCounter::Count count_at(RoutingPeer& peer) {
  return CopyCounter(peer.directory.peers(), peer.directory.routes()).count_now({});
}

TEST(CopyCounter, SparesAndClientsOfALargeNetworkHearOfAConditionAndOfItsEnd) {
  RoutingNetwork network(1);
  ASSERT_TRUE(network.grow(120));
  network.add({.client_only = true});
  network.assign(Range{}, 1, {0, 1, 2, 3});
  network.world().run_for(60s);

  network[1].directory.declare({.slow = true});
  network[2].directory.declare({.full = true});
  const auto names_both = [&](RoutingPeer& peer) {
    const CopyCounter::Count count = count_at(peer);
    return count.slow == std::vector{network.info(1)} && count.full == std::vector{network.info(2)};
  };
  EXPECT_TRUE(network.await_all(names_both, 5s));

  // A condition that lasts is no news, and it outlives a false report.
  const std::string fact = network[1].directory.peers().find(network.info(1).id)->fact();
  network[1].directory.declare({.slow = true});
  EXPECT_EQ(network[1].directory.peers().find(network.info(1).id)->fact(), fact);
  network[5].directory.report_gone(network.info(1));
  network.world().run_for(10s);
  EXPECT_TRUE(network.await_all(names_both, 0s));

  network[1].directory.declare({});
  EXPECT_TRUE(network.await_all([](RoutingPeer& peer) { return count_at(peer).slow.empty(); }, 5s));
}

TEST(CopyCounter, CountsOnlyLiveHolders) {
  RoutingNetwork network(2);
  ASSERT_TRUE(network.grow(6));
  network.assign(Range{}.lower_half(), 1, {0, 1, 2, 3});
  network.assign(Range{}.upper_half(), 1, {0, 3, 4, 5});
  network[3].directory.report_gone(network.info(3));
  network.world().run_for(1s);
  EXPECT_EQ(count_at(network[0]).fewest_copies, 4) << "a peer that is leaving still serves";

  network[3].directory.report_staying();
  network.crash(4);
  network.crash(5);
  network.world().run_for(60s);
  const size_t newcomer = network.add({.client_only = true});
  network.world().run_for(10s);
  for (const size_t at : {size_t{0}, newcomer}) {
    const CopyCounter::Count count = count_at(network[at]);
    EXPECT_EQ(count.fewest_copies, 2);
    EXPECT_EQ(count.broken_ranges, 1);
  }
}

TEST(CopyCounter, TellsWhetherSlowPeersAccountForTheShortRanges) {
  RoutingNetwork network(3);
  ASSERT_TRUE(network.grow(8));
  network.assign(Range{}.lower_half(), 1, {0, 1, 2});
  network.assign(Range{}.upper_half(), 1, {0, 5, 6, 7});
  EXPECT_FALSE(count_at(network[0]).are_short_of_slow_peers);
  network[0].directory.declare({.slow = true});
  EXPECT_TRUE(count_at(network[0]).are_short_of_slow_peers);
  network.assign(Range{}.upper_half(), 2, {0, 5, 6});
  EXPECT_FALSE(count_at(network[0]).are_short_of_slow_peers);
}

TEST(CopyCounter, APeerThatOnlyAnOutdatedRouteNamedIsNotMissed) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(3));
  network[0].directory.learn({Range{}, 1, {network.info(0), {.id = PeerId{7}, .address = {7, 7}}}});
  EXPECT_EQ(count_at(network[0]).lost.size(), 1);
  network.assign(Range{}, 2, {0, 1, 2});
  EXPECT_EQ(count_at(network[0]).lost.size(), 0);
  EXPECT_EQ(count_at(network[0]).short_ranges, 0);
}

TEST(CopyCounter, ASilentPeerIsLostThoughNoRouteNamesIt) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(4));
  network.assign(Range{}, 1, {0, 1, 2, 3});
  const PeerInfo witness{.id = PeerId{7}, .address = {7, 7}};
  const PeerInfo succeeded{.id = PeerId{8}, .address = network.info(3).address};
  CopyCounter counter(network[0].directory.peers(), network[0].directory.routes());
  const CopyCounter::Count& count = counter.count_now({witness, succeeded, witness});
  ASSERT_EQ(count.lost.size(), 1);
  EXPECT_EQ(count.lost[0].row.info, witness);
  EXPECT_EQ(count.short_ranges, 0);
}

TEST(CopyCounter, AHealthyNetworkIsCountedAgainOnlyForNewsOfTrouble) {
  RoutingNetwork network(5);
  ASSERT_TRUE(network.grow(5));
  network.assign(Range{}, 1, {0, 1, 2, 3});
  CopyCounter counter(network[0].directory.peers(), network[0].directory.routes());
  EXPECT_EQ(counter.look({}).ranges, 1);
  network.assign(Range{}.lower_half(), 2, {0, 1, 2, 4});
  network.assign(Range{}.upper_half(), 2, {0, 1, 2, 3});
  EXPECT_EQ(counter.look({}).ranges, 1);
  EXPECT_EQ(counter.count_now({}).ranges, 2);

  network.assign(Range{}.lower_half(), 3, {0, 1, 2});
  EXPECT_EQ(counter.look({}).short_ranges, 1);
  network.assign(Range{}.lower_half(), 4, {0, 1, 2, 3});
  EXPECT_EQ(counter.look({}).short_ranges, 0);
}

TEST(CopyCounter, AWatcherCountsALargeDirectoryOnlyNowAndThen) {
  constexpr uint8_t kDepth = 14;
  constexpr uint64_t kRanges = uint64_t{1} << kDepth;
  RoutingNetwork network(3);
  ASSERT_TRUE(network.grow(4));
  Directory& directory = network[0].directory;
  for (uint64_t index = 0; index < kRanges; ++index) {
    Route route{{Key{index << (64 - kDepth)}, kDepth}, 1, {network.info(0), network.info(1), network.info(2)}};
    if (index % 2 == 0) {
      route.holders.push_back(network.info(3));
    }
    directory.learn(route);
  }
  CopyCounter counter(directory.peers(), directory.routes());
  EXPECT_EQ(counter.look({}).ranges, kRanges);
  EXPECT_EQ(counter.look({}).short_ranges, kRanges / 2);

  // In a network this large only the peers that are listed as lost are looked for.
  for (uint32_t index = 0; index < kLeastPeersForTeams; ++index) {
    introduce({.id = PeerId{index}, .address = {index + 1, 9}}, directory);
  }
  directory.report_gone(network.info(1));
  EXPECT_EQ(counter.look({}).broken_ranges, 0);
  for (int look = 0; look < 2; ++look) {
    counter.look({});
  }
  EXPECT_EQ(counter.look({}).broken_ranges, kRanges / 2);
}

TEST(CopyCounter, OnlyTheLastPeerAtAnAddressCanBeLost) {
  for (const bool leaves : {false, true}) {
    RoutingNetwork network(4);
    ASSERT_TRUE(network.grow(4));
    network.assign(Range{}, 1, {0, 1, 2});
    network.crash(3);
    network.setup(3).id = PeerId{42};
    network.start(3);
    network.world().run_for(20s);
    const PeerInfo last = network.info(3);
    network[leaves ? 3 : 0].directory.report_gone(last);
    if (leaves) {
      network.world().run_for(1s);
    }
    network.crash(3);
    network.world().run_for(20s);
    const CopyCounter::Count count = count_at(network[0]);
    ASSERT_EQ(count.lost.size(), leaves ? 0 : 1);
    EXPECT_TRUE(leaves || count.lost[0].row.info == last);
    EXPECT_EQ(count.short_ranges, leaves ? 0 : 1);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
