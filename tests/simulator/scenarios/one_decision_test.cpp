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
    rpc.check_lineage(&simulation.cluster.peer(0).node->dht().lineage());
    const dht::RangeStatus status = simulation.cluster.peer(0).node->dht().status().ranges.at(0);
    next = {.range = status.range, .epoch = status.epoch + 1};
    for (const dht::PeerInfo& holder : status.serving) {
      next.members.push_back({.peer = holder, .role = dht::Role::serving});
    }
    next.record_holders();
    // Or the first to be told would tell the others.
    simulation.world.fabric().set_filter(
        [this](Address from, Address to, std::string_view) { return from == host.address() || to == host.address(); });
  }

  // Tells one peer that the next epoch has the same members, and this range.
  void announce(size_t peer, dht::Range range) {
    dht::Config config = next;
    config.range = range;
    dht::wire::Configs configs;
    *configs.add_configs() = dht::to_wire(config);
    const transport::Contact contact{.address = simulation.cluster.peer(peer).host.address()};
    ASSERT_TRUE(simulation.world.run(rpc.ask<dht::wire::Empty>(contact, dht::method::kLearn, configs, 1s)));
    simulation.replicas.check_ranges(simulation.users.next_moment());
  }

  Simulation simulation{1, {.peers = 4}};
  simulated::Host& host = simulation.world.add_host();
  transport::Rpc rpc{host.runtime(), Cluster::kSecret, host.address()};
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
