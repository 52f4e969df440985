// Where every peer is late, a suspension would only add work.
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

// Over a minute of ten wide writes a second.
uint64_t epochs_with_syncs_of(const std::function<Duration(simulated::World&)>& sync_time) {
  TestNetwork network(24);
  for (TestPeer& peer : network.peers) {
    peer.running->store.sync_time = [&] { return sync_time(network.world); };
  }
  const auto write = [](TestPeer* peer, Batch batch) -> Task<> {
    co_await peer->dht().write(std::move(batch), {.deadline = peer->host.clock().now() + 10s});
  };
  for (size_t count = 0; count < 600; ++count) {
    TestPeer& writer = network.peers[count % network.peers.size()];
    writer.running->tasks.spawn(write(&writer, network.spread_over_ring(4)));
    network.world.run_for(100ms);
  }
  uint64_t epochs = 0;
  for (const TestPeer& peer : network.peers) {
    epochs += peer.dht().status().epochs_decided;
  }
  return epochs;
}

TEST(AllAreLate, NobodyIsSuspendedWhenASharedDiskStalls) {
  const auto five_seconds_in_twenty = [](simulated::World& world) {
    const Duration usual = world.random().between(1ms, 200ms);
    const Duration into_cycle = (world.now() + usual).time_since_epoch() % 20s;
    return usual + std::max<Duration>(5s - into_cycle, 0s);
  };
  EXPECT_EQ(epochs_with_syncs_of(five_seconds_in_twenty), 0);
}

TEST(AllAreLate, NobodyIsSuspendedWhenAllSyncsTakeSeconds) {
  EXPECT_EQ(epochs_with_syncs_of([](simulated::World& world) { return world.random().between(300ms, 6s); }), 0);
}

}  // namespace
}  // namespace mosaic::dht::testing
