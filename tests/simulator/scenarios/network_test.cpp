// Whole networks through fixed sequences of faults. The checkers of the random runs judge them.
#include <gtest/gtest.h>

#include <set>

#include "dht/context.h"
#include "search/records/layout.h"
#include "search/records/stored_record.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

void publish_images(Simulation& simulation, size_t count) {
  while (count-- > 0) {
    Users& users = simulation.users;
    ASSERT_EQ(simulation.world.run(users.publish(simulation.any_running_peer(), users.new_image())), Answer::complete);
  }
}

void cut_power_everywhere(Cluster& cluster) {
  for (Peer* peer : cluster.members()) {
    cluster.cut_power(*peer);
    cluster.start(*peer);
  }
}

void expect_recovery(Simulation& simulation) {
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

void expect_three_copies_at_every_peer(Simulation& simulation, const Image& image) {
  for (Peer* peer : simulation.cluster.running()) {
    const auto audit = simulation.world.run(peer->node->audit(image.picture.id, peer->host.clock().now() + 2s));
    ASSERT_TRUE(audit);
    EXPECT_EQ(audit->min_copies, 3);
  }
}

TEST(Network, ReplacementsThatRaceForOneNameKeepNoOtherPublishOut) {
  Simulation simulation(1, {.peers = 4});
  simulation.require_settling();
  Users& users = simulation.users;
  Image& scan = users.new_scans();
  Peer& peer = simulation.cluster.peer(publisher_of_scans(scan));
  for (Peer* each : simulation.cluster.members()) {
    each->host.disk().set_latency(100ms, 200ms);
  }
  for (size_t round = 0; round < 10; ++round, simulation.run_for(2s)) {
    for (size_t rival = 0; rival < 6; ++rival) {
      (void)users.replace(peer, *scan.scans[rival % scan.scans.size()]);
    }
    EXPECT_EQ(simulation.world.run(users.publish(peer, users.new_image(), "a", 5s)), Answer::complete) << round;
  }
  expect_recovery(simulation);
}

TEST(Network, FounderOnAnEmptyDiskFoundsNoSecondNetworkWithNewcomers) {
  Simulation simulation(1, {.peers = 4});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  publish_images(simulation, 5);
  Peer& founder = cluster.peer(0);
  cluster.crash(founder);
  founder.host.disk().wipe();
  const std::vector<Address> cut_off = {founder.host.address(), cluster.join().host.address(),
                                        cluster.join().host.address()};
  for (const size_t number : {1, 2, 3}) {
    simulation.world.fabric().partition(cut_off, {cluster.peer(number).host.address()});
  }
  cluster.start(founder);
  simulation.run_for(60s);
  EXPECT_EQ(simulation.world.run(simulation.users.search(founder, simulation.images.front())), Answer::busy);
  simulation.world.fabric().heal();
  expect_recovery(simulation);
}

// After a restart of all, three peers decide only together.
TEST(Network, AnEmptiedFolderAnswersForItsSeatWhicheverOfItsFirstBytesIsDamaged) {
  const std::string log = "store-00000001.log";
  for (size_t offset = 0;; offset += 16) {
    SCOPED_TRACE(offset);
    Simulation simulation(1, {.peers = 3});
    Cluster& cluster = simulation.cluster;
    simulation.require_settling();
    publish_images(simulation, 1);
    std::ranges::for_each(cluster.peers(), [&](Peer& peer) { cluster.cut_power(peer); });
    Peer& emptied = cluster.peer(2);
    simulated::MemoryDisk& disk = emptied.host.disk();
    disk.wipe();
    cluster.start(emptied);
    simulation.run_for(1s);
    cluster.cut_power(emptied);
    if (offset > disk.map(log)->bytes().find_last_not_of('\0')) {
      break;
    }
    disk.damage(log, offset);
    std::ranges::for_each(cluster.peers(), [&](Peer& peer) { cluster.start(peer); });
    expect_recovery(simulation);
  }
}

TEST(Network, FounderMayLosePowerAtAnyMomentOnceAnotherPeerKnowsOfTheNetwork) {
  for (Duration delay = 0us; delay < 3ms; delay += 500us) {
    Simulation simulation(1, {.peers = 5});
    Cluster& cluster = simulation.cluster;
    const auto hidden = cluster.peer(4).host.address();
    simulation.censor.forbid({.method = dht::method::kLearn, .to = hidden});
    ASSERT_TRUE(simulation.run_until([&] { return !cluster.peer(1).node->dht().status().ranges.empty(); }, 10s));
    simulation.run_for(delay);
    cluster.cut_power(cluster.peer(0));
    simulation.censor.allow_all();
    cluster.start(cluster.peer(0));
    expect_recovery(simulation);
  }
}

TEST(Network, DeadPeersLoseTheirSeatsSoThatTheRestCanRestart) {
  Simulation simulation(1, {.peers = 5});
  simulation.require_settling();
  publish_images(simulation, 20);
  simulation.cluster.kill_for_good(simulation.cluster.peer(0));
  simulation.cluster.kill_for_good(simulation.cluster.peer(1));
  simulation.run_for(2min);
  cut_power_everywhere(simulation.cluster);
  expect_recovery(simulation);
}

TEST(Network, NewcomerThatMissedItsFirstInvitationSoonCountsAsAVoter) {
  Simulation simulation(1, {.peers = 4});
  Cluster& cluster = simulation.cluster;
  // Long enough for every range to have given up finding more voters.
  simulation.run_for(3min);
  simulation.censor.forbid({.method = dht::method::kOffer, .to = cluster.join().host.address()});
  simulation.run_for(10s);
  simulation.censor.allow_all();
  simulation.run_for(10s);
  cluster.kill_for_good(cluster.peer(0));
  cluster.kill_for_good(cluster.peer(1));
  expect_recovery(simulation);
}

TEST(Network, SevenPeersRecoverFromAPowerCutThatOneDoesNotSurvive) {
  Simulation simulation(1, {.peers = 7});
  simulation.require_settling();
  publish_images(simulation, 20);
  simulation.cluster.kill_for_good(simulation.cluster.peer(3));
  cut_power_everywhere(simulation.cluster);
  expect_recovery(simulation);
}

TEST(Network, SixPeersStayBusyAfterAPowerCutUntilTheLastReturns) {
  Simulation simulation(1, {.peers = 6});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  publish_images(simulation, 20);
  cut_power_everywhere(cluster);
  cluster.crash(cluster.peer(5));
  simulation.run_for(60s);
  EXPECT_EQ(simulation.world.run(simulation.users.search(cluster.peer(0), simulation.images.front())), Answer::busy);
  cluster.start(cluster.peer(5));
  expect_recovery(simulation);
}

TEST(Network, RepairNeverPutsTwoCopiesOnOneMachine) {
  Simulation simulation(1, {.peers = 12, .machines = 4});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  cluster.kill_for_good(cluster.peer(0));
  for (int poll = 0; poll < 200; ++poll) {
    simulation.run_for(50ms);
    for (Peer* peer : cluster.running()) {
      for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
        std::set<uint32_t> machines;
        for (const dht::PeerInfo& holder : range.serving) {
          machines.insert(holder.machine);
        }
        // A range that is moving has a fifth holder for a moment.
        ASSERT_EQ(machines.size(), std::min<size_t>(range.serving.size(), 4));
      }
    }
  }
  expect_recovery(simulation);
}

