// One machine runs eight peers, and three others one each.
#include <ranges>

#include "tests/dht/replication/machines.h"

namespace mosaic::dht::testing {
namespace {

class LargeMachine : public ::testing::Test {
 protected:
  LargeMachine() { network.put_many(100); }

  auto its_peers() { return network.peers | std::views::drop(3); }
  void expect_service() {
    network.put_many(100, 2000);
    network.expect_nothing_lost();
  }

  TestNetwork network{machines("BCDAAAAAAAA")};
};

TEST_F(LargeMachine, MayBeLost) {
  std::ranges::for_each(its_peers(), &TestPeer::kill);
  expect_service();
}

TEST_F(LargeMachine, MayDropDatagramsAsLargeAsAProposal) {
  for (TestPeer& peer : its_peers()) {
    peer.host.line().set_quality({.mtu = 700});
  }
  network.put(network.peers[0], Key{}, std::string(2000, '.'), 20s);
  network.put_many(100, 2000);
}

TEST_F(LargeMachine, OutlivesTwoOfTheOthersAtOnceAndThenTheThird) {
  network.peers[1].kill();
  network.peers[2].kill();
  expect_service();
  network.world.run_for(30s);
  network.peers[0].kill();
  network.world.run_for(30s);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
