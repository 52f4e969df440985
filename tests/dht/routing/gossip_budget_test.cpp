// Gossip in networks that are large enough for budgets, and for trees on each machine.
#include <gtest/gtest.h>

#include <numeric>

#include "dht/directory/route_table.h"
#include "dht/routing_methods.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr size_t kPeers = 120;
constexpr size_t kRouteBytes = 48;

class LargeNetwork : public RoutingNetwork {
 public:
  LargeNetwork(uint64_t seed, size_t mates) : RoutingNetwork(seed), mates_(mates) {
    world().fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
      received.at(index_of(to)) += datagram.size();
      crossed += index_of(from) / mates_ != index_of(to) / mates_ ? datagram.size() : 0;
      return true;
    });
    for (size_t index = 0; index < kPeers; ++index) {
      add({.machine = static_cast<uint32_t>(index / mates)});
    }
  }

  // Ends once the tables no longer count as being filled.
  [[nodiscard]] bool settle(uint8_t depth) {
    depth_ = depth;
    const bool settled = all_count(kPeers, 10s) && deal(depth);
    world().run_for(4min);
    reset_counts();
    return settled;
  }

  void reset_counts() {
    received = {};
    crossed = 0;
  }

  [[nodiscard]] bool all_count(size_t peers, Duration limit) {
    return await_all([peers](RoutingPeer& peer) { return peer.directory.peer_count() == peers; }, limit);
  }

  void change_route(size_t at) {
    const Range range = Range::around(Key{world().random()()}, depth_);
    (*this)[at].directory.learn({range, ++epoch_, {info(at), info(at), info(at), info(at)}});
    changed_[range.first] = epoch_;
  }

  void flood(int per_second, Duration length) {
    for (const Time end = world().now() + length; world().now() < end; world().run_for(Duration(1s) / per_second)) {
      change_route(world().random().below(kPeers));
    }
  }

  [[nodiscard]] bool all_catch_up(Duration limit) {
    const auto is_current = [this](RoutingPeer& peer) {
      return std::ranges::all_of(changed_, [&](const auto& change) {
        return peer.directory.routes().find(change.first)->epoch == change.second;
      });
    };
    for (const Time end = world().now() + limit; !await_all(is_current, 0s); world().run_for(1s)) {
      if (world().now() >= end) {
        return false;
      }
    }
    return true;
  }

  uint64_t mean_received() const { return std::reduce(received.begin(), received.end()) / kPeers; }

  // A test may add one more peer.
  std::array<uint64_t, kPeers + 1> received{};
  uint64_t crossed = 0;

 private:
  size_t index_of(Address peer) { return peer.host - address(0).host; }

  size_t mates_;
  uint8_t depth_ = 0;
  Epoch epoch_ = 1;
  std::map<Key, Epoch> changed_;
};

TEST(GossipBudget, NewTablesReachEachPeerAboutOnceAndEachMachineAFewTimes) {
  constexpr size_t kMachines = 4;
  constexpr size_t kTableBytes = kRouteBytes << 13;
  LargeNetwork network(1, kPeers / kMachines);
  ASSERT_TRUE(network.all_count(kPeers, 10s));
  network.world().run_for(20s);
  network.reset_counts();
  const Time dealt = network.world().now();
  ASSERT_TRUE(network.deal(13));
  EXPECT_LT(network.world().now() - dealt, 5s);
  network.world().run_for(5s);
  EXPECT_LT(network.mean_received(), kTableBytes * 5 / 4);
  EXPECT_LT(network.crossed, 4 * kMachines * kTableBytes);
}

