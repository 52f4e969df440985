#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

class FalseRetirement : public OneLiar {
 protected:
  // Each live word of which the liar is no holder, or is one, merges into a word that has none of its postings.
  void retire_words(bool held_by_liar) {
    for (const index::Word word : liar.node->index().vocabulary().live_words()) {
      if (liar.answers_for(word) == held_by_liar) {
        plans.push_back(index::Plan::merge(word, index::Word{random()}, index::Cause::shrunk));
      }
    }
    ASSERT_FALSE(plans.empty());
    for (const index::Plan& plan : plans) {
      spread(liar, dht::TopicId::vocabulary, plan.bytes());
    }
  }

  size_t count_misled() {
    return std::ranges::count_if(honest(), [this](Peer* peer) {
      return std::ranges::any_of(plans,
                                 [peer](const auto& plan) { return peer->node->index().vocabulary().knows(plan); });
    });
  }

  std::vector<index::Plan> plans;
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseRetirement, kSizes);

TEST_P(FalseRetirement, OfOthersWordsMisleadsNeitherPeersNorNewcomers) {
  retire_words(/*held_by_liar=*/false);
  EXPECT_EQ(serve_for(20s), 1);
  cluster.join();
  simulation.run_for(3min);
  ASSERT_EQ(count_misled(), 0);
  EXPECT_EQ(named(), std::set{liar.host.address()});
  expect_no_lasting_harm();
}

class TrueRetirement : public ::testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, TrueRetirement, ::testing::Range(1, 9));

// A power cut takes the vocabularies, so that only the holders' stores have it.
TEST_P(TrueRetirement, IsSecondedByHoldersThatHaveJustRestarted) {
  Simulation simulation(GetParam(), {.peers = 3});
  simulation.require_settling();
  while (simulation.cluster.peer(0).node->index().vocabulary().retirements().empty()) {
    simulation.world.run(simulation.users.publish(simulation.any_running_peer(), simulation.users.new_image()));
  }
  simulation.require_settling();
  for (Peer* peer : simulation.cluster.members()) {
    simulation.cluster.cut_power(*peer);
    peer->host.runtime().disk.remove("vocabulary");
    simulation.cluster.start(*peer);
  }
  simulation.run_for(3s);
  for (Peer* peer : simulation.cluster.members()) {
    EXPECT_FALSE(peer->node->index().vocabulary().retirements().empty());
  }
}

}  // namespace
}  // namespace mosaic::simulator
