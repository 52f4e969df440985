// A split is one decision, however little of it reaches the voters.
#include "dht/common_wire.h"
#include "dht/context.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

template <typename Answer, typename Question>
Answer ask(TestNetwork& network, TestPeer& from, const PeerInfo& to, transport::Method method,
           const Question& question) {
  return network.world.run(from.running->rpc.ask<Answer>(to.contact(), method, question, 5s)).value();
}

Config config_at(TestNetwork& network, TestPeer& holder) {
  wire::Heartbeat outdated;
  *outdated.add_claims()->mutable_range() = to_wire(Range::around(kKey, Range::kMaxDepth));
  return from_wire(
      ask<wire::HeartbeatReply>(network, holder, holder.dht().self(), method::kHeartbeat, outdated).newer().configs(0));
}

TEST(Split, EachHalfNamesTheOtherInItsFirstEpochOnly) {
  TestNetwork network(7);
  const Config whole = config_at(network, *network.holders(kKey).front());
  for (const bool take_turns : {false, true}) {
    auto [lower, upper] = whole.halves(take_turns);
    EXPECT_EQ(upper.range, whole.range.upper_half());
    EXPECT_EQ(*upper.first_holder(), whole.members[take_turns ? 1 : 0]);
    EXPECT_EQ(from_wire(to_wire(upper)).sibling(), lower);
    EXPECT_EQ(from_wire(to_wire(lower)).sibling(), upper);
    ++lower.epoch;
    EXPECT_EQ(lower.sibling(), std::nullopt);
  }
}

TEST(Split, BothHalvesServeIfTheProposerDiesHavingToldOneVoterOfOne) {
  for (const size_t told : {0, 1}) {
    TestNetwork network(7);
    TestPeer& proposer = *network.holders(kKey).front();
    const Config whole = config_at(network, proposer);
    const std::array<Config, 2> halves = whole.halves(true);
    for (const Config& half : halves) {
      ASSERT_TRUE(network.put(proposer, half.range.first, "before"));
    }
    wire::Proposal proposal;
    *proposal.mutable_current() = to_wire(whole);
    proposal.mutable_ballot()->set_round(1000);
    for (const Config& half : halves) {
      *proposal.mutable_value()->add_configs() = to_wire(half);
    }
    for (const Member& voter : whole.members) {
      ASSERT_TRUE(ask<wire::Vote>(network, proposer, voter.peer, method::kPropose, proposal).granted());
    }
    ask<wire::SurveyReply>(network, proposer, whole.members[1].peer, method::kSurvey, to_wire(halves.at(told)));
    proposer.kill();

    network.world.run_for(30s);
    network.expect_nothing_lost();
    for (const Config& half : halves) {
      EXPECT_TRUE(network.put(*network.live().front(), half.range.first, "after"));
    }
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