// With the allowance that searches leave among 60,000 peers, in proportion.
TEST(GossipBudget, AllKeepUpWithATenthThatComesAndGoes) {
  LargeNetwork network(3, 30);
  ASSERT_TRUE(network.settle(8));
  for (size_t peer = 0; peer < kPeers; ++peer) {
    network[peer].gossip.limit_allowances(0.25 * kPeers / 60'000);
  }
  network.world().run_for(10s);
  for (int turn = 0; turn < 10; ++turn) {
    const bool is_slow = turn % 2 == 0;
    for (size_t peer = 5; peer < kPeers; peer += 10) {
      network[peer].directory.declare({.slow = is_slow});
    }
    const auto has_heard = [&](RoutingPeer& listener) {
      size_t out = 0;
      for (size_t peer = 0; peer < kPeers; ++peer) {
        out += listener.directory.is_out(network.info(peer).id) ? 1 : 0;
      }
      return out == (is_slow ? kPeers / 10 : 0);
    };
    ASSERT_TRUE(network.await_all(has_heard, 10s)) << turn;
  }
}

TEST(GossipBudget, AnAmendmentToAFactThatIsStillWaitingMakesNobodyCompare) {
  LargeNetwork network(4, 30);
  ASSERT_TRUE(network.settle(8));
  const auto fetches = [&] {
    auto by_method = network[50].rpc.counters().datagrams_by_method;
    return by_method[kFetchMethod.id];
  };
  const uint64_t before = fetches();
  const PeerId id = network.info(50).id;
  network[50].directory.declare_area(7);
  network[50].directory.declare({.slow = true});
  ASSERT_TRUE(network.await_all([&](RoutingPeer& peer) { return peer.directory.is_out(id); }, 5s));
  EXPECT_EQ(network[0].directory.peer(id).value().area, 7);
  EXPECT_EQ(fetches(), before);
}

TEST(GossipBudget, APeerThatJoinedWhileAnotherWasGoneHearsOfItsReturn) {
  LargeNetwork network(5, 30);
  ASSERT_TRUE(network.settle(8));
  network.world().fabric().isolate(network.address(59));
  network[0].directory.report_gone(network.info(59));
  network.world().run_for(5s);
  RoutingPeer& newcomer = network[network.add({.machine = 2})];
  network.world().run_for(20s);
  ASSERT_FALSE(newcomer.directory.peer(network.info(59).id));
  network.world().fabric().heal();
  ASSERT_TRUE(network.world().run_until([&] { return network[0].directory.peer_count() == kPeers + 1; }));
  EXPECT_TRUE(network.all_count(kPeers + 1, 5s));
}

// The flood is 48 KB a second. It first uses up what the links have saved.
TEST(GossipBudget, AFloodCostsAPeerNoMoreThanItsBudget) {
  for (const size_t mates : {1, 30}) {
    LargeNetwork network(2, mates);
    ASSERT_TRUE(network.settle(12));
    network.flood(1000, 10s);
    network.reset_counts();
    network.flood(1000, 20s);
    EXPECT_LT(network.mean_received() / 20, 17'000) << mates;
    EXPECT_TRUE(network.all_catch_up(3min)) << mates;
  }
}

TEST(GossipBudget, NewsOfPeersOvertakesAFloodOfRoutes) {
  LargeNetwork network(3, 30);
  ASSERT_TRUE(network.settle(14));
  network.flood(4000, 10s);
  network[kPeers - 1].directory.report_gone(network.info(kPeers - 1));
  EXPECT_TRUE(network.all_count(kPeers - 1, 10s));
  EXPECT_FALSE(network.all_catch_up(0s));
}

TEST(GossipBudget, AMachineOutlivesItsGatewayAndTheTopOfItsTree) {
  for (const size_t lost : {1, 5}) {
    LargeNetwork network(4, 30);
    ASSERT_TRUE(network.settle(8));
    for (size_t index = 30; index < 30 + lost; ++index) {
      network.crash(index);
    }
    network.change_route(0);
    network.change_route(59);
    EXPECT_TRUE(network.all_catch_up(20s)) << lost;
    EXPECT_TRUE(network.all_count(kPeers - lost, 1min)) << lost;
  }
}

// The second peer of a machine has only one possible parent.
TEST(GossipBudget, APeerThatStartsLateFindsAParentThoughOthersHaveTakenItsPlace) {
  LargeNetwork network(8, 60);
  network.crash(61);
  ASSERT_TRUE(network.all_count(kPeers - 1, 3s));
  network.start(61);
  ASSERT_TRUE(network.all_count(kPeers, 3s));
  for (size_t index = 0; index < kPeers; ++index) {
    if (index != 60) {
      network.world().fabric().block(network.address(index), network.address(61));
    }
  }
  network[60].directory.learn({{}, 1, {network.info(60)}});
  network.world().run_for(1s);
  EXPECT_TRUE(network[61].directory.covers_ring());
}

TEST(GossipBudget, PartitionsHealWhetherTheyPassBetweenMachinesOrThroughThem) {
  for (const size_t stripe : {1, 30}) {
    LargeNetwork network(5, 30);
    ASSERT_TRUE(network.settle(10));
    std::array<std::vector<Address>, 2> sides;
    for (size_t index = 0; index < kPeers; ++index) {
      sides.at(index / stripe % 2).push_back(network.address(index));
    }
    network.world().fabric().partition(sides[0], sides[1]);
    network.flood(2, 5min);
    network.world().fabric().heal();
    EXPECT_TRUE(network.all_catch_up(30s)) << stripe;
    EXPECT_TRUE(network.all_count(kPeers, 30s)) << stripe;
  }
}

TEST(GossipBudget, NothingIsMissedThroughLossAndReordering) {
  LargeNetwork network(6, 30);
  ASSERT_TRUE(network.settle(12));
  network.world().fabric().set_all_links({.loss = 0.1, .duplication = 0.05, .stragglers = 0.1, .straggler_delay = 3s});
  network.flood(100, 20s);
  EXPECT_TRUE(network.all_catch_up(30s));
}

TEST(GossipBudget, ALostMachineIsNoticedThoughNobodyReportsIt) {
  LargeNetwork network(7, 20);
  ASSERT_TRUE(network.settle(4));
  for (size_t index = 40; index < 60; ++index) {
    network.crash(index);
  }
  EXPECT_TRUE(network.all_count(kPeers - 20, 10min));
}

}  // namespace
}  // namespace mosaic::dht::testing