TEST(Network, HandoverResumesFromWhatWasSavedAndNotFromWhatWasSent) {
  Simulation simulation(1, {.peers = 8, .index = {.frozen = true}});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  publish_images(simulation, 100);
  Peer& copier = *cluster.holders_of(index::kFirstWord).front();
  simulation.censor.forbid({.method = dht::method::kBackgroundWrite, .from = copier.host.address()});
  const Time deadline = copier.host.clock().now() + 5s;
  ASSERT_TRUE(simulation.world.run(
      copier.node->index().propose({index::Plan::stripe(index::kFirstWord, 8, index::Cause::length, 0)}, deadline)));
  simulation.run_for(5s);
  ASSERT_EQ(copier.node->index().status().stripes, 0);
  cluster.kill_for_good(copier);
  expect_recovery(simulation);
  EXPECT_EQ(cluster.running().front()->node->index().status().stripes, 1);
}

TEST(Network, ListingThatOnlyAFirstHolderStoredLeavesNoCatalogueEntryOrPosting) {
  Simulation simulation(1, {.peers = 8});
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  simulation.require_settling();
  Peer& first_holder = *cluster.holders_of(index::kFirstWord).back();
  simulation.censor.forbid({.method = dht::method::kForward, .from = first_holder.host.address()});
  Peer& publisher = *cluster.holders_of(index::kFirstWord).front();
  std::vector<Image*> stranded;
  while (stranded.size() < 4) {
    if (Image& image = users.new_image(); cluster.holders_of(image.picture.id.key).front() == &first_holder) {
      stranded.push_back(&image);
      ASSERT_EQ(simulation.world.run(users.publish(publisher, image, "a", 100ms)), Answer::busy);
      ASSERT_TRUE(search::StoredRecord::read(first_holder.node->store(), image.picture.id).has_live_listing());
    }
  }
  // Long enough for it to take the publishes for abandoned, and to finish them.
  simulation.run_for(60s);
  cluster.kill_for_good(first_holder);
  for (Image* image : stranded) {
    ASSERT_EQ(simulation.world.run(users.remove(publisher, *image)), Answer::complete);
  }
  expect_recovery(simulation);
}

