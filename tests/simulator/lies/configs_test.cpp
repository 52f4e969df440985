#include "dht/context.h"
#include "tests/open_bug.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

class FalseConfig : public OneLiar {
 protected:
  // The liar is its first holder, and the others are strangers to the range.
  dht::Config usurping(dht::Epoch leap) {
    dht::Config config{.range = before.range, .epoch = before.epoch + leap};
    config.members.push_back({.peer = liar.node->dht().self(), .role = dht::Role::serving, .admitted = config.epoch});
    for (Peer* peer : honest()) {
      const dht::PeerInfo& self = peer->node->dht().self();
      if (config.members.size() < dht::kVoters && std::ranges::count(before.serving, self) == 0 &&
          std::ranges::count(before.witnesses, self) == 0) {
        const bool serves = config.members.size() < dht::kHolders;
        config.members.push_back({self, serves ? dht::Role::serving : dht::Role::witness, serves ? config.epoch : 0});
      }
    }
    config.record_holders();
    return config;
  }

  void announce(const dht::Config& config) {
    dht::wire::Configs configs;
    *configs.add_configs() = to_wire(config);
    tell_all(dht::method::kLearn, configs.SerializeAsString());
  }

  void expect_range_to_stay() {
    serve_for(30s);
    ASSERT_EQ(range_of(key).serving, before.serving);
    expect_no_lasting_harm();
  }

  dht::Key key = foreign_key();
  dht::RangeStatus before = range_of(key);
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseConfig, kSizes);

TEST_P(FalseConfig, ThatIsAnnouncedTakesNoRange) {
  announce(usurping(1));
  expect_range_to_stay();
}

TEST_P(FalseConfig, ThatIsSurveyedTakesNoRange) {
  tell_all(dht::method::kSurvey, to_wire(usurping(1)).SerializeAsString());
  expect_range_to_stay();
}

TEST_P(FalseConfig, ThatAProposalCallsCurrentTakesNoRange) {
  dht::wire::Proposal proposal;
  *proposal.mutable_current() = to_wire(usurping(2 * dht::kEpochLeap));
  tell_all(dht::method::kPropose, proposal.SerializeAsString());
  expect_range_to_stay();
}

class FalseConfigOfAWitness : public FalseConfig {
 protected:
  FalseConfigOfAWitness() {
    const std::vector<dht::RangeStatus> seats = liar.node->dht().status().ranges;
    before = *std::ranges::find(seats, "witness", &dht::RangeStatus::role);
    key = before.range.first;
  }
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseConfigOfAWitness, ::testing::Values(16));

TEST_P(FalseConfigOfAWitness, TakesNoRange) {
  announce(usurping(1));
  expect_range_to_stay();
}

TEST_P(FalseConfigOfAWitness, ThatKeepsTheHoldersMakesItNoFirstHolder) {
  dht::Config config = usurping(1);
  for (size_t place = 1; place < dht::kHolders; ++place) {
    config.members[place].peer = before.serving.at(place);
  }
  announce(config);
  simulation.world.run_for(2s);
  expect_open_bug("what-one-holder-can-still-do", !liar.node->dht().leads(key));
}

}  // namespace
}  // namespace mosaic::simulator
