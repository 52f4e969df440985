#include "dht/directory/directory.h"
#include "tests/simulator/scenarios/puppet_stage.h"

namespace mosaic::dht {
namespace {

class VoteRules : public PuppetStage {
 protected:
  // The puppets answer surveys and first phases, and the value that the real peer then proposes is kept.
  void script_voters(const std::optional<Config>& accepted_earlier = {}, size_t not_hearing_last_holder = 0) {
    for (size_t i = 0; i < puppets.size(); ++i) {
      const PeerInfo voter = puppets[i].info;
      script<wire::Config>(puppets[i], method::kSurvey, [=, this](const wire::Config&) {
        wire::SurveyReply reply;
        *reply.mutable_peer() = to_wire(voter);
        if (i < not_hearing_last_holder) {
          reply.add_unheard(static_cast<uint64_t>(puppets[2].info.incarnation));
        }
        return reply;
      });
      script<wire::Proposal>(
          puppets[i], method::kPropose,
          [=, this](const wire::Proposal& asked) {
            wire::Vote vote;
            *vote.mutable_voter() = to_wire(voter);
            vote.set_granted(!asked.has_value());
            if (asked.has_value()) {
              proposed = asked.value();
              asked_to_wait = asked.wait_ms() * 1ms;
              resigned.assign(asked.resigned().begin(), asked.resigned().end());
            } else if (accepted_earlier) {
              *vote.mutable_accepted_ballot() = to_wire(Ballot{.round = 1});
              *vote.mutable_accepted()->add_configs() = to_wire(*accepted_earlier);
            }
            return vote;
          },
          vote_time);
      script<wire::Heartbeat>(puppets[i], method::kHeartbeat, [](const wire::Heartbeat&) {
        wire::HeartbeatReply reply;
        reply.add_verdicts(wire::GRANTED);
        return reply;
      });
    }
  }

  bool proposes() {
    return world.run_until([this] { return proposed.has_value(); }, 20s);
  }

