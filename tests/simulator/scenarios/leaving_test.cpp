// A peer that has left must hold no seat, or the next restart of a small network waits for it for good.
#include "tests/dht/routing/routing_network.h"
#include "tests/simulator/scenarios/puppet_stage.h"
#include "tests/simulator/simulation.h"

namespace mosaic::dht {
namespace {

// The real peer is outside a range that spans the ring, and the puppets are its members.
class Consent : public PuppetStage {
 protected:
  Consent() {
    current = successor_without(config(1, kVoters - 1), node->dht().self());
    current.range = {};
    for (Puppet& puppet : puppets) {
      script<wire::RollCall>(puppet, method::kRollCall, [&puppet](const wire::RollCall&) {
        wire::RollCallReply reply;
        *reply.mutable_peer() = to_wire(puppet.info);
        return reply;
      });
      script<wire::Configs>(puppet, method::kLearn, [&puppet](const wire::Configs&) {
        wire::LearnReply reply;
        *reply.mutable_peer() = to_wire(puppet.info);
        return reply;
      });
    }
    announce(current);
  }

  bool consents() {
    wire::Proposal first_phase = proposal(current, 1);
    first_phase.add_recruits(static_cast<uint64_t>(node->dht().self().id));
    return propose(first_phase).granted();
  }

  bool leaves() {
    // Or it would refuse, as one of the last three.
    for (const Puppet& puppet : puppets) {
      testing::introduce(puppet.info, node->dht().directory());
    }
    return !world.run(node->dht().leave(host.clock().now() + 60s));
  }

  void let_puppets_vote() {
    for (Puppet& puppet : puppets) {
      script<wire::Config>(puppet, method::kSurvey, [&puppet](const wire::Config&) {
        wire::SurveyReply reply;
        *reply.mutable_peer() = to_wire(puppet.info);
        return reply;
      });
      script<wire::Proposal>(puppet, method::kPropose, [&puppet, this](const wire::Proposal& asked) {
        wire::Vote vote;
        *vote.mutable_voter() = to_wire(puppet.info);
        vote.set_granted(true);
        if (asked.has_value()) {
          decided = from_wire(asked.value().configs(0));
        }
        return vote;
      });
    }
  }

  Config current;
  std::optional<Config> decided;
};

TEST_F(Consent, LeaverGivesNone) {
  ASSERT_TRUE(leaves());
  EXPECT_FALSE(consents());
}

TEST_F(Consent, BindsThroughAPowerCutUntilTheNextEpochIsKnown) {
  host.disk().set_latency(50ms, 50ms);
  ASSERT_TRUE(consents());
  restart_after_power_cut();
  EXPECT_FALSE(leaves());
  ++current.epoch;
  announce(current);
  EXPECT_TRUE(leaves());
}

TEST_F(Consent, ToAnAbandonedProposalIsSettledByAnEpochThatChangesNothing) {
  ASSERT_TRUE(consents());
  let_puppets_vote();
  ASSERT_TRUE(leaves());
  ++current.epoch;
  current.planned_at = decided.value().planned_at;
  EXPECT_EQ(decided, current);
}

using Learning = PuppetStage;

TEST_F(Learning, EpochThatCouldNotBeSavedIsNotConfirmed) {
  announce(config(1, kVoters - 1));
  host.disk().set_failing(true);
  wire::Configs configs;
  *configs.add_configs() = to_wire(config(2, kVoters - 1));
  EXPECT_FALSE(
      world.run(puppets.back().rpc.ask<wire::Empty>({.address = host.address()}, method::kLearn, configs, 5s)));
}

}  // namespace
}  // namespace mosaic::dht

namespace mosaic::simulator {
namespace {

bool has_a_seat(Cluster& cluster, Address address) {
  for (Peer* peer : cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      for (const auto& members : {range.serving, range.filling, range.witnesses}) {
        if (std::ranges::count(members, address, &dht::PeerInfo::address) > 0) {
          return true;
        }
      }
    }
  }
  return false;
}

void keep_decisions_from(Simulation& simulation, Address address) {
  for (const auto method : {dht::method::kLearn, dht::method::kHeartbeat, dht::method::kSurvey}) {
    simulation.censor.forbid({.method = method, .to = address});
  }
}

void expect_restart_after_leaving(Simulation& simulation, Peer& leaver) {
  Cluster& cluster = simulation.cluster;
  cluster.begin_leaving(leaver);
  simulation.run_until([&] { return leaver.gone; }, 15s);
  simulation.censor.allow_all();
  ASSERT_TRUE(simulation.run_until([&] { return !leaver.up(); }, 40s));
  for (Peer* peer : cluster.members()) {
    cluster.cut_power(*peer);
    cluster.start(*peer);
  }
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST(Leaving, NewcomerThatHasNotHeardOfItsSeatsLeavesNoneBehind) {
  Simulation simulation(1, {.peers = 5});
  simulation.require_settling();
  Peer& newcomer = simulation.cluster.join();
  keep_decisions_from(simulation, newcomer.host.address());
  ASSERT_TRUE(simulation.run_until([&] { return has_a_seat(simulation.cluster, newcomer.host.address()); }, 20s));
  expect_restart_after_leaving(simulation, newcomer);
}

TEST(Leaving, WipedWitnessLeavesNoSeatOfItsPredecessorBehind) {
  Simulation simulation(1, {.peers = 5});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  Peer& wiped = cluster.join();
  ASSERT_TRUE(simulation.run_until([&] { return has_a_seat(cluster, wiped.host.address()); }, 20s));
  simulation.run_for(2s);
  cluster.crash(wiped);
  wiped.host.disk().wipe();
  keep_decisions_from(simulation, wiped.host.address());
  cluster.start(wiped);
  expect_restart_after_leaving(simulation, wiped);
}

TEST(Recruiting, PeerThatCannotConsentGetsNoSeatAndHoldsUpNoRepair) {
  Simulation simulation(1, {.peers = 5});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  Peer& newcomer = cluster.join();
  simulation.censor.forbid({.method = dht::method::kPropose, .to = newcomer.host.address()});
  cluster.kill_for_good(cluster.peer(0));
  simulation.run_for(20s);
  EXPECT_FALSE(has_a_seat(cluster, newcomer.host.address()));
  Users& users = simulation.users;
  EXPECT_EQ(simulation.world.run(users.publish(cluster.peer(1), users.new_image())), Answer::complete);
  simulation.censor.allow_all();
  EXPECT_TRUE(simulation.run_until([&] { return has_a_seat(cluster, newcomer.host.address()); }, 90s));
}

}  // namespace
}  // namespace mosaic::simulator
