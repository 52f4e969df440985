#include "dht/consensus/metronome.h"
#include "dht/reads/read_server.h"
#include "dht/routing_methods.h"
#include "index/services.h"
#include "tests/simulator/scenarios/puppet_stage.h"

namespace mosaic::dht {
namespace {

constexpr size_t kAsWitness = kVoters - 1;

class LeaseRules : public PuppetStage {
 protected:
  wire::HeartbeatReply heartbeat(Puppet& holder, const Config& in) {
    wire::Heartbeat beat;
    *beat.add_claims() = range_epoch(in);
    return ask<wire::HeartbeatReply>(holder, method::kHeartbeat, beat);
  }

  bool promises(Puppet& holder, const Config& in) { return heartbeat(holder, in).verdicts(0) == wire::GRANTED; }

  // The first `count` puppets promise for as long as `promising` is set.
  void script_promises(size_t count, Duration delay = {}) {
    for (size_t i = 0; i < count; ++i) {
      const auto answer = [this](const wire::Heartbeat&) {
        last_promised = promising ? world.now() : last_promised;
        wire::HeartbeatReply reply;
        reply.add_verdicts(promising ? wire::GRANTED : wire::REFUSED);
        if (stated_end) {
          reply.add_dated(true);
          reply.set_lease_end(stated_end->count());
        }
        return reply;
      };
      script<wire::Heartbeat>(puppets[i], method::kHeartbeat, answer, delay);
    }
  }

  bool answers_reads() { return node->dht().status().ranges.at(0).answers_reads; }