  std::optional<wire::Successors> proposed;
  std::vector<uint64_t> resigned;
  Duration asked_to_wait{};
  Duration vote_time{};
};

TEST_F(VoteRules, AFormerMemberAsksTheHoldersOfALaterRouteBeforeItCounts) {
  const Config old = config(1, kVoters - 1);
  announce(old);
  restart_after_power_cut();
  const auto hesitates = [&] { return ask<wire::SurveyReply>(puppets[0], method::kSurvey, to_wire(old)).hesitates(); };
  ASSERT_FALSE(hesitates());

  bool was_asked = false;
  script<wire::Config>(puppets[1], method::kSurvey, [&](const wire::Config&) {
    was_asked = true;
    return wire::SurveyReply{};
  });
  node->dht().directory().learn({.range = kRange, .epoch = 9, .holders = {puppets[1].info}});
  EXPECT_TRUE(hesitates());
  world.run_for(1s);
  EXPECT_TRUE(was_asked);
  // A route can outlive its epoch.
  EXPECT_FALSE(hesitates());
}

TEST_F(VoteRules, ARunThatHasClosedItsStoreGivesNoVote) {
  const Config current = config(1, kVoters - 1);
  announce(current);
  ASSERT_TRUE(propose(proposal(current, 10)).granted());
  world.run(node->dht().stop());
  const wire::Vote vote = propose(proposal(current, 20));
  EXPECT_FALSE(vote.granted() || vote.unsaved());
}

TEST_F(VoteRules, VoteSurvivesAPowerCutRightAfterItIsSent) {
  const Config current = config(1, kVoters - 1);
  announce(current);
  host.disk().set_latency(50ms, 50ms);
  for (uint64_t round = 10; round < 100; round += 10) {
    ASSERT_TRUE(propose(proposal(current, round)).granted());
    restart_after_power_cut();
    ASSERT_FALSE(propose(proposal(current, round - 1)).granted());
  }
}

TEST_F(VoteRules, ProposerCarriesOnWhatAVoterHasAccepted) {
  const Config current = config(1, 0);
  const Config accepted = successor_without(current, puppets.back().info);
  announce(current);
  script_voters(accepted);
  // The restart gives it a proposal of its own: to be readmitted.
  restart_after_power_cut();
  ASSERT_TRUE(proposes());
  EXPECT_EQ(from_wire(proposed->configs(0)), accepted);
}

TEST_F(VoteRules, VoterThatHasAcceptedFinishesAnAbandonedProposal) {
  const Config current = config(1, kVoters - 1);
  const Config accepted = successor_without(current, puppets.back().info);
  ASSERT_TRUE(propose(proposal(current, 1, accepted)).granted());
  script_voters(accepted);
  ASSERT_TRUE(proposes());
  EXPECT_EQ(from_wire(proposed->configs(0)), accepted);
}

TEST_F(VoteRules, ProposerThatEndsNoLeaseAsksForNoWaitHoweverSlowlyItRuns) {
  const Config current = config(1, kVoters - 1);
  const Config accepted = successor_without(current, puppets.back().info);
  ASSERT_TRUE(propose(proposal(current, 1, accepted)).granted());
  script_voters(accepted);
  host.clock().set_cost_of_reading(1ms);
  ASSERT_TRUE(proposes());
  EXPECT_EQ(asked_to_wait, 0ms);
}

TEST_F(VoteRules, HolderIsDroppedOnlyWhenAMajorityHasStoppedHearingIt) {
  announce(config(1, 0));
  world.fabric().isolate(puppets[2].host.address());
  // The real peer is one of those that do not hear it, and the holder itself cannot say so.
  script_voters({}, 3);
  EXPECT_FALSE(proposes());
  script_voters({}, 4);
  ASSERT_TRUE(proposes());
  EXPECT_EQ(from_wire(proposed->configs(0)).count(Role::serving), kHolders - 1);
}

TEST_F(VoteRules, HolderGivesUpItsLeaseBeforeItAsksToBeDroppedAtOnce) {
  Config current = config(1, 0, kHolders + 1);
  current.members[0].retiring = true;
  script_voters();
  // It must have a lease to give up.
  for (Puppet& puppet : puppets) {
    script<wire::Config>(puppet, method::kSurvey, [](const wire::Config&) { return wire::SurveyReply(); });
  }
  announce(current);
  ASSERT_TRUE(world.run_until([&] { return node->dht().status().ranges.at(0).answers_reads; }));
  script_voters();
  ASSERT_TRUE(proposes());
  ASSERT_EQ(resigned, std::vector{static_cast<uint64_t>(node->dht().self().incarnation)});
  EXPECT_FALSE(node->dht().status().ranges.at(0).answers_reads);
}

TEST_F(VoteRules, HolderResignsWhenAskedButOnlyInItsOwnEpoch) {
  script_voters();
  announce(config(2, 0));
  const auto answers_reads = [&] { return node->dht().status().ranges.at(0).answers_reads; };
  const auto resigns_in = [&](Epoch epoch) {
    wire::Resignation asked;
    *asked.add_ranges() = range_epoch(config(epoch, 0));
    return ask<wire::Resignation>(puppets.front(), method::kResign, asked).ranges_size() > 0;
  };
  ASSERT_TRUE(world.run_until(answers_reads));
  EXPECT_FALSE(resigns_in(1));
  EXPECT_FALSE(resigns_in(3));
  EXPECT_TRUE(answers_reads());
  EXPECT_TRUE(resigns_in(2));
  EXPECT_FALSE(world.run_until(answers_reads, kLease));
  // The asker has given up, so the holder ends the epoch itself.
  EXPECT_TRUE(proposes());
}

TEST_F(VoteRules, ProposerReportsAResignationOnlyOnceItHasHeardOfIt) {
  const Config current = config(1, kVoters - 1);
  vote_time = 1500ms;
  script_voters(successor_without(current, puppets[0].info));
  script<wire::Resignation>(puppets[0], method::kResign, std::identity(), 1s);
  announce(current);
  // The restart gives it something to propose, and counts as a promise to every holder.
  restart_after_power_cut();
  ASSERT_TRUE(proposes());
  world.run_for(900ms);
  EXPECT_TRUE(resigned.empty());
  world.run_for(200ms);
  EXPECT_EQ(resigned, std::vector{static_cast<uint64_t>(puppets[0].info.incarnation)});
}

}  // namespace
}  // namespace mosaic::dht
