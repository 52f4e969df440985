// Which changes to a range's holders a large network gossips, and how the others reach those who need them.
#include <gtest/gtest.h>

#include "dht/config.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

using Peers = std::vector<size_t>;

class PassingChanges : public ::testing::Test {
 protected:
  static constexpr size_t kMember = 3;
  static constexpr size_t kStranger = 50;

  PassingChanges() {
    EXPECT_TRUE(network.grow(kLeastPeersForTeams + 4));
    network.assign({}, 1, {0, 1, 2, 3});
    network.world().run_for(5s);
  }

  // As a member does, through one epoch.
  void hold(const Peers& serving, const Peers& expected_back, Duration length = 5s) {
    Route route{{}, ++epoch_, {}};
    std::ranges::transform(serving, std::back_inserter(route.holders), [&](size_t peer) { return network.info(peer); });
    std::vector<PeerId> away;
    std::ranges::transform(expected_back, std::back_inserter(away),
                           [&](size_t peer) { return network.setup(peer).id; });
    for (; length > 0s; length -= 1s) {
      network[kMember].directory.publish(route, away);
      network.world().run_for(1s);
    }
  }

  Peers known_to(size_t peer) {
    Peers holders;
    const Route route = network[peer].directory.route({}).value();
    for (const PeerInfo& holder : route.holders) {
      holders.push_back(holder.address.host - network.address(0).host);
    }
    return holders;
  }

  void redirect() { network[kStranger].directory.absorb(network[kMember].directory.describe_route({})); }

  RoutingNetwork network{1};

 private:
  Epoch epoch_ = 1;
};

TEST_F(PassingChanges, AreNotGossiped) {
  for (const auto& [serving, away] : std::vector<std::pair<Peers, Peers>>{
           {{1, 2, 3}, {0}}, {{2, 3}, {0, 1, 4}}, {{2, 3, 4}, {0, 1}}, {{2, 3, 0, 1}, {}}}) {
    hold(serving, away);
    EXPECT_EQ(known_to(kMember), serving);
    EXPECT_EQ(known_to(kStranger), (Peers{0, 1, 2, 3}));
  }
}

TEST_F(PassingChanges, AreGossipedOnceTheyHaveLasted) {
  hold({1, 2, 3, 0}, {}, 245s);
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 0}));
  hold({2, 3, 0}, {1});
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 0}));
}

TEST_F(PassingChanges, ThatOnlyLeaveOutSuspendedHoldersAreNeverGossiped) {
  hold({1, 2, 3}, {0}, 245s);
  hold({2, 3, 4}, {0, 1});
  EXPECT_EQ(known_to(kStranger), (Peers{0, 1, 2, 3}));
}

TEST_F(PassingChanges, AreNotThoseThatReplaceOrAddAHolderOrLeaveOnlyOne) {
  for (const auto& [serving, away] : std::vector<std::pair<Peers, Peers>>{
           {{1, 2, 3}, {4}}, {{1, 2, 3, 4}, {}}, {{1, 2, 3, 4, 5}, {}}, {{3, 6, 7}, {1, 2, 4, 5}}}) {
    hold(serving, away);
    EXPECT_EQ(known_to(kStranger), serving);
  }
}

TEST_F(PassingChanges, IncludeTheStepsOfARepairOrAMove) {
  network.crash(0);
  network[kMember].directory.report_gone(network[kMember].directory.peer(network.setup(0).id).value());
  hold({1, 2, 3}, {4});
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 0}));
  hold({1, 2, 3, 4}, {});
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 4}));
  hold({1, 2, 3, 4, 5}, {6, 7, 8});
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 4}));
}

TEST_F(PassingChanges, ReachAStrangerByRedirectForAWhile) {
  hold({1, 2, 3}, {0});
  redirect();
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3}));
  network.world().run_for(5s);
  EXPECT_EQ(known_to(kStranger + 1), (Peers{0, 1, 2, 3}));
  network.world().run_for(6s);
  EXPECT_EQ(known_to(kStranger), (Peers{0, 1, 2, 3}));
}

TEST_F(PassingChanges, AreGuessedFromAPeersRowUntilARedirectSaysOtherwise) {
  network[0].directory.declare({.slow = true});
  hold({0, 1, 2, 3}, {});
  EXPECT_EQ(known_to(kStranger), (Peers{1, 2, 3, 0}));
  redirect();
  EXPECT_EQ(known_to(kStranger), (Peers{0, 1, 2, 3}));
}

}  // namespace
}  // namespace mosaic::dht::testing
