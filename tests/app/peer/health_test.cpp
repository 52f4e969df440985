// The health of a network so large that something is always amiss. Real peers test that of small ones.
#include "app/peer/health.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "dht/consensus/lineage.h"
#include "runtime/simulated/world.h"
#include "tests/app/peer/absent_network.h"

namespace mosaic::app::testing {
namespace {

struct Watched {
  explicit Watched(size_t peers) : others(node.dht().directory(), world.random(), peers, 1) {
    node.dht().lineage().confirm();
    others.found();
  }
  std::string_view state() { return watch.assess().state_name(); }
  bool says(std::string_view words) {
    return std::ranges::any_of(watch.assess().reasons,
                               [&](const std::string& reason) { return reason.find(words) != std::string::npos; });
  }
  // In each of the first teams.
  void lose(size_t holders, size_t teams) {
    for (size_t peer = 0; peer < teams * dht::kHolders; ++peer) {
      if (peer % dht::kHolders < holders) {
        others.lose(peer);
      }
    }
  }
  void declare(dht::Condition condition, size_t teams) {
    for (size_t team = 0; team < teams; ++team) {
      others.declare((team * dht::kHolders) + 3, condition);
    }
  }

  simulated::World world{1};
  simulated::Host& host = world.add_host();
  search::Node node{host.runtime(), {.address = host.address()}};
  HealthWatch watch{host.runtime(), node, {}};
  AbsentNetwork others;
};

TEST(HealthByShares, UsualChurnIsHealthyAndIsNamed) {
  Watched network(60'000);
  EXPECT_EQ(network.watch.assess().reasons, std::vector<std::string>());
  network.lose(1, 15);
  network.declare({.slow = true}, 200);
  const Health health = network.watch.assess();
  EXPECT_EQ(health.state_name(), "healthy");
  EXPECT_EQ(health.gone.count, 15);
  EXPECT_EQ(health.slow.count, 200);
  EXPECT_EQ(health.copies, 3);
  EXPECT_EQ(health.reasons.size(), 3);

  network.declare({.slow = true}, 400);
  EXPECT_EQ(network.state(), "degraded");
}

TEST(HealthByShares, ALostMachineIsDegraded) {
  Watched network(60'000);
  network.lose(1, 120);
  EXPECT_EQ(network.state(), "degraded");
}

TEST(HealthByShares, OneBrokenTeamIsDegradedAndTenAreUnavailable) {
  Watched network(60'000);
  network.lose(2, 1);
  EXPECT_EQ(network.state(), "degraded");
  network.lose(2, 10);
  EXPECT_EQ(network.state(), "unavailable");
}

TEST(HealthByShares, SoAreStalledPeers) {
  Watched network(60'000);
  network.declare({.stalled = true}, 1);
  EXPECT_EQ(network.state(), "degraded");
  network.declare({.stalled = true}, 30);
  EXPECT_EQ(network.state(), "unavailable");
}

TEST(HealthByShares, AmongHundredsEveryPeerCounts) {
  Watched network(900);
  network.declare({.slow = true}, 1);
  EXPECT_EQ(network.state(), "degraded");
  network.declare({.stalled = true}, 1);
  EXPECT_EQ(network.state(), "unavailable");
}

TEST(HealthAdvice, ASlowPeerIsToldToStayWhileARangeIsStuck) {
  Watched network(900);
  network.declare({.slow = true}, 1);
  EXPECT_TRUE(network.says("mosaic leave"));
  network.lose(3, 1);
  EXPECT_EQ(network.watch.assess().copies, 1);
  EXPECT_TRUE(network.says("is slow"));
  EXPECT_FALSE(network.says("mosaic leave"));
}

}  // namespace
}  // namespace mosaic::app::testing