TEST(Network, PublishThatOnlyAReturningHolderStoredIsFinished) {
  Simulation simulation(1, {.peers = 3});
  Cluster& cluster = simulation.cluster;
  Users& users = simulation.users;
  simulation.require_settling();
  Image& image = users.new_image();
  Peer& cut_off = *cluster.holders_of(image.picture.id.key).front();
  simulation.world.fabric().isolate(cut_off.host.address());
  // With a name it would stop at its intent, and store no listing.
  ASSERT_EQ(simulation.world.run(users.publish(cut_off, image, "")), Answer::busy);
  simulation.run_for(60s);
  simulation.world.fabric().heal();
  simulation.run_for(90s);
  expect_three_copies_at_every_peer(simulation, image);
}

TEST(Network, NamedPublishThatOnlyAReturningHolderStoredIsFinished) {
  Simulation simulation(1, {.peers = 3});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  const auto slot = search::layout::Slot::of(cluster.peer(0).node->publisher().id(), "a");
  const dht::Key catalogue = search::layout::catalogue_key(slot.publisher, search::layout::catalogue_shard(slot.name));
  Image* image = &simulation.users.new_image();
  while (cluster.holders_of(image->picture.id.key).front() == cluster.holders_of(catalogue).front()) {
    image = &simulation.users.new_image();
  }
  // The intent goes through another first holder, and is saved. The listing gets no further than this one.
  Peer& cut_off = *cluster.holders_of(image->picture.id.key).front();
  simulation.censor.forbid({.method = dht::method::kForward, .from = cut_off.host.address()});
  ASSERT_EQ(simulation.world.run(simulation.users.publish(cluster.peer(0), *image, "a", 100ms)), Answer::busy);
  for (Peer* peer : cluster.running()) {
    ASSERT_EQ(search::StoredRecord::read(peer->node->store(), image->picture.id).has_live_listing(), peer == &cut_off);
  }
  simulation.world.fabric().isolate(cut_off.host.address());
  simulation.censor.allow_all();
  simulation.run_for(60s);
  simulation.world.fabric().heal();
  simulation.run_for(90s);
  expect_three_copies_at_every_peer(simulation, *image);
  expect_recovery(simulation);
}

// The checks must be able to fail. These go beyond what the network tolerates.
TEST(Checks, NoticeWhenEveryDiskGoesBackInTime) {
  for (const bool removal : {false, true}) {
    Simulation simulation(1, {.peers = 3});
    Cluster& cluster = simulation.cluster;
    simulation.require_settling();
    publish_images(simulation, 1);
    Image& image = simulation.users.new_image();
    if (removal) {
      ASSERT_EQ(simulation.world.run(simulation.users.publish(cluster.peer(0), image)), Answer::complete);
    }
    std::vector<simulated::MemoryDisk::Snapshot> backups;
    for (Peer* peer : cluster.members()) {
      backups.push_back(peer->host.disk().snapshot());
    }
    Users& users = simulation.users;
    ASSERT_EQ(
        simulation.world.run(removal ? users.remove(cluster.peer(0), image) : users.publish(cluster.peer(0), image)),
        Answer::complete);
    for (Peer* peer : cluster.members()) {
      cluster.crash(*peer);
      peer->host.disk().restore(backups[peer->number]);
      cluster.start(*peer);
    }
    simulation.require_full_recovery();
    EXPECT_TRUE(simulation.checker.violation().value_or("").starts_with(removal ? "promise 3" : "promise 2"));
  }
}

}  // namespace
}  // namespace mosaic::simulator
