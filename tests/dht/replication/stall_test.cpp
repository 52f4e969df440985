// Holders of a team that stop for some seconds.
#include "dht/context.h"
#include "dht/directory/route_table.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

class Stalls : public ::testing::TestWithParam<std::vector<size_t>> {
 protected:
  Stalls() {
    network.world.run_for(30s);
    network.put_many(20);
  }

  Duration time_to_write() {
    const Time began = network.world.now();
    EXPECT_TRUE(network.put(writer, Key{static_cast<uint64_t>(kKey) + network.saved.size()}, "value"));
    return network.world.now() - began;
  }

  uint64_t datagrams_of_epochs() {
    uint64_t sum = 0;
    for (const TestPeer* peer : network.live()) {
      auto sent = peer->running->rpc.counters().datagrams_by_method;
      for (const transport::Method kind : {method::kPropose, method::kLearn, method::kLearnEdit, method::kSurvey}) {
        sum += sent[kind.id];
      }
    }
    return sum;
  }

  TestNetwork network{kLeastPeersForTeams + kHolders};
  const std::vector<TestPeer*> holders = network.holders(kKey);
  TestPeer& writer = network.stranger_to(kKey);
};
INSTANTIATE_TEST_SUITE_P(OfPlaces, Stalls,
                         ::testing::Values(std::vector<size_t>{3}, std::vector<size_t>{0}, std::vector<size_t>{1, 2},
                                           std::vector<size_t>{0, 1}));

TEST_P(Stalls, HoldUpOneWriteAndLeaveTheTeamAsItWas) {
  const uint64_t datagrams_before = datagrams_of_epochs();
  const uint64_t routes_before = writer.dht().directory().routes().rows().changes();
  for (const size_t place : GetParam()) {
    holders[place]->host.clock().pause();
  }
  EXPECT_LT(time_to_write(), GetParam().size() == 1 ? 2s : 4s);
  EXPECT_LT(time_to_write(), 100ms);
  network.world.run_for(1s);
  for (const size_t place : GetParam()) {
    holders[place]->host.clock().resume();
  }
  for (int second = 0; second < 8; ++second) {
    network.world.run_for(1s);
    EXPECT_LT(time_to_write(), 100ms);
  }
  EXPECT_TRUE(holders.front()->dht().leads(kKey));
  EXPECT_EQ(holders.front()->dht().holder_count(kKey), kHolders);
  for (const TestPeer* holder : holders) {
    EXPECT_TRUE(holder->dht().is_current(kKey));
    EXPECT_TRUE(holder->stores(Key{static_cast<uint64_t>(kKey) + 20}));
  }
  // For ten ranges or so. A vote for each of them took over 1,500.
  EXPECT_LE(datagrams_of_epochs() - datagrams_before, GetParam().size() == 1 ? 250 : 750);
  EXPECT_EQ(writer.dht().directory().routes().rows().changes(), routes_before);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
