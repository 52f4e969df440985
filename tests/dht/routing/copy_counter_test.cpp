#include "dht/directory/copy_counter.h"

#include <gtest/gtest.h>

#include "dht/config.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

CopyCounter::Count count_at(RoutingPeer& peer) { return CopyCounter(peer.directory).count(); }
std::vector<CopyCounter::Lost> lost_at(RoutingPeer& peer) { return CopyCounter(peer.directory).lost(); }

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
    return count.slow == SomePeers::of({network.info(1)}) && count.full == SomePeers::of({network.info(2)});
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
  EXPECT_EQ(lost_at(network[0]).size(), 1);
  network.assign(Range{}, 2, {0, 1, 2});
  EXPECT_EQ(lost_at(network[0]).size(), 0);
  EXPECT_EQ(count_at(network[0]).short_ranges, 0);
}

TEST(CopyCounter, ASilentPeerIsLostThoughNoRouteNamesIt) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(4));
  network.assign(Range{}, 1, {0, 1, 2, 3});
  const PeerInfo witness{.id = PeerId{7}, .address = {7, 7}};
  const PeerInfo succeeded{.id = PeerId{8}, .address = network.info(3).address};
  CopyCounter counter(network[0].directory);
  const CopyCounter::Count count = counter.count({witness, succeeded, witness});
  ASSERT_EQ(counter.lost().size(), 1);
  EXPECT_EQ(counter.lost()[0].row.info, witness);
  EXPECT_EQ(count.short_ranges, 0);
}

// Slow and obvious, and only for networks of teams on many machines.
CopyCounter::Count count_afresh(const Directory& directory, const std::vector<PeerInfo>& silent) {
  const auto is_lost = [&](const PeerRow& row) {
    return !row.condition.leaving && (!row.alive() || std::ranges::count(silent, row.info) > 0);
  };
  CopyCounter::Count count{.fewest_copies = kMaxRouteHolders};
  std::set<PeerId> named;
  directory.routes().rows().ascend({}, [&](const RouteRow& route) {
    size_t lost = 0;
    size_t serving = 0;
    std::set<uint32_t> machines;
    for (const PeerId holder : directory.routes().holders(route)) {
      named.insert(holder);
      if (const PeerRow* row = directory.peers().find(holder); row != nullptr && is_lost(*row)) {
        ++lost;
      } else if (row != nullptr) {
        ++serving;
        machines.insert(row->info.machine);
      }
    }
    const size_t copies = route.holder_count - lost;
    ++count.ranges;
    count.fewest_copies = std::min(count.fewest_copies, serving);
    count.short_ranges += serving < kHolders ? 1 : 0;
    count.broken_ranges += copies < kMinCopies && lost > 0 ? 1 : 0;
    count.confined_ranges += machines.size() == 1 ? 1 : 0;
    return true;
  });
  std::vector<PeerInfo> missed;
  std::vector<PeerInfo> slow;
  directory.peers().rows().ascend({}, [&](const PeerRow& row) {
    if (is_lost(row) && named.contains(row.info.id)) {
      missed.push_back(row.info);
    } else if (!is_lost(row) && !row.condition.leaving && row.condition.slow) {
      slow.push_back(row.info);
    }
    return true;
  });
  count.missed = SomePeers::of(missed);
  count.slow = SomePeers::of(slow);
  return count;
}

TEST(CopyCounter, AgreesWithAFreshCountThroughRandomChanges) {
  constexpr uint32_t kPeers = 300;
  RoutingNetwork network(6);
  Directory& directory = network[network.add()].directory;
  Random& random = network.world().random();
  CopyCounter counter(directory);
  std::vector<PeerInfo> peers;
  for (uint32_t number = 0; number < kPeers; ++number) {
    // Pairs of ids begin alike, and the last ten peers are at first known only from routes.
    const uint64_t id = number % 2 == 0 ? random() : static_cast<uint64_t>(peers.back().id) + 1;
    peers.push_back({.id = PeerId{id}, .address = {number + 1, 9}, .machine = number % 3});
    if (number < kPeers - 10) {
      introduce(peers.back(), directory);
    }
  }
  for (uint32_t step = 2; step < 4000; ++step) {
    PeerInfo& peer = peers[random.below(kPeers)];
    peer.machine = random.below(3);
    peer.address.port = random.below(2);
    const bool goes = random.below(4) == 0;
    wire::RouteDescription news;
    news.add_peers(
        PeerRow{peer, {.slow = step % 3 == 0, .leaving = goes && step % 4 == 0}, 0, step, goes ? 1U : 0U}.fact());
    const Range range = Range::around(Key{random()}, 3 + random.below(12));
    append(*news.mutable_route(), range.first);
    append(*news.mutable_route(), range.depth);
    append(*news.mutable_route(), Epoch{step});
    for (size_t first = random.below(kPeers), holders = 2 + random.below(5); holders > 0; --holders) {
      append(*news.mutable_route(), peers[(first + holders) % kPeers].id);
    }
    directory.absorb(news.SerializeAsString());

    const std::vector<PeerInfo> silent(peers.begin(), peers.begin() + (step / 5 % 4));
    const auto figures = [](const CopyCounter::Count& count) {
      return std::tuple(count.ranges, count.fewest_copies, count.short_ranges, count.broken_ranges,
                        count.confined_ranges, count.missed, count.slow);
    };
    ASSERT_EQ(figures(counter.count(silent)), figures(count_afresh(directory, silent))) << step;
  }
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
    const std::vector<CopyCounter::Lost> lost = lost_at(network[0]);
    ASSERT_EQ(lost.size(), leaves ? 0 : 1);
    EXPECT_TRUE(leaves || lost[0].row.info == last);
    EXPECT_EQ(count.short_ranges, leaves ? 0 : 1);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
