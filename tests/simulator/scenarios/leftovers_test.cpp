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
  void remove_all_while_down(Peer& absent) {
    cluster.crash(absent);
    simulation.run_for(10s);
    for (Image& image : simulation.images) {
      ASSERT_EQ(simulation.world.run(users.remove(cluster.peer(0), image)), Answer::complete);
    }
    simulation.run_for(10s);
    live_postings = 0;
    publish(5);
  }

  void expect_none_after_return(Peer& absent) {
    cluster.start(absent);
    simulation.require_settling();
    EXPECT_EQ(absent.node->store().totals().postings, live_postings);
    simulation.require_full_recovery();
    EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  }

  Simulation simulation{1, {.peers = 4, .store = {.log_file_bytes = 4096}, .index = {.frozen = true}}};
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  size_t live_postings = 0;
};

TEST_F(Leftovers, NoneComeBackWithAHolderThatWasAwayForLongerThanTombstonesLast) {
  remove_all_while_down(cluster.peer(3));
  simulation.run_for(dht::kDeletionsKeptFor + 10min);
  expect_none_after_return(cluster.peer(3));
}

TEST_F(Leftovers, ACalendarThatJumpsAheadExpiresNoTombstone) {
  remove_all_while_down(cluster.peer(3));
  for (Peer* peer : cluster.running()) {
    peer->host.clock().set_calendar_error(24h);
    cluster.crash(*peer);
    cluster.start(*peer);
  }
  simulation.run_for(60s);
  expect_none_after_return(cluster.peer(3));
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
