#include "dht/entry_wire.h"
#include "dht/placement/config_draft.h"
#include "tests/simulator/scenarios/puppet_stage.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

class CopyRules : public PuppetStage {
 protected:
  wire::Verdict supplies_fill(const Config& in) {
    wire::DifferenceRequest request;
    *request.mutable_at() = range_epoch(in);
    request.set_hashes("");
    return ask<wire::DifferenceReply>(puppets.back(), method::kDifference, request).verdict();
  }

  wire::RecentReply recent_writes(const Config& in, Epoch since) {
    wire::RecentRequest request;
    *request.mutable_at() = range_epoch(in);
    request.set_since(since);
    return ask<wire::RecentReply>(puppets.back(), method::kRecent, request);
  }

  static void script_holder(Puppet& holder, wire::Verdict verdict) {
    script<wire::Forward>(holder, method::kForward, [verdict](const wire::Forward&) {
      wire::ForwardReply reply;
      reply.add_verdicts(verdict);
      return reply;
    });
  }

  static void script_disk(Puppet& listed, wire::Verdict verdict = wire::GRANTED) {
    script<wire::DifferenceRequest>(listed, method::kDifference, [&listed, verdict](const wire::DifferenceRequest&) {
      wire::DifferenceReply reply;
      reply.set_verdict(verdict);
      *reply.mutable_source() = to_wire(listed.info);
      return reply;
    });
  }

  bool saves_as_first_holder() { return world.run(node->dht().write_as_first_holder(value_at_key())); }

  bool reports_filled(const Config& in) {
    world.run_for(30s);
    return ask<wire::SurveyReply>(puppets.back(), method::kSurvey, to_wire(in)).filled();
  }
};

TEST_F(CopyRules, SourceSuppliesOnlyOnceItKnowsTheFillersEpoch) {
  announce(config(1, 1));
  EXPECT_EQ(supplies_fill(config(2, 1)), wire::BEHIND);
  announce(config(2, 1));
  EXPECT_EQ(supplies_fill(config(2, 1)), wire::GRANTED);
}

TEST_F(CopyRules, RecentWritesComeOnlyFromAHolderThatKnowsTheReturnersEpoch) {
  announce(config(2, 1));
  ASSERT_EQ(forward_write(config(2, 1)), wire::GRANTED);
  EXPECT_EQ(recent_writes(config(3, 1), 1).verdict(), wire::BEHIND);
  announce(config(3, 1));
  const wire::RecentReply reply = recent_writes(config(3, 1), 1);
  EXPECT_EQ(reply.verdict(), wire::GRANTED);
  EXPECT_TRUE(reply.complete());
  EXPECT_EQ(reply.entries(), to_wire(value_at_key()));
  restart_after_power_cut();
  EXPECT_EQ(recent_writes(config(3, 1), 1).verdict(), wire::REFUSED);
}

TEST_F(CopyRules, RecentWritesAreCompleteOnlyFromTheSourcesAdmission) {
  Config current = config(5, 1);
  current.members[1].admitted = 3;
  announce(current);
  EXPECT_FALSE(recent_writes(current, 1).complete());
  EXPECT_TRUE(recent_writes(current, 2).complete());
}

TEST_F(CopyRules, AReturnerAsksFromTheLastEpochInWhichItServedAnUndeletedCopy) {
  std::vector<Epoch> asked_since;
  script<wire::RecentRequest>(puppets.front(), method::kRecent, [&](const wire::RecentRequest& request) {
    asked_since.push_back(request.since());
    return wire::RecentReply();
  });
  const auto readmit = [&](Epoch epoch) {
    Config filling = config(epoch, 1, 1, 2);
    filling.members[1].admitted = epoch;
    announce(filling);
    world.run_for(1s);
  };
  announce(config(1, 1));
  readmit(3);
  readmit(5);
  EXPECT_EQ(asked_since, (std::vector<Epoch>{1, 1}));
  announce(config(6, kVoters - 1));
  readmit(7);
  EXPECT_EQ(asked_since.size(), 2);
}

TEST_F(CopyRules, RestartedHolderNeitherSuppliesNorAcknowledges) {
  const Config current = config(1, 1);
  announce(current);
  ASSERT_EQ(forward_write(current), wire::GRANTED);
  restart_after_power_cut();
  EXPECT_NE(supplies_fill(current), wire::GRANTED);
  EXPECT_NE(forward_write(current), wire::GRANTED);
}

TEST_F(CopyRules, HolderAcknowledgesInItsNewestEpochOnly) {
  announce(config(2, 1));
  EXPECT_NE(forward_write(config(1, 1)), wire::GRANTED);
  EXPECT_NE(forward_write(config(3, 1)), wire::GRANTED);
  EXPECT_EQ(forward_write(config(2, 1)), wire::GRANTED);
}

