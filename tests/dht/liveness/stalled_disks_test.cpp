// Peers whose disks stall fall silent, and ranges do without them. None may come to depend on one region by that.
#include "tests/dht/replication/regions.h"

namespace mosaic::dht::testing {
namespace {

TEST(StalledDisks, LeaveEveryRangeAbleToLoseARegion) {
  TestNetwork network(0);
  add_in_regions(network, repeated("abc", 10));
  network.put_many(300);
  // One peer of the second region goes on, and two of the third.
  for (size_t number = 0; number < 26; ++number) {
    network.peers[number].host.disk().set_stalled(network.peers[number].options.region != "a");
  }
  for (int write = 0; write < 100; ++write) {
    const Time next = network.world.now() + 200ms;
    network.put(network.peers[0], Key{network.world.random()()}, "meanwhile", 200ms);
    network.world.run_for(std::max<Duration>(next - network.world.now(), 0s));
  }
  for (TestPeer& peer : network.peers) {
    peer.options.region == "a" ? peer.kill() : peer.host.disk().set_stalled(false);
  }
  network.world.run_for(60s);
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
