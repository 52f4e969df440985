#include "dht/consensus/edit.h"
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
      script<wire::Proposal>(puppets[i], method::kPropose, [=, this](const wire::Proposal& asked) {
        wire::Vote vote;
        *vote.mutable_voter() = to_wire(voter);
        vote.set_granted(!asked.has_value() || (accept && i >= first_acceptor));
        if (asked.has_value()) {
          proposed = asked.value();
          vote.set_dropped_until(kPromisedEnd.count());
        } else if (accepted_earlier) {
          *vote.mutable_accepted_ballot() = to_wire(Ballot{.round = 1});
          *vote.mutable_accepted()->add_configs() = to_wire(*accepted_earlier);
        }
        return vote;
      });
      script<wire::Heartbeat>(puppets[i], method::kHeartbeat, [](const wire::Heartbeat&) {
        wire::HeartbeatReply reply;
        reply.add_verdicts(wire::GRANTED);
        return reply;
      });
    }
  }

  // The first phase of a suspension.
  static wire::Proposal edit_proposal(const Config& current, uint64_t round, const PeerInfo& late) {
    wire::Proposal made;
    *made.mutable_ballot() = to_wire(Ballot{.round = round});
    *made.mutable_edit()->add_ranges() = range_epoch(current);
    made.mutable_edit()->set_kind(wire::Edit::SUSPEND);
    made.mutable_edit()->set_holder(static_cast<uint64_t>(late.incarnation));
    return made;
  }

  bool proposes() {
    return world.run_until([this] { return proposed.has_value(); }, 20s);
  }

  // Of the epoch that the real peer decides by finishing a proposal.
  Duration fence_after(const Config& current, const Config& accepted) {
    accept = true;
    EXPECT_TRUE(propose(proposal(current, 1, accepted)).granted());
    script_voters(accepted);
    EXPECT_TRUE(world.run_until([&] { return node->dht().status().ranges.at(0).epoch == accepted.epoch; }, 20s));
    return node->dht().status().ranges.at(0).fence;
  }

  static constexpr Duration kPromisedEnd = 1h;
  std::optional<wire::Successors> proposed;
  // Whether the puppets from that one on accept it.
  bool accept = false;
  size_t first_acceptor = 0;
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

TEST_F(VoteRules, TheDropOfAServingHolderThatHasNotAcceptedItIsFenced) {
  const Config current = config(1, kVoters - 1);
  first_acceptor = 1;
  EXPECT_EQ(fence_after(current, successor_without(current, puppets[0].info)), kPromisedEnd);
}

TEST_F(VoteRules, ButNotIfItHas) {
  const Config current = config(1, kVoters - 1);
  EXPECT_EQ(fence_after(current, successor_without(current, puppets[0].info)), 0s);
}

TEST_F(VoteRules, NorThatOfAFillingOne) {
  const Config current = config(1, kVoters - 1, 0, kHolders);
  first_acceptor = 1;
  EXPECT_EQ(fence_after(current, successor_without(current, puppets[0].info)), 0s);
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
  EXPECT_FALSE(node->dht().status().ranges.at(0).answers_reads);
}

TEST_F(VoteRules, HolderResignsAsItAcceptsItsDropButOnlyInItsOwnEpoch) {
  script_voters();
  Config current = config(2, 1);
  // No edit suspends the last holder in a region or an area.
  current.members.front().peer.region = node->dht().self().region;
  current.members.front().peer.area = node->dht().self().area;
  announce(current);
  const auto answers_reads = [&] { return node->dht().status().ranges.at(0).answers_reads; };
  const auto accepts_suspension_in = [&](Epoch epoch) {
    wire::Proposal asked = edit_proposal(config(epoch, 1), 1000, node->dht().self());
    asked.set_is_second_phase(true);
    return propose(asked).is_for_range(0);
  };
  ASSERT_TRUE(world.run_until(answers_reads));
  EXPECT_FALSE(accepts_suspension_in(1));
  EXPECT_FALSE(accepts_suspension_in(3));
  EXPECT_TRUE(answers_reads());
  EXPECT_TRUE(accepts_suspension_in(2));
  EXPECT_FALSE(world.run_until(answers_reads, kLease));
  // The proposer has given up, so the holder ends the epoch itself.
  EXPECT_TRUE(proposes());
}

TEST_F(VoteRules, AnAcceptedEditSurvivesAPowerCutAsAWholeValueAndBarsAnotherEdit) {
  const Config current = config(1, kVoters - 1);
  announce(current);
  wire::Proposal asked = edit_proposal(current, 5, puppets[0].info);
  asked.set_is_second_phase(true);
  ASSERT_TRUE(propose(asked).granted());
  EXPECT_FALSE(propose(edit_proposal(current, 6, puppets[1].info)).granted());
  restart_after_power_cut();
  const wire::Vote vote = propose(proposal(current, 1000));
  ASSERT_EQ(vote.accepted().configs_size(), 1);
  EXPECT_EQ(from_wire(vote.accepted().configs(0)), edited(current, asked.edit()));
}

TEST_F(VoteRules, AnEditOfALowerBallotIsRefused) {
  const Config current = config(1, kVoters - 1);
  announce(current);
  ASSERT_TRUE(propose(edit_proposal(current, 5, puppets[0].info)).granted());
  wire::Proposal lower = edit_proposal(current, 4, puppets[0].info);
  lower.set_is_second_phase(true);
  EXPECT_FALSE(propose(lower).granted());
  EXPECT_FALSE(propose(proposal(current, 4)).granted());
}

}  // namespace
}  // namespace mosaic::dht
