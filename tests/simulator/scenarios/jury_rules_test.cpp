// What one voter states of the shared time: in promises, in votes and as a juror.
#include "dht/consensus/proposer.h"
#include "dht/juries/summons.h"
#include "dht/reads/read_server.h"
#include "dht/routing_methods.h"
#include "index/services.h"
#include "tests/simulator/scenarios/puppet_stage.h"

namespace mosaic::dht {
namespace {

constexpr size_t kAsWitness = kVoters - 1;

class JuryRules : public PuppetStage {
 protected:
  JuryRules() { EXPECT_TRUE(kRange.contains(key_of_jury(0))); }

  Duration now() { return node->rpc().shared_clock().now(); }

  Testimony summon(Duration to_tell = {}) {
    const auto reply =
        world.run(puppets[0].rpc.call(node->dht().self().contact(), to_tell > 0s ? kTellMethod : kHearMethod,
                                      Summons{.to_tell = to_tell, .items = {{.jury = 0}}}.bytes(), {.timeout = 5s}));
    return Testimony::parse(reply.value().body).value();
  }
  bool is_heard() { return summon().items.at(0).counts; }
  bool is_told(Duration time) { return summon(time).items.at(0).counts; }

  Duration end_promised(const Config& in) {
    wire::Heartbeat beat;
    *beat.add_claims() = range_epoch(in);
    const auto reply = ask<wire::HeartbeatReply>(puppets[0], method::kHeartbeat, beat);
    return Duration(reply.verdicts(0) == wire::GRANTED && reply.dated(0) ? reply.lease_end() : 0);
  }

  void script_end(Puppet& puppet, Duration end, bool is_dated = true) {
    script<wire::Heartbeat>(puppet, method::kHeartbeat, [=](const wire::Heartbeat&) {
      wire::HeartbeatReply reply;
      reply.add_verdicts(wire::GRANTED);
      reply.add_dated(is_dated);
      reply.set_lease_end(end.count());
      return reply;
    });
  }

  Duration end_stated() {
    std::string request;
    pack_question(request, {.service = index::kLookupService, .question = {kKey, {}}, .may_rest_on_lease = true});
    const std::string body =
        world.run(puppets[0].rpc.call(node->dht().self().contact(), kReadMethod, request, {5s})).value().body;
    std::string_view reply = body;
    return take_lease_note(reply).end;
  }

  // Nobody's clock then shows what it has promised.
  void restart_everybody() {
    host.power_cut([this] { node.reset(); });
    for (Puppet& puppet : puppets) {
      std::construct_at(&puppet.rpc.shared_clock(), puppet.host.clock());
    }
    start();
  }

