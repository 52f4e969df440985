// A removed image's postings must leave every disk, although their tombstones are not kept for good.
#include <gtest/gtest.h>

#include "search/records/leftover_sweep.h"
#include "search/records/stored_record.h"
#include "tests/open_bug.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

// The usual day would take too long to simulate.
constexpr Duration kDeletionsKeptFor = 1h;

class Leftovers : public testing::Test {
 protected:
  explicit Leftovers(size_t peers = 4)
      : simulation(1, {.peers = peers,
                       .store = {.log_file_bytes = 4096, .tombstone_lifetime = kDeletionsKeptFor},
                       .index = {.frozen = true}}),
        restored(cluster.peer(peers - 1)) {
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

  // Leaves every holder with the summary and listing of the other publisher, and the earlier body, as a full disk could
  // in earlier versions.
  void tear_another_publish(Image& image) {
    const dht::Key key = image.picture.id.key;
    Peer& first = *cluster.holders_of(key).front();
    image.picture.features.keypoints.resize(image.picture.codes.size());
    image.picture.features.width = image.picture.features.height = 100;
    const auto version_of = [&](char kind) {
      return first.node->store().version_of(key, search::layout::part_name(kind, image.picture.id));
    };
    const auto is_torn = [&] {
      return version_of(search::layout::kSummaryKind) > version_of(search::layout::kBodyKind);
    };
    const auto earlier = version_of(search::layout::kBodyKind);
    const simulated::MemoryDisk::Snapshot before = first.host.disk().snapshot();
    (void)users.publish(cluster.peer(1), image, "");
    ASSERT_TRUE(simulation.run_until([&] { return version_of(search::layout::kBodyKind) > earlier; }, 1s));
    dht::Batch without_body;
    first.node->store().scan(key, {}, key, [&](const dht::Entry& entry) {
      if (!entry.name.starts_with(search::layout::kBodyKind)) {
        without_body.add(entry);
      }
      return true;
    });
    cluster.crash(first);
    first.host.disk().restore(before);
    cluster.start(first);
    ASSERT_TRUE(first.node->store().apply(without_body));
    (void)simulation.world.run(first.node->store().sync());
    // Every disk is then read, and the summary spreads.
    for (Peer* peer : cluster.members()) {
      cluster.crash(*peer);
      cluster.start(*peer);
    }
    simulation.require_settling();
    ASSERT_TRUE(is_torn());
  }

  void restore() {
    cluster.crash(restored);
    restored.host.disk().restore(backup);
    cluster.start(restored);
    simulation.require_settling();
  }

  void expect_none_after_restoring() {
    restore();
    EXPECT_EQ(restored.node->store().totals().postings, live_postings);
    simulation.require_full_recovery();
    EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  }

  Simulation simulation;
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  Peer& restored;
  simulated::MemoryDisk::Snapshot backup;
  size_t live_postings = 0;
};

TEST_F(Leftovers, NoneComeBackWithABackupThatIsOlderThanTombstonesLast) {
  back_up_and_remove_all();
  simulation.run_for(kDeletionsKeptFor + 10min);
  expect_none_after_restoring();
}

// One that a holder alone has stands for one that it got late, and that the others have let expire.
TEST(Tombstones, ThatDeleteNothingAreNotSpreadAgain) {
  Simulation simulation(1, {.peers = 3, .index = {.frozen = true}});
  simulation.require_settling();
  simulation.run_for(2min);
  const dht::Key word{7};
  const storage::Posting removed{{dht::Key{1}, 0}, dht::Version{2}, std::nullopt};
  dht::Batch tombstone;
  removed.add_to(tombstone, word);
  ASSERT_TRUE(simulation.cluster.peer(0).node->store().apply(tombstone));
  for (Peer* peer : simulation.cluster.running()) {
    peer->host.clock().pause();
  }
  simulation.run_for(10h);
  for (Peer* peer : simulation.cluster.running()) {
    peer->host.clock().resume();
  }
  simulation.run_for(3min);
  expect_open_bug("tombstones-never-expire", !simulation.cluster.peer(1).node->store().find_posting(word, removed.id));
}

// No sweep follows in so large a network.
class LeftoversAmongSixPeers : public Leftovers {
 protected:
  LeftoversAmongSixPeers() : Leftovers(6) {}
};

TEST_F(LeftoversAmongSixPeers, NoneComeBackWithAnOldBackupWhoseCalendarHasStoodStill) {
  back_up_and_remove_all();
  simulation.run_for(kDeletionsKeptFor + 10min);
  restored.host.clock().set_calendar_error(-(kDeletionsKeptFor + 10min));
  restore();
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

class LeftoversAmongThreePeers : public Leftovers {
 protected:
  LeftoversAmongThreePeers() : Leftovers(3) {}
};

TEST_F(LeftoversAmongThreePeers, ThoseOfAnOldBackupAreSweptAwayAndLivePostingsStay) {
  back_up_and_remove_all();
  Image& published_again = simulation.images.front();
  ASSERT_EQ(simulation.world.run(users.publish(cluster.peer(0), published_again, "")), Answer::complete);
  live_postings += published_again.picture.codes.size();
  simulation.run_for(kDeletionsKeptFor + 10min);
  restore();
  ASSERT_GT(restored.node->store().totals().postings, live_postings);

  simulation.run_for(search::kLeftoverSweepDelay + 10s);
  for (Peer* peer : cluster.running()) {
    EXPECT_EQ(peer->node->store().totals().postings, live_postings);
  }
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST_F(Leftovers, APublishThatAFullDiskToreSpoilsNeitherTheEarlierOneNorItsRemoval) {
  Image& image = simulation.images.front();
  tear_another_publish(image);
  EXPECT_EQ(simulation.world.run(users.get(cluster.peer(0), image)), Answer::complete);
  for (size_t publisher = 0; publisher < Cluster::kPublishers; ++publisher) {
    ASSERT_EQ(simulation.world.run(users.remove(cluster.peer(publisher), image)), Answer::complete);
  }
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

TEST_F(Leftovers, ATornPublishDoesNotKeepARemovedListingInItsCatalogue) {
  Image& image = simulation.images.front();
  tear_another_publish(image);
  // The remover dies before it reaches the catalogue, and its second try finds no listing to take out of it.
  Peer& first_holder = *cluster.holders_of(image.picture.id.key).front();
  Peer& remover = cluster.peer(&first_holder == &cluster.peer(0) ? 2 : 0);
  const auto live_listings = [&] {
    return std::ranges::count(search::StoredRecord::read(first_holder.node->store(), image.picture.id).listings, true,
                              &search::StoredListing::live);
  };
  (void)users.remove(remover, image);
  ASSERT_TRUE(simulation.run_until([&] { return live_listings() == 1; }, 1s));
  cluster.crash(remover);
  cluster.start(remover);
  simulation.require_settling();
  ASSERT_EQ(simulation.world.run(users.remove(remover, image)), Answer::complete);
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

// Otherwise a removal by name could see the entry where it reads the intents, and not where it reads the catalogue.
TEST_F(Leftovers, OnlyARemovalClosesAnIntent) {
  Image& image = users.new_image();
  Peer& peer = cluster.peer(0);
  const auto open_intents = [&] {
    const search::CatalogueQuery query{.publisher = simulation.checker.publisher_id(0),
                                       .name = own_name_of(image),
                                       .items = search::CatalogueQuery::Items::open_intents};
    return simulation.world.run(peer.node->catalogues().list(query, peer.host.clock().now() + 1s))->items.size();
  };
  ASSERT_EQ(simulation.world.run(users.publish(peer, image, own_name_of(image))), Answer::complete);
  EXPECT_EQ(open_intents(), 1);
  ASSERT_EQ(simulation.world.run(users.remove_by_name(peer, image)), Answer::complete);
  EXPECT_EQ(open_intents(), 0);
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
  simulation.run_for(2 * kDeletionsKeptFor);
  for (Peer* peer : cluster.members()) {
    cluster.start(*peer);
  }
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

}  // namespace
}  // namespace mosaic::simulator
