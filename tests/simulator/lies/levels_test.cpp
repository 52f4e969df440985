#include "dht/upgrade/gate.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

const dht::Level kLevel = dht::Release().highest;

class FalseLevel : public OneLiar {
 protected:
  size_t count_ended() {
    return std::ranges::count_if(honest(), [](Peer* peer) { return peer->node->dht().gate().why_ended().has_value(); });
  }

  void refuse_all_callers() {
    tamper([](transport::Frame& frame, std::string& /*rest*/) {
      frame.levels = {.open = 99, .lowest = 99, .highest = 99};
      frame.kind = frame.kind == transport::FrameKind::reply ? transport::FrameKind::other_level : frame.kind;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseLevel, kSizes);

TEST_P(FalseLevel, ThatNobodySpeaksEndsNoCaller) {
  refuse_all_callers();
  EXPECT_GT(serve_for(30s), 0.9);
  EXPECT_EQ(count_ended(), 0);
  expect_no_lasting_harm();
}

TEST_P(FalseLevel, EndsNoPeerThatStartsBeforeTheOthersAreBack) {
  const std::vector<Peer*> others = honest();
  refuse_all_callers();
  std::ranges::for_each(others, [this](Peer* peer) { cluster.cut_power(*peer); });
  cluster.start(*others.back());
  simulation.run_for(2min);
  EXPECT_EQ(count_ended(), 0);
}

TEST_P(FalseLevel, OpensNothingWhileHalfOfThePeersAreOld) {
  for (Peer* peer : honest()) {
    if (peer->number % 2 == 0) {
      cluster.terminate({peer});
      peer->release.highest = kLevel + 1;
      cluster.start(*peer);
      simulation.run_for(500ms);
    }
  }
  simulation.require_settling();
  tamper([](transport::Frame& frame, std::string& /*rest*/) { frame.levels.open = frame.levels.highest = kLevel + 1; });
  serve_for(10s);
  cluster.crash(cluster.peer(0));
  cluster.start(cluster.peer(0));
  serve_for(20s);
  EXPECT_EQ(count_ended(), 0);
  EXPECT_EQ(std::ranges::count(honest(), kLevel + 1, [](Peer* peer) { return peer->node->dht().level(); }), 0);
}

}  // namespace
}  // namespace mosaic::simulator
