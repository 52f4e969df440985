#include "dht/timing.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{uint64_t{1} << 63};

// Of the range's seven voters, only one holder is left.
class LastCopy : public ::testing::TestWithParam<size_t> {
 protected:
  LastCopy() {
    EXPECT_TRUE(network.put(last, kKey, "saved"));
    network.world.run_for(2s);
    const std::vector<RangeStatus> ranges = last.dht().status().ranges;
    const RangeStatus& range = *std::ranges::find(ranges, last.dht().holding(kKey)->range, &RangeStatus::range);
    for (TestPeer* peer : network.live()) {
      const PeerInfo self = peer->dht().self();
      if (peer != &last && std::ranges::count(range.serving, self) + std::ranges::count(range.witnesses, self) > 0) {
        lost.push_back(peer);
        network.world.fabric().isolate(peer->host.address());
      }
    }
  }

  size_t other_copies() {
    return std::ranges::count_if(network.live(), [this](TestPeer* peer) {
      return peer != &last && std::ranges::count(lost, peer) == 0 && peer->stores(kKey) &&
             !peer->dht().is_current(kKey);
    });
  }

  void expect_recovery_without_any_holder() {
    network.world.run_for(45s);
    ASSERT_EQ(other_copies(), 2);
    std::ranges::for_each(lost, &TestPeer::kill);
    last.kill();
    network.world.run_for(30s);
    TestPeer& asker = *network.live().front();
    EXPECT_EQ(network.get(asker, kKey), std::nullopt);
    ASSERT_EQ(network.world.run(asker.dht().force_recovery()).failure, std::nullopt);
    network.settle(120s);
    EXPECT_EQ(network.get(asker, kKey), "saved");
  }

  TestNetwork network{GetParam()};
  TestPeer& last = *network.holders(kKey).back();
  std::vector<TestPeer*> lost;
};
INSTANTIATE_TEST_SUITE_P(Peers, LastCopy, ::testing::Values(24, 120));

TEST_P(LastCopy, IsCopiedOutForARecovery) { expect_recovery_without_any_holder(); }

TEST_P(LastCopy, IsAlsoAfterARestart) {
  last.kill();
  last.start();
  expect_recovery_without_any_holder();
}

TEST_P(LastCopy, IsAlsoBesideAHolderThatHasReturnedWithAnEmptyFolder) {
  TestPeer& emptied = *network.holders(kKey).front();
  emptied.kill();
  emptied.disk = {};
  emptied.options.contacts = {last.host.address()};
  network.world.fabric().heal();
  std::ranges::for_each(lost, [](TestPeer* peer) {
    if (peer->running) {
      peer->kill();
    }
  });
  emptied.start();
  network.world.run_for(45s);
  EXPECT_GE(std::ranges::count_if(network.live(), [](TestPeer* peer) { return peer->stores(kKey); }), 3);
}

class LastCopyAmongFew : public LastCopy {};
INSTANTIATE_TEST_SUITE_P(Peers, LastCopyAmongFew, ::testing::Values(24));

TEST_P(LastCopyAmongFew, IsNotCopiedOutBehindTheBackOfARecovery) {
  network.world.run_for(kReplaceAfter);
  ASSERT_EQ(other_copies(), 0);
  const Recovery recovery = network.world.run(last.dht().force_recovery());
  ASSERT_FALSE(recovery.rebuilt.empty());
  const auto has_set_a_copy_aside = [this] {
    return std::ranges::any_of(network.peers,
                               [](TestPeer& peer) { return !peer.dht().overruled_copies().all().empty(); });
  };
  EXPECT_FALSE(network.world.run_until(has_set_a_copy_aside, 10s));
}

TEST_P(LastCopy, HasItsCopiesDeletedOnceTheRangeServesAgain) {
  network.world.run_for(45s);
  ASSERT_EQ(other_copies(), 2);
  network.world.fabric().heal();
  network.world.run_for(20s);
  EXPECT_EQ(other_copies(), 0);
}

}  // namespace
}  // namespace mosaic::dht::testing
