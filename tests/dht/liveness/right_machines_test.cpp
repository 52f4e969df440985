// Votes and copies reach the machines that a range needs, however far along the ring those are.
#include "tests/dht/liveness/service.h"
#include "tests/dht/replication/machines.h"

namespace mosaic::dht::testing {
namespace {

TEST(RightMachines, NightFallsOnFourServersAndSixtyLaptops) {
  TestNetwork network(0);
  const Peers laptops = found_with_laptops(network, machines("ABCD"), 60);
  std::ranges::for_each(laptops, &TestPeer::kill);
  network.world.run_for(70s);
  EXPECT_TRUE(reads_everything(network, network.peers[0]));

  std::ranges::for_each(laptops, &TestPeer::start);
  expect_full_service(network);
}

TEST(RightMachines, TheLargeMachineIsLostBesideFourServersAndFiftyLaptops) {
  constexpr size_t kOnLargeMachine = 40;
  TestNetwork network(0);
  found_with_laptops(network, machines("BCDE" + std::string(kOnLargeMachine, 'A')), 50);
  const auto lost = network.peers | std::views::drop(4) | std::views::take(kOnLargeMachine);
  std::ranges::for_each(lost, &TestPeer::kill);
  network.world.run_for(70s);
  EXPECT_TRUE(reads_everything(network, network.peers[0]));

  std::ranges::for_each(lost, &TestPeer::start);
  expect_full_service(network);
}

TEST(RightMachines, AMachineWithRoomJoinsALargeOneAndManyFullPeers) {
  constexpr size_t kLonePeers = 24;
  TestNetwork network(machines("abcdefghijklmnopqrstuvwx" + std::string(70, 'A')));
  network.put_many(100);
  const auto set_full = [&](bool is_full) {
    for (TestPeer& peer : network.peers | std::views::take(kLonePeers)) {
      peer.running->store.full = is_full;
    }
  };
  set_full(true);
  ASSERT_FALSE(saves_everywhere(network, network.peers.back()));
  TestPeer& added = network.add_on("B");
  network.world.run_for(2min);
  EXPECT_TRUE(saves_everywhere(network, added));

  set_full(false);
  expect_full_service(network);
}

TEST(RightMachines, TheLastHolderIsALaptopWithoutAVote) {
  TestNetwork network(0);
  const Peers laptops = found_with_laptops(network, {}, 4);
  Peers servers;
  for (const std::string& machine : machines("ABCD")) {
    servers.push_back(&network.add_on(machine));
    servers.back()->running->store.nearly_full = true;
  }
  network.world.run_for(2min);
  ASSERT_TRUE(saves_everywhere(network, *servers[0]));
  std::ranges::for_each(laptops | std::views::take(3), &TestPeer::kill);
  for (TestPeer* server : servers) {
    server->running->store.nearly_full = false;
  }
  network.world.run_for(3min);
  EXPECT_TRUE(saves_everywhere(network, *servers[0]));

  std::ranges::for_each(laptops | std::views::take(3), &TestPeer::start);
  expect_full_service(network);
}

TEST(RightMachines, ThreeLonePeersFailBesideAServerAndALaptop) {
  TestNetwork network(machines("BCDAAAA"));
  restart_as_part_time(network.add_on("laptop"));
  network.put_many(200);
  network.world.run_for(75s);
  const auto lone_peers = network.peers | std::views::take(3);
  std::ranges::for_each(lone_peers, &TestPeer::kill);
  network.world.run_for(2min);
  EXPECT_TRUE(reads_everything(network, network.peers[3]));

  std::ranges::for_each(lone_peers, &TestPeer::start);
  expect_full_service(network);
}

}  // namespace
}  // namespace mosaic::dht::testing
