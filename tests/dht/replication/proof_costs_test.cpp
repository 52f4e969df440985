// Proofs take one far round trip, whatever happens to a datagram or a juror.
#include "tests/dht/replication/searched_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr double kSearchesPerSecond = 25;

TEST(ProofCosts, ALostDatagramCostsNoSecondFarRoundTrip) {
  SearchedNetwork network({.peers = 48});
  network.search_for(10s, kSearchesPerSecond);
  network.set_loss(0.001);
  const SearchedNetwork::Spell lossy = network.search_for(40s, kSearchesPerSecond);
  EXPECT_LT(lossy.percentile(99), 160ms);
  EXPECT_LE(lossy.fell_back, 1);
}

TEST(ProofCosts, NoSearchIsConfirmedWithoutLabels) {
  SearchedNetwork network({.peers = 48, .has_labels = false});
  const SearchedNetwork::Spell calm = network.search_for(20s, kSearchesPerSecond);
  EXPECT_EQ(calm.failed, 0);
  EXPECT_EQ(calm.fell_back, 0);
}

TEST(ProofCosts, HardlyASearchFallsBackWhenAJurorDiesSlowsOrMoves) {
  const std::vector<std::function<void(SearchedNetwork&)>> faults = {
      [](SearchedNetwork& network) { network.juror(0).kill(); },
      [](SearchedNetwork& network) { network.juror(kPanels).host.line().set_quality({.delay = 125ms}); },
      [](SearchedNetwork& network) { network.move_away_from(network.juror(kPanels)); }};
  for (const auto& strike : faults) {
    SearchedNetwork network({.peers = 96});
    const SearchedNetwork::Spell calm = network.search_for(6s, kSearchesPerSecond);
    strike(network);
    const SearchedNetwork::Spell struck = network.search_for(30s, kSearchesPerSecond);
    EXPECT_EQ(struck.failed, 0);
    EXPECT_LE(struck.fell_back, struck.waits.size() / 100);
    EXPECT_LT(struck.datagrams, 1.2 * calm.datagrams);
  }
}

TEST(ProofCosts, AnIdleNetworkPaysNothing) {
  TestNetwork network(48);
  const auto idle_datagrams = [&] {
    network.world.run_for(30s);
    const uint64_t before = network.world.fabric().datagrams_sent();
    network.world.run_for(30s);
    return static_cast<double>(network.world.fabric().datagrams_sent() - before) / (48 * 30);
  };
  const double without = idle_datagrams();
  for (const TestPeer& peer : network.peers) {
    peer.dht().reads().hearings().warm_up();
  }
  EXPECT_NEAR(idle_datagrams() - without, 0, 0.1);
}

}  // namespace
}  // namespace mosaic::dht::testing
