// The check that no epoch is decided twice must tell a rival decision from news of a split that is still on its way.
#include <gtest/gtest.h>

#include "dht/config.h"
#include "dht/consensus/lineage.h"
#include "dht/context.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

class OneDecision : public ::testing::Test {
 protected:
  OneDecision() {
    simulation.require_settling();
    const dht::RangeStatus status = simulation.cluster.peer(0).node->dht().status().ranges.at(0);
    next = {.range = status.range, .epoch = status.epoch + 1};
    for (const dht::PeerInfo& holder : status.serving) {
      next.members.push_back({.peer = holder, .role = dht::Role::serving});
    }
    next.record_holders();
    // Or the first to be told would tell the others.
    simulation.world.fabric().set_filter([](Address, Address, std::string_view) { return false; });
  }

  // Has one peer decide that the next epoch has the same members, and this range.
  void announce(size_t peer, dht::Range range) {
    dht::Config config = next;
    config.range = range;
    dht::wire::Configs configs;
    *configs.add_configs() = dht::to_wire(config);
    transport::Rpc& rpc = simulation.cluster.peer(peer).node->rpc();
    ASSERT_TRUE(simulation.world.run(rpc.ask<dht::wire::Empty>(rpc.self(), dht::method::kLearn, configs, 1s)));
    simulation.replicas.check_ranges(simulation.users.next_moment());
  }

  Simulation simulation{1, {.peers = 4}};
  dht::Config next;
};

TEST_F(OneDecision, APeerMayKnowOnlyOneHalfOfASplit) {
  announce(0, next.range.lower_half());
  announce(1, next.range.upper_half());
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST_F(OneDecision, AnEpochThatBothSplitsAndDoesNotIsReported) {
  announce(0, next.range);
  ASSERT_FALSE(simulation.failed());
  announce(1, next.range.lower_half());
  EXPECT_TRUE(simulation.checker.violation().value_or("").starts_with("one decision"));
}

}  // namespace
}  // namespace mosaic::simulator
