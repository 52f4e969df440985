#include <gtest/gtest.h>

#include <map>

#include "tests/simulator/cluster.h"

namespace mosaic::simulator {
namespace {

// Through a port that was forwarded by hand, the calls would keep the router of a holder that stands by full.
TEST(Leavers, AreCalledFarLessThanTheDeadInALargeNetwork) {
  simulated::World world(1);
  Cluster cluster(world, {.peers = 100});
  world.run_for(20s);
  Peer& leaver = cluster.peer(98);
  Peer& dead = cluster.peer(99);
  cluster.begin_leaving(leaver);
  ASSERT_TRUE(world.run_until([&] { return leaver.gone; }));
  cluster.kill_for_good(dead);
  world.run_for(1min);
  std::map<Address, size_t> calls;
  world.fabric().set_filter(
      [&calls](Address /*from*/, Address to, std::string_view /*datagram*/) { return ++calls[to] > 0; });
  world.run_for(1min);
  world.fabric().set_filter(nullptr);
  EXPECT_LT(10 * calls[leaver.host.address()], calls[dead.host.address()]);
}

}  // namespace
}  // namespace mosaic::simulator