TEST_F(CopyRules, ManyBatchesOfAnOldEpochAreAnsweredWithTheNewOneOnce) {
  announce(config(2, 1));
  wire::Forward trial;
  trial.set_trial(true);
  while (trial.parts_size() < 2000) {
    *trial.add_parts()->mutable_at() = range_epoch(config(1, 1));
  }
  const auto reply = ask<wire::ForwardReply>(puppets.front(), method::kForward, trial);
  EXPECT_EQ(reply.verdicts_size(), trial.parts_size());
  EXPECT_EQ(reply.newer().configs_size(), 1);
}

TEST_F(CopyRules, AcknowledgedWriteSurvivesAPowerCutAtOnce) {
  announce(config(1, 1));
  host.disk().set_latency(1s, 1s);
  const Time asked = world.now();
  ASSERT_EQ(forward_write(config(1, 1)), wire::GRANTED);
  EXPECT_GE(world.now(), asked + 1s);
  restart_after_power_cut();
  EXPECT_TRUE(stores_value());
}

TEST_F(CopyRules, FailedSyncIsNotAcknowledged) {
  announce(config(1, 1));
  host.disk().set_failing(true);
  EXPECT_NE(forward_write(config(1, 1)), wire::GRANTED);
}

TEST_F(CopyRules, WriteNeedsEveryHoldersConsentFillersIncluded) {
  announce(config(1, 0, 3, 1));
  script_holder(puppets[0], wire::GRANTED);
  script_holder(puppets[1], wire::GRANTED);
  script_holder(puppets[2], wire::REFUSED);
  EXPECT_FALSE(saves_as_first_holder());
  script_holder(puppets[2], wire::GRANTED);
  EXPECT_TRUE(saves_as_first_holder());
}

TEST_F(CopyRules, TwoHoldersSaveNothing) {
  announce(config(1, 0, 2));
  script_holder(puppets[0], wire::GRANTED);
  EXPECT_FALSE(saves_as_first_holder());
}

TEST_F(CopyRules, ATrialFillsADatagramThoughNothingWasMissed) {
  std::vector<size_t> sizes;
  script<wire::Forward>(puppets[2], method::kForward, [&](const wire::Forward& trial) {
    sizes.push_back(trial.ByteSizeLong());
    return wire::ForwardReply{};
  });
  const Config whole = config(1, 0);
  ConfigDraft draft(whole);
  draft.suspend(3, false);
  announce(whole);
  announce(draft.finish().value());
  world.run_for(3s);
  ASSERT_FALSE(sizes.empty());
  EXPECT_GE(std::ranges::min(sizes), transport::kFragmentBytes);
}

TEST_F(CopyRules, DroppedHolderKeepsItsDataWhileItIsListed) {
  const Config first = config(1, 1);
  announce(first);
  ASSERT_EQ(forward_write(first), wire::GRANTED);
  Config next = successor_without(first, node->dht().self());
  announce(next);
  EXPECT_TRUE(stores_value());
  ++next.epoch;
  next.record_holders();
  announce(next);
  world.run_for(30s);
  EXPECT_TRUE(stores_value()) << "no holder has shown that it is still there";
  bool has_lease = false;
  script<wire::Config>(puppets.front(), method::kSurvey, [&](const wire::Config&) {
    wire::SurveyReply reply;
    *reply.mutable_peer() = to_wire(puppets.front().info);
    reply.set_serves(has_lease);
    return reply;
  });
  world.run_for(5s);
  EXPECT_TRUE(stores_value()) << "that holder may have the last copy of a range without a quorum";
  has_lease = true;
  world.run_for(5s);
  EXPECT_FALSE(stores_value());
}

TEST_F(CopyRules, FillCountsOnlyForTheAdmissionThatItBeganIn) {
  constexpr size_t kServing = 3;
  const auto script_sources = [this](wire::Verdict verdict) {
    for (size_t source = 0; source < kServing; ++source) {
      script_disk(puppets[source], verdict);
    }
  };
  Config current = config(1, kServing, kServing, 1);
  script_sources(wire::GRANTED);
  announce(current);
  ASSERT_TRUE(reports_filled(current));

  // It never hears of epoch 2, which dropped it.
  current.epoch = current.members[kServing].admitted = 3;
  script_sources(wire::BEHIND);
  announce(current);
  EXPECT_FALSE(reports_filled(current));
  script_sources(wire::GRANTED);
  EXPECT_TRUE(reports_filled(current));
}

TEST_F(CopyRules, WithNoServingHolderAFillReadsThreeDisksOfEachSet) {
  Config current = config(2, 0, 0, 3);
  current.history = {{node->dht().self(), puppets[0].info, puppets[1].info, puppets[2].info},
                     {puppets[0].info, puppets[1].info, puppets[3].info}};
  current.history_since = 1;
  announce(current);
  script_disk(puppets[0]);
  script_disk(puppets[1]);
  EXPECT_FALSE(reports_filled(current));
  script_disk(puppets[3]);
  EXPECT_TRUE(reports_filled(current));
}

}  // namespace
}  // namespace mosaic::dht
