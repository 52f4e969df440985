// A full peer that its ranges cannot spare must keep up with the other holders, or a restart would end its copies.
#include <gtest/gtest.h>

#include <ranges>

#include "search/forks/rejoin.h"
#include "tests/open_bug.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

TEST(FullPeer, ServesAgainAfterARestartHoweverManyPublishesWereRefused) {
  constexpr uint64_t kLimit = uint64_t{2} << 20;
  constexpr size_t kDescriptors = 100;
  Simulation simulation(1, {.peers = 3, .store = {.log_file_bytes = 16'384}, .index = {.frozen = true}});
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  simulation.require_settling();
  Peer& full = cluster.peer(2);
  full.host.disk().set_capacity(storage::StoreOptions().min_free_bytes + kLimit);

  for (int refused = 0; refused < 100;) {
    std::vector<Future<Answer>> answers;
    while (answers.size() < 8) {
      answers.push_back(users.publish(cluster.peer(0), users.new_image(kDescriptors), "a", 2s));
    }
    for (Future<Answer>& answer : answers) {
      refused += simulation.world.run(std::move(answer)) == Answer::busy ? 1 : 0;
    }
  }
  EXPECT_LT(cluster.peer(0).node->store().bytes_in({}), full.node->store().bytes_in({}) + (kLimit / 32));

  cluster.crash(full);
  cluster.start(full);
  simulation.run_for(30s);
  for (Image& image : std::ranges::take_view(simulation.images, 20)) {
    EXPECT_EQ(cluster.holders_of(image.picture.id.key).size(), 3);
    EXPECT_EQ(simulation.world.run(users.remove(cluster.peer(0), image)), Answer::complete);
  }
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST(FullPeer, AFillThatFitsDoesNotOutrunASlowDisk) {
  constexpr uint64_t kLimit = uint64_t{16} << 20;
  Simulation simulation(
      1, {.peers = 3, .store = {.max_disk_bytes = kLimit, .min_free_bytes = 0}, .index = {.frozen = true}});
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  simulation.require_settling();
  Peer& first = cluster.peer(0);
  while (first.node->store().bytes_in({}) < kLimit * 5 / 8) {
    ASSERT_EQ(simulation.world.run(users.publish(first, users.new_image(300))), Answer::complete);
  }
  simulation.run_for(30s);
  const auto epochs = [&] {
    dht::Epoch most = 0;
    for (const dht::RangeStatus& range : first.node->dht().status().ranges) {
      most = std::max(most, range.epoch);
    }
    return most;
  };
  const dht::Epoch before = epochs();

  Peer& newcomer = cluster.join();
  newcomer.host.disk().set_latency(50ms, 100ms);
  EXPECT_FALSE(simulation.run_until([&] { return newcomer.node->store().room_bytes() == 0; }, 60s));
  simulation.require_settling();
  EXPECT_GT(newcomer.node->store().bytes_in({}), kLimit / 2);
  // One recruits it, and one lets it serve.
  EXPECT_LE(epochs(), before + 3);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST(FullPeer, KeepsToItsLimitBesideTheRecordsThatItHasSetAside) {
  const storage::StoreOptions options{.max_disk_bytes = uint64_t{2} << 20};
  Simulation simulation(1, {.peers = 3, .store = options, .index = {.frozen = true}});
  simulated::World& world = simulation.world;
  Users& users = simulation.users;
  simulation.require_settling();
  Peer& peer = simulation.cluster.peer(0);
  while (peer.node->store().room_bytes() > 0) {
    ASSERT_EQ(world.run(users.publish(peer, users.new_image(100))), Answer::complete);
  }
  simulation.cluster.crash(peer);
  storage::DiskStore store(peer.host.runtime(), options);
  const auto bytes_once_full = [&] {
    for (uint64_t key = 0; store.bytes_until_full() > 0; ++key) {
      dht::Batch batch;
      batch.add({dht::Key{key}, "z", dht::Version{1}, std::string(2000, '.')});
      std::ignore = store.apply(batch);
      world.run_for(1s);
    }
    return peer.host.disk().used_bytes();
  };
  ASSERT_LE(bytes_once_full(), options.max_disk_bytes);
  ASSERT_TRUE(world.run(search::finish_rejoining(&peer.host.runtime(), &store, 0)));
  world.run_for(1min);
  expect_open_bug("set-aside-copies-pass-max-disk", bytes_once_full() <= options.max_disk_bytes);
}

}  // namespace
}  // namespace mosaic::simulator
