// A removed image's postings must leave every disk, although their tombstones are not kept for good.
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

class Leftovers : public testing::Test {
 protected:
  Leftovers() {
    simulation.require_settling();
    publish(30);
    simulation.run_for(5s);
  }

  void publish(size_t count) {
    while (count-- > 0) {
      ASSERT_EQ(simulation.world.run(users.publish(cluster.peer(0), users.new_image())), Answer::complete);
      live_postings += simulation.images.back().picture.codes.size();
    }
  }

  // The later publishes push the tombstones out of the log and into the files that merges rewrite.
  void back_up_and_remove_all() {
    backup = restored.host.disk().snapshot();
    for (Image& image : simulation.images) {
      ASSERT_EQ(simulation.world.run(users.remove(cluster.peer(0), image)), Answer::complete);
    }
    simulation.run_for(10s);
    live_postings = 0;
    publish(5);
  }

  void expect_none_after_restoring() {
    cluster.crash(restored);
    restored.host.disk().restore(backup);
    cluster.start(restored);
    simulation.require_settling();
    EXPECT_EQ(restored.node->store().totals().postings, live_postings);
    simulation.require_full_recovery();
    EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  }

  Simulation simulation{1, {.peers = 4, .store = {.log_file_bytes = 4096}, .index = {.frozen = true}}};
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  Peer& restored = cluster.peer(3);
  simulated::MemoryDisk::Snapshot backup;
  size_t live_postings = 0;
};

TEST_F(Leftovers, NoneComeBackWithABackupThatIsOlderThanTombstonesLast) {
  back_up_and_remove_all();
  simulation.run_for(dht::kDeletionsKeptFor + 10min);
  expect_none_after_restoring();
}

TEST_F(Leftovers, ACalendarThatJumpsAheadExpiresNoTombstone) {
  back_up_and_remove_all();
  for (Peer* peer : cluster.running()) {
    peer->host.clock().set_calendar_error(peer == &restored ? 0h : 24h);
    cluster.crash(*peer);
    cluster.start(*peer);
  }
  simulation.run_for(60s);
  expect_none_after_restoring();
}

TEST_F(Leftovers, OldCopiesAreKeptWhenThereAreNoOthers) {
  for (Peer* peer : cluster.running()) {
    cluster.cut_power(*peer);
  }
  simulation.run_for(2 * dht::kDeletionsKeptFor);
  for (Peer* peer : cluster.members()) {
    cluster.start(*peer);
  }
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::simulator