  bool promising = true;
  Time last_promised;
  std::optional<Duration> stated_end;
};

TEST_F(LeaseRules, LeaseNeedsAMajority) {
  announce(config(1, 1));
  script_promises(2);
  EXPECT_FALSE(world.run_until([&] { return answers_reads(); }, 10s));
  script_promises(3);
  EXPECT_TRUE(world.run_until([&] { return answers_reads(); }, 10s));
}

TEST_F(LeaseRules, LeaseEndsBeforeThePromiseDespiteSlowRepliesAndDrift) {
  constexpr double kDrift = 0.02;
  host.clock().set_drift(-kDrift);
  announce(config(1, 1));
  script_promises(3, 500ms);
  world.run_for(5s);
  ASSERT_TRUE(answers_reads());
  promising = false;
  // A recovery whose clock is fast takes the promise for ended from this moment.
  world.run_for(last_promised + std::chrono::ceil<Duration>(kLease / (1 + kDrift)) - world.now());
  EXPECT_FALSE(answers_reads());
}

TEST_F(LeaseRules, ListenersLeaseCountsFromItsReplyAndOnlyForItsOwnRun) {
  const Config current = config(1, 1);
  announce(current);
  world.run_for(10s);
  const Time replied = world.now();
  wire::Heartbeat beat;
  *beat.add_claims() = range_epoch(current);
  beat.add_promises(true);
  beat.set_stamp(heartbeat(puppets[0], current).stamp());
  world.run_for(kHeartbeatInterval);
  for (const Incarnation listener : {puppets[3].info.incarnation, node->dht().self().incarnation}) {
    EXPECT_FALSE(answers_reads());
    beat.set_listener(static_cast<uint64_t>(listener));
    for (size_t i = 0; i < 3; ++i) {
      ask<wire::HeartbeatReply>(puppets[i], method::kHeartbeat, beat);
    }
  }
  EXPECT_TRUE(answers_reads());
  world.run_for(replied + kLease - world.now());
  EXPECT_FALSE(answers_reads());
}

TEST_F(LeaseRules, AListenersEndCountsFromItsLastReplyAndItsDropStatesIt) {
  while (node->dht().self().incarnation > puppets[0].info.incarnation) {
    restart_after_power_cut();
  }
  const Config current = config(1, 1);
  announce(current);
  std::optional<Duration> replied;
  Duration promised{};
  world.run_for(10s);
  puppets[0].rpc.serve(method::kHeartbeat, [&](const transport::Request& request) {
    wire::Heartbeat beat;
    ASSERT_TRUE(beat.ParseFromString(request.body));
    if (!replied) {
      replied = node->rpc().shared_clock().now();
      wire::HeartbeatReply reply;
      reply.add_verdicts(wire::GRANTED);
      reply.set_stamp(7);
      reply.set_margin_ms(400);
      request.reply(reply.SerializeAsString());
    }
    promised = std::max(promised, Duration(beat.promises(0) && beat.stamp() == 7 ? beat.lease_end() : 0));
  });
  world.run_for(kLease - 100ms);
  EXPECT_GE(promised, replied.value() + 2400ms);
  EXPECT_LE(promised, replied.value() + 2500ms);
  EXPECT_EQ(propose(proposal(current, 1, successor_without(current, puppets[0].info))).dropped_until(),
            promised.count());
}

TEST_F(LeaseRules, VoterPromisesNothingOnceItHasAccepted) {
  const Config current = config(1, kAsWitness);
  announce(current);
  ASSERT_TRUE(promises(puppets[0], current));
  ASSERT_TRUE(propose(proposal(current, 1, successor_without(current, puppets[0].info))).granted());
  world.run_for(10s);
  EXPECT_FALSE(promises(puppets[0], current));
}

TEST_F(LeaseRules, AnEndLiesAsFarAheadAsTheHolderAsksButAtMostALease) {
  const Config current = config(1, kAsWitness);
  announce(current);
  world.run_for(1s);
  for (const auto& [margin, ahead] : {std::pair(500ms, 1500ms), std::pair(60'000ms, 3000ms)}) {
    wire::Heartbeat beat;
    *beat.add_claims() = range_epoch(current);
    beat.set_margin_ms(margin / 1ms);
    const Duration end(ask<wire::HeartbeatReply>(puppets[0], method::kHeartbeat, beat).lease_end());
    EXPECT_NEAR((end - node->rpc().shared_clock().now()) / 1.0ms, ahead / 1.0ms, 20);
  }
}

TEST_F(LeaseRules, TheDropOfTwoLiveHoldersIsAcceptedAtOnceWithTheLaterEnd) {
  const Config current = config(1, kAsWitness);
  Config next = successor_without(successor_without(current, puppets[0].info), puppets[1].info);
  next.epoch = current.epoch + 1;
  announce(current);
  world.run_for(10s);
  ASSERT_TRUE(promises(puppets[1], current));
  world.run_for(500ms);
  const int64_t end = heartbeat(puppets[0], current).lease_end();
  const Time asked = world.now();
  const wire::Vote vote = propose(proposal(current, 1, next));
  EXPECT_LT(world.now(), asked + 100ms);
  EXPECT_TRUE(vote.granted());
  EXPECT_EQ(vote.dropped_until(), end);
  EXPECT_FALSE(promises(puppets[0], current) || promises(puppets[1], current));
}

// It gets no heartbeats, so nothing would ever make up for one that it missed.
TEST_F(LeaseRules, AHolderWithoutAVoteIsNoDeadVoter) {
  Config current = config(1, 0, kVoters);
  script_promises(puppets.size() - 1);
  announce(current);
  world.run_for(10s);
  ASSERT_EQ(node->dht().status().repairs_in_progress, 1);
  ++current.epoch;
  current.members.back().votes = false;
  announce(current);
  for (int second = 0; second < 90; ++second) {
    ASSERT_TRUE(promises(puppets.back(), current));
    world.run_for(1s);
  }
  EXPECT_EQ(node->dht().status().repairs_in_progress, 0);
}

TEST_F(LeaseRules, RestartedVoterPromisesNothing) {
  const Config current = config(1, kAsWitness);
  announce(current);
  ASSERT_TRUE(promises(puppets[0], current));
  restart_after_power_cut();
  EXPECT_FALSE(promises(puppets[0], current));
}

TEST_F(LeaseRules, FormerVoterAnswersAnOldEpochWithTheNewerEvenAfterARestart) {
  const Config old = config(1, kAsWitness);
  announce(old);
  announce(successor_without(old, node->dht().self()));
  restart_after_power_cut();
  const wire::HeartbeatReply reply = heartbeat(puppets[0], old);
  ASSERT_EQ(reply.newer().configs_size(), 1);
  EXPECT_EQ(reply.newer().configs(0).epoch(), 2);
  EXPECT_FALSE(propose(proposal(old, 1)).granted());
}

class ConfirmationRules : public LeaseRules {
 protected:
  bool vouches_for(const Config& in) {
    wire::Confirmation question;
    *question.add_claims() = range_epoch(in);
    return ask<wire::ConfirmationReply>(puppets[0], method::kConfirm, question).verdicts(0) == wire::GRANTED;
  }

  void script_vouching(Puppet& puppet, Duration delay = {}) {
    script<wire::Confirmation>(
        puppet, method::kConfirm,
        [this](const wire::Confirmation&) {
          wire::ConfirmationReply reply;
          reply.add_verdicts(vouching ? wire::GRANTED : wire::REFUSED);
          return reply;
        },
        delay);
  }

  // Whether the real peer answers a question to the service, whatever it says.
  bool answers(ServiceId service) {
    std::string request;
    pack_question(request, {service, {kKey, {}}});
    const auto reply = world.run(puppets[0].rpc.call(node->dht().self().contact(), kReadMethod, request, {5s}));
    return ReplyReader(reply.value().body).next().verdict == Verdict::answered;
  }

  bool vouching = true;
};

TEST_F(ConfirmationRules, EachLookupAndReadOfARecordOrCatalogueNeedsAMajorityBesidesTheLease) {
  constexpr ServiceId kRecords{16};
  constexpr ServiceId kCatalogues{17};
  // Past its end, a holder confirms whatever the service.
  stated_end = 1h;
  announce(config(1, 1));
  script_promises(3);
  world.run_for(5s);
  ASSERT_TRUE(answers_reads());
  script_vouching(puppets[0]);
  script_vouching(puppets[1]);
  EXPECT_FALSE(answers(kRecords));
  EXPECT_FALSE(answers(kCatalogues));
  EXPECT_FALSE(answers(index::kLookupService));
  // A witness stands in for a silent holder.
  script_vouching(puppets.back());
  EXPECT_TRUE(answers(kRecords));
  EXPECT_TRUE(answers(kCatalogues));
  EXPECT_TRUE(answers(index::kLookupService));
  vouching = false;
  EXPECT_FALSE(answers(kRecords));
}

TEST_F(ConfirmationRules, AVotersAnswerServesEarlierQuestionsButNoLaterOne) {
  announce(config(1, 1));
  script_promises(3);
  world.run_for(5s);
  for (Puppet& puppet : puppets) {
    script_vouching(puppet, 200ms);
  }
  std::string request;
  pack_question(request, {index::kLookupService, {kKey, {}}});
  for (const bool at_first : {false, true}) {
    size_t answered = 0;
    const auto ask_holder = [&] {
      return puppets[0].rpc.start(
          node->dht().self().contact(), kReadMethod, request, {.timeout = 5s, .resend = false}, [&](const auto& reply) {
            answered += ReplyReader(reply.value().body).next().verdict == Verdict::answered ? 1 : 0;
          });
    };
    vouching = at_first;
    const auto earlier = ask_holder();
    world.run_for(70ms);
    vouching = !at_first;
    const auto later = ask_holder();
    // Too short for the earlier round to ask again.
    world.run_for(2ms);
    vouching = false;
    world.run_for(3s);
    EXPECT_EQ(answered, at_first ? 1 : 2);
  }
}

TEST_F(ConfirmationRules, VoterVouchesOnlyForItsOwnEpochAndUntilItAccepts) {
  const Config current = config(2, kAsWitness);
  announce(current);
  EXPECT_TRUE(vouches_for(current));
  EXPECT_FALSE(vouches_for(config(1, kAsWitness)));
  EXPECT_FALSE(vouches_for(config(3, kAsWitness)));
  ASSERT_TRUE(propose(proposal(current, 1, successor_without(current, puppets[0].info))).granted());
  EXPECT_FALSE(vouches_for(current));
}

TEST_F(ConfirmationRules, VoterStandsByAHolderThatItsAcceptedSuccessorKeeps) {
  const Config current = config(1, kAsWitness);
  announce(current);
  ASSERT_TRUE(propose(proposal(current, 1, successor_without(current, puppets[1].info))).granted());
  EXPECT_TRUE(vouches_for(current));
  EXPECT_TRUE(promises(puppets[0], current));
  EXPECT_FALSE(promises(puppets[1], current));
}

TEST_F(ConfirmationRules, VoterStandsByNobodyIfItsAcceptedSuccessorCanEndWithoutThePresentMajority) {
  const Config current = config(1, kAsWitness);
  Config next = config(2, kAsWitness);
  next.members[kHolders].peer.incarnation = Incarnation{1};
  announce(current);
  ASSERT_TRUE(propose(proposal(current, 1, next)).granted());
  EXPECT_FALSE(vouches_for(current));
  EXPECT_FALSE(promises(puppets[0], current));
}

TEST_F(ConfirmationRules, RestartedVoterVouchesForNothing) {
  const Config current = config(1, kAsWitness);
  announce(current);
  restart_after_power_cut();
  EXPECT_FALSE(vouches_for(current));
}

}  // namespace
}  // namespace mosaic::dht