  std::vector<wire::Vote> votes(const Config& in, size_t unrestarted, size_t restarted) {
    std::vector<wire::Vote> given(unrestarted + restarted);
    for (size_t place = 0; place < given.size(); ++place) {
      PeerInfo voter = in.members[place].peer;
      voter.incarnation = place < unrestarted ? voter.incarnation : Incarnation{place + 1};
      *given[place].mutable_voter() = to_wire(voter);
      const auto time = [place](Duration least) { return (least + (static_cast<int64_t>(place) * 1s)).count(); };
      if (place < unrestarted) {
        given[place].set_told(time(100s));
        given[place].set_dropped_until(time(110s));
        given[place].set_promised_until(time(120s));
      } else {
        given[place].set_horizon(time(700s));
      }
    }
    return given;
  }
};

TEST_F(JuryRules, OnlyAVoterThatTheEpochNamesIsAJuror) {
  EXPECT_FALSE(is_heard());
  Config current = config(1, kAsWitness);
  current.members[kAsWitness].votes = false;
  announce(current);
  EXPECT_FALSE(is_heard());
  announce(config(2, kAsWitness));
  EXPECT_TRUE(is_heard());
  EXPECT_TRUE(is_told(1h));
  EXPECT_EQ(summon().latest, 1h);
  restart_after_power_cut();
  EXPECT_FALSE(is_heard());
  EXPECT_FALSE(is_told(1h));
}

TEST_F(JuryRules, AJurorKnowsTheTimeOfItsEpoch) {
  Config current = config(1, kAsWitness);
  current.times.told = 1h;
  announce(current);
  EXPECT_EQ(summon().latest, 1h);
}

TEST_F(JuryRules, AJurorThatHasAcceptedIsToldNothingAndDatesNothing) {
  const Config current = config(1, kAsWitness);
  announce(current);
  world.run_for(1s);
  EXPECT_GT(end_promised(current), now());
  ASSERT_TRUE(propose(proposal(current, 1, config(2, kAsWitness))).granted());
  EXPECT_FALSE(is_told(1s));
  EXPECT_EQ(end_promised(current), 0s);
  EXPECT_TRUE(is_heard());
}

TEST_F(JuryRules, NorIsItHeardIfItsSuccessorsCanBeToldWithoutThePresentMajority) {
  const Config current = config(1, kAsWitness);
  Config next = config(2, kAsWitness);
  next.members[kHolders].peer.incarnation = Incarnation{1};
  announce(current);
  ASSERT_TRUE(propose(proposal(current, 1, next)).granted());
  EXPECT_FALSE(is_heard());
}

TEST_F(JuryRules, AVoteStatesWhatWasToldAndTheEndOfADroppedHolder) {
  const Config current = config(1, kAsWitness);
  announce(current);
  ASSERT_TRUE(is_told(1h));
  const Duration end = end_promised(current);
  ASSERT_GT(end, 1h);
  const wire::Vote vote = propose(proposal(current, 1, successor_without(current, puppets[0].info)));
  EXPECT_EQ(Duration(vote.told()), 1h);
  EXPECT_EQ(Duration(vote.dropped_until()), end);
}

TEST_F(JuryRules, AndTheEndOfOneThatIsKeptApart) {
  const Config current = config(1, kAsWitness);
  announce(current);
  world.run_for(1s);
  const Duration end = end_promised(current);
  ASSERT_GT(end, 0s);
  const wire::Vote vote = propose(proposal(current, 1, successor_without(current, puppets[1].info)));
  EXPECT_EQ(vote.told(), 0);
  EXPECT_EQ(vote.dropped_until(), 0);
  EXPECT_EQ(Duration(vote.promised_until()), end);
}

TEST_F(JuryRules, AfterARestartOfAllAVoteStillStatesWhatWasTold) {
  const Config current = config(1, kAsWitness);
  announce(current);
  ASSERT_TRUE(is_told(1h));
  restart_everybody();
  ASSERT_LT(now(), 1h);
  EXPECT_GE(Duration(propose(proposal(current, 1, config(2, kAsWitness))).horizon()), 1h + kLease);
}

TEST_F(JuryRules, AndWhatWasPromisedJustAfterALeapOfTheTime) {
  const Config current = config(1, kAsWitness);
  announce(current);
  world.run_for(1s);
  puppets[0].rpc.shared_clock().hear(1h);
  const Duration end = end_promised(current);
  ASSERT_GT(end, 0s);
  restart_everybody();
  EXPECT_GE(Duration(propose(proposal(current, 1, successor_without(current, puppets[0].info))).horizon()), end);
}

TEST_F(JuryRules, AHoldersEndIsTheLatestThatAMajorityHasStated) {
  announce(config(1, 1));
  world.run_for(1min);
  script_end(puppets[0], 50s);
  script_end(puppets[1], 40s);
  script_end(puppets[2], 1h, /*is_dated=*/false);
  world.run_for(5s);
  EXPECT_EQ(end_stated(), 0s);
  script_end(puppets[2], 30s);
  world.run_for(5s);
  EXPECT_EQ(end_stated(), 30s);
}

TEST_F(JuryRules, AnEpochsTimeIsTheLatestVotesAndAHorizonCountsOnlyIfAMajorityMayHaveForgotten) {
  const Config current = config(1, 0);
  EXPECT_EQ(times_after(current, votes(current, 4, 2), false).told, 103s);
  EXPECT_EQ(times_after(current, votes(current, 3, 3), false).told, 705s - kLease);
  EXPECT_EQ(times_after(current, votes(current, 3, 3), false).promised_until, 705s);
  EXPECT_EQ(times_after(current, votes(current, 3, 3), true).fence, 705s);
}

TEST_F(JuryRules, ADropsFenceIsWhatAMajorityMayHavePromisedIfTheSilentPromisedAll) {
  const Config current = config(1, 0);
  EXPECT_EQ(times_after(current, votes(current, 4, 0), true).fence, 113s);
  EXPECT_EQ(times_after(current, votes(current, 4, 3), true).fence, 113s);
  std::vector<wire::Vote> six = votes(current, 6, 0);
  std::ranges::for_each(six.begin() + 3, six.end(), &wire::Vote::clear_dropped_until);
  EXPECT_EQ(times_after(current, six, true).fence, 110s);
  six.pop_back();
  EXPECT_EQ(times_after(current, six, true).fence, 111s);
}

TEST_F(JuryRules, ItAlsoCoversEarlierEpochsAndLaterEpochsKeepIt) {
  Config current = config(1, 0);
  EXPECT_EQ(times_after(current, votes(current, 4, 0), false).promised_until, 123s);
  current.times = {.told = 190s, .promised_until = 200s, .fence = 150s};
  EXPECT_EQ(times_after(current, votes(current, 4, 0), true).fence, 200s);
  const Config::Times kept = times_after(current, votes(current, 4, 0), false);
  EXPECT_EQ(kept.told, 190s);
  EXPECT_EQ(kept.promised_until, 200s);
  EXPECT_EQ(kept.fence, 150s);
}

}  // namespace
}  // namespace mosaic::dht
