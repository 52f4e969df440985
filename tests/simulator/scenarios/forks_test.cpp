// What peers have acknowledged stands, though a recovery did without them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "dht/consensus/lineage.h"
#include "dht/consensus/overruled_copies.h"
#include "dht/directory/directory.h"
#include "dht/routing_methods.h"
#include "search/archive/export.h"
#include "search/forks/rejoin.h"
#include "search/forks/traces.h"
#include "tests/open_bug.h"
#include "tests/simulator/fork.h"

namespace mosaic::simulator {
namespace {

using Peers = std::vector<Peer*>;

ClusterOptions with_one_word(size_t peers) { return {.peers = peers, .index = {.frozen = true}}; }

void insist(Simulation& simulation, const std::function<Future<Answer>()>& write) {
  const Time limit = simulation.world.now() + 2min;
  while (simulation.world.run(write()) != Answer::complete) {
    ASSERT_LT(simulation.world.now(), limit);
    simulation.world.run_for(500ms);
  }
}

void publish_some(Simulation& simulation, Peer& peer, size_t count) {
  for (; count > 0; --count) {
    Image& image = simulation.users.new_image();
    insist(simulation, [&] { return simulation.users.publish(peer, image); });
  }
}

void expect_every_write_to_stand(Simulation& simulation) {
  simulation.require_full_recovery();
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  for (Peer* peer : simulation.cluster.running()) {
    for (const std::string& name : peer->host.disk().list()) {
      EXPECT_FALSE(name.starts_with("set-aside")) << name;
    }
  }
}

// All but one member of the only word's range are down, and that one rebuilds it, and is cut off before anybody hears.
// The others return and work on, until it comes back too.
class LateRecovery : public ::testing::Test {
 protected:
  void SetUp() override {
    simulation.require_settling();
    publish_some(simulation, cluster.peer(0), 60);
    holders = cluster.holders_of(index::kFirstWord);
    recoverer = holders.back();
    const auto epoch_at = [](Peer* peer) {
      return peer->node->dht().holding(index::kFirstWord).value_or(dht::Holding{}).epoch;
    };
    Peers missing = cluster.members();
    std::erase_if(missing, [&](Peer* peer) { return peer == recoverer || epoch_at(peer) == 0; });
    simulation.checker.set_forked(true);
    std::ranges::for_each(missing, [this](Peer* peer) { cluster.crash(*peer); });
    simulation.run_for(15s);
    recoverer->requests.spawn([](dht::Dht* dht) -> Task<> { co_await dht->force_recovery(); }(&recoverer->node->dht()));
    ASSERT_TRUE(simulation.run_until([&] { return epoch_at(recoverer) >= dht::kEpochLeap; }, 30s));
    simulation.world.fabric().isolate(recoverer->host.address());
    simulation.run_for(20s);
    cluster.crash(*recoverer);
    simulation.world.fabric().heal();

    std::ranges::for_each(missing, [this](Peer* peer) { cluster.start(*peer); });
    publish_some(simulation, *missing.front(), 60);
    for (size_t old = 0; old < 30; ++old) {
      insist(simulation, [&] { return simulation.users.remove(publisher_of_old_images(), simulation.images[old]); });
    }
    simulation.run_for(40s);
    holders = cluster.holders_of(index::kFirstWord);
    ASSERT_LT(epoch_at(holders.front()), dht::kEpochLeap);
  }

  Peer& publisher_of_old_images() { return cluster.peer(recoverer->number == 0 ? 2 : 0); }
  static bool is_overruled(Peer* peer) { return peer->node->dht().overruled_copies().overlap(word_range()); }
  static dht::Range word_range() { return dht::Range::around(index::kFirstWord, dht::Range::kMaxDepth); }

  void TearDown() override {
    simulation.run_for(10s);
    simulation.require_settling();
    simulation.checker.set_forked(false);
    expect_every_write_to_stand(simulation);
    EXPECT_GE(cluster.holders_of(index::kFirstWord).front()->node->dht().leads(index::kFirstWord), dht::kEpochLeap);
  }

  Simulation simulation{1, with_one_word(30)};
  Cluster& cluster = simulation.cluster;
  Peers holders;
  Peer* recoverer = nullptr;
};

TEST_F(LateRecovery, UndoesNoWrite) { cluster.start(*recoverer); }

TEST_F(LateRecovery, LeavesACopyInPlaceUntilThereIsRoomToSetItAside) {
  cluster.start(*recoverer);
  for (Peer* holder : holders) {
    holder->host.disk().set_capacity(0);
  }
  simulation.run_for(1min);
  for (Peer* holder : holders) {
    EXPECT_TRUE(is_overruled(holder));
    EXPECT_GT(holder->node->store().list_length(index::kFirstWord), 0);
    EXPECT_FALSE(holder->answers_for(index::kFirstWord));
    // That makes searches partial, whichever words they ask.
    EXPECT_TRUE(recoverer->node->dht().directory().peers().owing_records().contains(holder->node->dht().self().id));
    holder->host.disk().set_capacity(simulated::MemoryDisk::kDefaultCapacity);
  }
}

// Both recoveries reach the same era, and either may have drawn the higher epoch.
class TwoRecoveries : public LateRecovery, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Draws, TwoRecoveries, ::testing::Range(0, 4));

TEST_P(TwoRecoveries, UndoNoWrite) {
  Fork fork(simulation, holders);
  fork.keep_writing();
  simulation.run_for(15s + (GetParam() * 1s));
  ASSERT_EQ(fork.recover().failure, std::nullopt);
  simulation.run_for(30s);
  fork.heal();
  simulation.run_for(30s);
  cluster.start(*recoverer);
  simulation.run_for(10s);
}

class InterruptedHandIn : public LateRecovery, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Microseconds, InterruptedHandIn, ::testing::Values(0, 1000, 2500, 4000, 8000, 500'000));

// Every holder is hit at the same step, so that none can make up for another.
TEST_P(InterruptedHandIn, LosesNothingToAPowerCut) {
  cluster.start(*recoverer);
  std::map<size_t, Time> due;
  const auto is_due = [&](Peer* holder) {
    if (is_overruled(holder)) {
      due.try_emplace(holder->number, simulation.world.now() + (GetParam() * 1us));
    }
    return due.contains(holder->number) && simulation.world.now() >= due[holder->number];
  };
  while (!holders.empty()) {
    ASSERT_TRUE(simulation.run_until([&] { return std::ranges::count_if(holders, is_due) > 0; }, 2min));
    Peer* victim = *std::ranges::find_if(holders, is_due);
    std::erase(holders, victim);
    cluster.cut_power(*victim);
    cluster.start(*victim);
  }
}

// The holders drop their witnesses, and so no member of their range is left to tell them.
TEST(Forks, HoldersThatWorkOnByThemselvesHearOfTheRecovery) {
  Simulation simulation(1, with_one_word(24));
  simulation.require_settling();
  const Peers holders = simulation.cluster.holders_of(index::kFirstWord);
  Fork fork(simulation, holders);
  simulation.run_for(3min);
  ASSERT_EQ(fork.recover().failure, std::nullopt);
  simulation.run_for(3min);
  fork.keep_writing();
  fork.heal();
  EXPECT_EQ(simulation.faults.by_kind.at(static_cast<size_t>(Fault::rejoin)), 0);
  simulation.run_for(10s);
  fork.meet();
  expect_every_write_to_stand(simulation);
}

// Whether the image is published again on the one side, and then removed on the other.
class RecordAheadOfItsHandIn : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Removed, RecordAheadOfItsHandIn, ::testing::Bool());

TEST_P(RecordAheadOfItsHandIn, IsMergedAllTheSame) {
  Simulation simulation(1, with_one_word(24));
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  publish_some(simulation, cluster.peer(0), 10);
  simulation.require_settling();
  const Peers of_word = cluster.holders_of(index::kFirstWord);
  Image& image = *std::ranges::find_if(simulation.images, [&](const Image& one) {
    return std::ranges::find_first_of(of_word, cluster.holders_of(one.picture.id.key)) == of_word.end();
  });
  const dht::Key key = image.picture.id.key;
  const Peers holders = cluster.holders_of(key);
  Fork fork(simulation, holders);
  simulation.run_for(15s);
  ASSERT_EQ(fork.recover().failure, std::nullopt);
  simulation.run_for(2min);
  if (GetParam()) {
    // A publisher without a listing on this side needs no catalogue to remove.
    Peer& remover = **std::ranges::find(holders, 1, [](Peer* peer) { return peer->number % Cluster::kPublishers; });
    const Peers peers = cluster.members();
    Peer& publisher = **std::ranges::find_if(peers, [&](Peer* peer) {
      return std::ranges::count(holders, peer) == 0 && peer->node->publisher().id() == remover.node->publisher().id();
    });
    insist(simulation, [&] { return simulation.users.publish(publisher, image); });
    insist(simulation, [&] { return simulation.users.remove(remover, image); });
  }

  // With its done mark, as an old first holder's finisher of 0.6.0 could send it to the rebuilt range.
  dht::Batch record;
  holders.front()->node->store().scan(key, {}, key, [&](const dht::Entry& entry) {
    record.add(entry);
    return true;
  });
  const Peers all = cluster.running();
  Peer& heir = **std::ranges::max_element(all, {}, [key](Peer* peer) { return peer->node->dht().leads(key); });
  const dht::WriteResult sent = simulation.world.run(heir.node->dht().write(record, {.past_guards = true}));
  ASSERT_EQ(sent.status, dht::WriteResult::Status::saved);
  fork.heal();
  simulation.run_for(10s);
  fork.meet();
  expect_every_write_to_stand(simulation);
}

TEST(Forks, AMergeUndoesNoLaterWriteThatItOvertakes) {
  Simulation other(1, with_one_word(3));
  Simulation simulation(2, with_one_word(5));
  other.require_settling();
  simulation.run_for(1min);
  search::Node& overruled = *other.cluster.peer(0).node;
  Peer& writer = simulation.cluster.peer(0);
  Peer& merger = simulation.cluster.peer(1);
  simulation.world.fabric().set_all_links({.delay = 5ms});
  for (int turn = 0; turn < 120; ++turn) {
    Image& image = simulation.users.new_image();
    const search::ImageId id = image.picture.id;
    const bool publishes = turn % 2 == 0;
    const Time deadline = other.cluster.peer(0).host.clock().now() + kWriteTime;
    if (publishes) {
      ASSERT_TRUE(other.world.run(overruled.publisher().remove(id, std::nullopt, deadline)));
    } else {
      ASSERT_TRUE(other.world.run(overruled.publisher().publish(image.picture.features, {.name = "a"}, deadline)));
    }
    const search::ExportPage page = search::export_page(overruled.store(), 1, {.key = id.key}, id.key);
    Future<Answer> written =
        publishes ? simulation.users.publish(writer, image) : simulation.users.remove(writer, image);
    simulation.run_for(turn / 2 * 1ms);
    ASSERT_TRUE(
        simulation.world.run(merger.node->restorer().absorb(page.items.at(0), merger.host.clock().now() + kWriteTime)));
    ASSERT_EQ(simulation.world.run(std::move(written)), Answer::complete);
  }
  expect_every_write_to_stand(simulation);
}

// A coordinator reaches both sides, and hears no news. Its records go to the one, and its postings to the other.
class CrossingWrites : public ::testing::Test {
 protected:
  void SetUp() override {
    simulation.require_settling();
    publish_some(simulation, cluster.peer(0), 30);
    holders = cluster.holders_of(index::kFirstWord);
    Peers strangers = cluster.members();
    std::erase_if(strangers, [](Peer* peer) {
      return peer->node->dht().holding(index::kFirstWord) || peer->number % Cluster::kPublishers != 0;
    });
    coordinator = strangers.front();
    asked = strangers.back();
    cut_off = holders;
    cut_off.push_back(coordinator);
    fork.emplace(simulation, cut_off);
    simulation.run_for(15s);
    ASSERT_EQ(fork->recover().failure, std::nullopt);
    simulation.run_for(2min);
  }

  void write_across(Duration length) {
    simulation.world.fabric().heal();
    for (Peer* holder : holders) {
      for (Peer* other : cluster.members()) {
        if (std::ranges::count(cut_off, other) == 0) {
          simulation.world.fabric().partition({holder->host.address()}, {other->host.address()});
        }
      }
    }
    for (const transport::Method news : {dht::kNewsMethod, dht::kFetchMethod, dht::kFindRouteMethod}) {
      simulation.censor.forbid({.method = news});
    }
    const uint64_t acknowledged = simulation.users.writes().complete;
    for (size_t old = 0; old < 20; ++old) {
      (void)simulation.users.publish(*coordinator, simulation.users.new_image(), "");
      (void)simulation.users.remove(*coordinator, simulation.images[old]);
    }
    simulation.run_for(length);
    ASSERT_GT(simulation.users.writes().complete, acknowledged + 20);
    simulation.censor.allow_all();
  }

  void TearDown() override {
    simulation.run_for(10s);
    fork->meet();
    expect_every_write_to_stand(simulation);
  }

  Simulation simulation{1, with_one_word(30)};
  Cluster& cluster = simulation.cluster;
  Peers holders;
  Peers cut_off;
  Peer* coordinator = nullptr;
  Peer* asked = nullptr;
  std::optional<Fork> fork;
};

TEST_F(CrossingWrites, AreFinishedAgain) {
  write_across(1min);
  fork->heal();
}

TEST_F(CrossingWrites, AreFinishedAgainIfAFrozenWordSentThemOn) {
  const index::Plan plan = index::Plan::stripe(index::kFirstWord, 4, index::Cause::length, 0);
  ASSERT_TRUE(simulation.world.run(coordinator->node->index().propose({plan}, coordinator->host.clock().now() + 10s)));
  // The handover never ends, and nobody offers the plan to the rebuilt word.
  for (const Peer* holder : holders) {
    simulation.censor.forbid({.method = dht::method::kBackgroundWrite, .from = holder->host.address()});
  }
  write_across(5s);
  simulation.censor.forbid({.method = dht::method::kWrite});
  simulation.censor.forbid({.method = dht::method::kBackgroundWrite});
  // The holders too may have met the frozen word, as they finished a publish.
  for (Peer* peer : cut_off) {
    cluster.crash(*peer);
    cluster.start(*peer);
  }
  fork->heal();
  simulation.run_for(30s);
  simulation.censor.allow_all();
  simulation.run_for(1min);
  EXPECT_FALSE(asked->node->index().vocabulary().knows(plan));
}

TEST_F(CrossingWrites, KeepSearchesPartialAndLeaversWaitingUntilThen) {
  write_across(1min);
  simulation.censor.forbid({.method = search::Traces::kFinishAgain});
  fork->heal();
  simulation.run_for(2min);
  EXPECT_EQ(simulation.world.run(simulation.users.search_for_copy(*asked, simulation.images.back())), Answer::partial);
  Peer& leaver = *holders.front();
  EXPECT_NE(simulation.world.run(leaver.node->dht().leave(leaver.host.clock().now() + 30s)), std::nullopt);
  simulation.censor.allow_all();
}

// An old disk has never heard of the only other survivor, and recovers alone.
class ShutOutSurvivor : public ::testing::Test {
 protected:
  void SetUp() override {
    simulation.require_settling();
    publish_some(simulation, cluster.peer(0), 30);
    cluster.crash(cluster.peer(0));
    const simulated::MemoryDisk::Snapshot old_disk = cluster.peer(0).host.disk().snapshot();
    cluster.start(cluster.peer(0));
    cluster.kill_for_good(cluster.peer(3));
    latecomer = &cluster.join();
    simulation.require_settling();
    publish_some(simulation, *latecomer, 30);
    for (size_t old = 0; old < 10; ++old) {
      insist(simulation, [&] { return simulation.users.remove(cluster.peer(0), simulation.images[old]); });
    }
    simulation.checker.set_forked(true);
    std::ranges::for_each(cluster.members(), [this](Peer* peer) { cluster.kill_for_good(*peer); });

    Peer& moved = cluster.add_outsider();
    moved.host.disk().restore(old_disk);
    moved.gone = false;
    cluster.start(moved);
    simulation.run_for(12s);
    ASSERT_EQ(simulation.world.run(moved.node->dht().force_recovery()).failure, std::nullopt);
    invite = {moved.host.address()};
    cluster.join();
    latecomer->gone = false;
    simulation.replicas.forget_decisions();
  }

  void TearDown() override {
    ASSERT_TRUE(has_rejoined || cluster.rejoin(*latecomer, invite));
    simulation.require_settling();
    simulation.checker.set_forked(false);
    expect_every_write_to_stand(simulation);
  }

  Simulation simulation{1, {.peers = 4}};
  Cluster& cluster = simulation.cluster;
  Peer* latecomer = nullptr;
  std::vector<Address> invite;
  bool has_rejoined = false;
};

TEST_F(ShutOutSurvivor, BringsItsPublishesAndRemovalsAlongWhenItRejoins) {}

// The checker judges every answer by all that either side acknowledged.
TEST_F(ShutOutSurvivor, LeavesNoCompleteAnswerWithoutItsWritesOnceItIsListed) {
  simulation.censor.forbid({.method = search::Absorber::kAbsorb});
  has_rejoined = cluster.rejoin(*latecomer, invite);
  const dht::PeerId id = latecomer->node->dht().self().id;
  const Image& removed = simulation.images.front();
  const Image& published = simulation.images.back();
  for (Peer* asked : {latecomer, cluster.peer_at(invite.front())}) {
    const dht::Directory& directory = asked->node->dht().directory();
    ASSERT_TRUE(simulation.run_until([&] { return directory.covers_ring() && directory.peer(id); }, 10s));
    const auto answer = simulation.world.run(asked->node->searcher().search({.image = published.picture.features}));
    EXPECT_TRUE(!answer || answer->partial());
    const auto page = simulation.world.run(asked->node->catalogues().list(
        {.publisher = latecomer->node->publisher().id()}, asked->host.clock().now() + kWriteTime));
    EXPECT_TRUE(!page || page->partial);
    simulation.world.run(simulation.users.get(*asked, published));
    simulation.world.run(simulation.users.get(*asked, removed));
  }
  EXPECT_TRUE(latecomer->node->has_copies_to_hand_in());
  simulation.censor.allow_all();
}

TEST_F(ShutOutSurvivor, RejoinsThroughAFullDiskAndPowerCuts) {
  simulated::Host& host = latecomer->host;
  cluster.start(*latecomer);
  ASSERT_TRUE(simulation.world.run(
      search::begin_rejoining_if_refused(&host.runtime(), &latecomer->node->rpc(), &latecomer->node->dht(), invite)));
  cluster.cut_power(*latecomer);
  host.disk().set_capacity(host.disk().used_bytes() + 1000);
  EXPECT_FALSE(cluster.rejoin(*latecomer, invite));
  host.disk().set_capacity(simulated::MemoryDisk::kDefaultCapacity);

  // Each try gets further, until the store has been emptied. One with a quick disk must not get to the end.
  const auto is_past_the_store = [&] { return host.disk().map("addresses") == nullptr; };
  ASSERT_FALSE(is_past_the_store());
  for (Duration lasts{};; lasts += 300us) {
    std::optional<storage::DiskStore> store(std::in_place, host.runtime(), ClusterOptions().store);
    const bool is_empty = store->notes().empty();
    TaskScope scope;
    scope.spawn([](Task<bool> rejoining) -> Task<> {
      co_await rejoining;
    }(search::finish_rejoining(&host.runtime(), &*store, search::lineage_being_left(host.disk()).value())));
    std::ignore = simulation.world.run_until(is_past_the_store, is_empty ? 0s : lasts);
    host.power_cut([&] {
      scope.cancel_all();
      store.reset();
    });
    ASSERT_TRUE(search::lineage_being_left(host.disk()));
    if (is_empty) {
      break;
    }
  }
}

// One peer of many has recovered alone, and its hand-in gets nowhere. It held no word, so no lookup meets its notices.
class StalledRejoin : public ::testing::Test {
 protected:
  void SetUp() override {
    simulation.require_settling();
    publish_some(simulation, cluster.peer(0), 60);
    simulation.require_settling();
    const Peers peers = cluster.members();
    loner = *std::ranges::find_if(peers, [](Peer* peer) { return !peer->node->dht().holding(index::kFirstWord); });
    asked = cluster.holders_of(index::kFirstWord).front();
    const auto is_held = [this](const Image& image) { return loner->answers_for(image.picture.id.key); };
    held = &*std::ranges::find_if(simulation.images, is_held);
    not_held = &*std::ranges::find_if_not(simulation.images, is_held);
    simulation.checker.set_forked(true);
    simulation.world.fabric().isolate(loner->host.address());
    simulation.run_for(15s);
    ASSERT_EQ(simulation.world.run(loner->node->dht().force_recovery()).failure, std::nullopt);
    simulation.world.fabric().heal();
    simulation.censor.forbid({.method = search::Absorber::kAbsorb});
    ASSERT_TRUE(cluster.rejoin(*loner, {asked->host.address()}));
    simulation.run_for(3s);
  }

  void TearDown() override { EXPECT_EQ(simulation.checker.violation(), std::nullopt); }

  static bool is_set_aside(const std::string& name) { return name.starts_with("set-aside"); }
  std::optional<std::string> leave() {
    return simulation.world.run(loner->node->dht().leave(loner->host.clock().now() + 1min));
  }
  Answer search() { return simulation.world.run(simulation.users.search_for_copy(*asked, *not_held)); }
  Answer get(const Image& image) { return simulation.world.run(simulation.users.get(*asked, image)); }

  Simulation simulation{1, with_one_word(24)};
  Cluster& cluster = simulation.cluster;
  Peer* loner = nullptr;
  Peer* asked = nullptr;
  const Image* held = nullptr;
  const Image* not_held = nullptr;
};

TEST_F(StalledRejoin, MakesAllSearchesPartialButOnlyItsOwnRecordsBusy) {
  simulation.run_for(2min);
  EXPECT_EQ(search(), Answer::partial);
  EXPECT_EQ(get(*held), Answer::busy);
  EXPECT_EQ(get(*not_held), Answer::complete);
  simulation.censor.allow_all();
  simulation.require_settling();
  EXPECT_EQ(search(), Answer::complete);
  EXPECT_EQ(get(*held), Answer::complete);
}

// The network has every record that the peer owes.
TEST_F(StalledRejoin, ThatBringsNothingNewHoldsUpNoRequest) {
  simulation.run_for(2min);
  expect_open_bug("complete-answers-during-a-rejoin", search() == Answer::complete && get(*held) == Answer::complete);
}

// An open bug: journal/bugs/complete-answers-during-a-rejoin.md
TEST_F(StalledRejoin, KeepsSearchesPartialWhileItsPeerIsDown) {
  simulation.run_for(10s);
  ASSERT_EQ(search(), Answer::partial);
  cluster.crash(*loner);
  simulation.run_for(2min);
  const bool is_partial = search() == Answer::partial;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_partial), "is_partial");
}

TEST_F(StalledRejoin, OwesAFileUntilItCanBeRead) {
  cluster.crash(*loner);
  cluster.start(*loner);
  loner->host.disk().set_unreadable(is_set_aside);
  simulation.censor.allow_all();
  simulation.run_for(1min);
  EXPECT_EQ(search(), Answer::partial);
  EXPECT_NE(leave(), std::nullopt);
  loner->host.disk().set_unreadable(nullptr);
  simulation.run_for(30s);
  EXPECT_TRUE(std::ranges::none_of(loner->host.disk().list(), is_set_aside));
  EXPECT_EQ(leave(), std::nullopt);
}

TEST_F(StalledRejoin, DoesNotStartBesideAnUnreadableFile) {
  cluster.crash(*loner);
  loner->host.disk().set_unreadable(is_set_aside);
  const search::NodeOptions options{
      .secret = Cluster::kSecret, .address = loner->host.address(), .store = ClusterOptions().store};
  EXPECT_THROW(search::Node(loner->host.runtime(), options), UnreadableFile);
}

TEST_F(StalledRejoin, RefusesToLeaveUntilADamagedFileIsDeleted) {
  cluster.crash(*loner);
  const std::vector<std::string> names = loner->host.disk().list();
  const std::string damaged = *std::ranges::find_if(names, is_set_aside);
  loner->host.disk().damage(damaged, 0);
  cluster.start(*loner);
  simulation.censor.allow_all();
  EXPECT_NE(leave().value_or("").find(damaged), std::string::npos);
  loner->host.disk().remove(damaged);
  simulation.run_for(2s);
  EXPECT_EQ(leave(), std::nullopt);
}

TEST_F(StalledRejoin, HoldsBackAPublishThatMayHaveToKeepItsTexts) {
  const auto publish = [&](const Image& image) {
    const Time deadline = asked->host.clock().now() + 10s;
    return simulation.world.run(asked->node->publisher().publish(image.picture.features, {}, deadline));
  };
  EXPECT_FALSE(publish(*held));
  EXPECT_TRUE(publish(*not_held));
  simulation.censor.allow_all();
  simulation.require_settling();
  EXPECT_TRUE(publish(*held));
}

TEST_F(StalledRejoin, OfAClientIsAnnouncedByOthersUntilItDies) {
  cluster.kill_for_good(*loner);
  loner->node.emplace(loner->host.runtime(),
                      search::NodeOptions{.secret = Cluster::kSecret,
                                          .address = loner->host.address(),
                                          .dht = {.contacts = {asked->host.address()}, .client_only = true},
                                          .store = ClusterOptions().store});
  simulation.run_for(2min);
  EXPECT_EQ(search(), Answer::partial);
  cluster.crash(*loner);
  simulation.run_for(1min);
  EXPECT_EQ(search(), Answer::complete);
  EXPECT_EQ(get(*held), Answer::complete);
}

// It has no part in any range, so only the gossip can miss it.
TEST(Rejoin, OfAPeerThatDiesAtOnceLeavesNoSearchPartial) {
  Simulation simulation(1, {.peers = 100, .machines = 5, .index = {.frozen = true}});
  simulation.require_settling();
  dht::Dht& teller = simulation.cluster.peer(0).node->dht();
  dht::PeerRow dead{.info = teller.self(), .condition = {.owes_records = true}, .stamp = 1};
  dead.info.id = dht::PeerId{1};
  dead.info.address = simulation.cluster.add_outsider().host.address();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): as gossip would
  const_cast<dht::PeerTable&>(teller.directory().peers()).merge(dead.fact());
  const dht::PeerTable& table = simulation.cluster.peer(1).node->dht().directory().peers();
  ASSERT_TRUE(simulation.run_until([&] { return !table.owing_records().empty(); }, 10s))
      << simulation.checker.violation().value_or("");
  EXPECT_TRUE(simulation.run_until([&] { return table.owing_records().empty(); }, 90s));
}

TEST(Rejoin, ChangesNothingWhileAPeerOfTheInviteAcceptsTheFolder) {
  Simulation simulation(1, {.peers = 6});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  Peer& loner = cluster.peer(5);
  simulation.world.fabric().isolate(loner.host.address());
  loner.gone = true;
  simulation.run_for(15s);
  ASSERT_EQ(simulation.world.run(loner.node->dht().force_recovery()).failure, std::nullopt);
  simulation.world.fabric().heal();

  Peer& peer = cluster.peer(0);
  const dht::PeerId id = peer.node->dht().self().id;
  EXPECT_FALSE(cluster.rejoin(peer, {loner.host.address(), cluster.peer(1).host.address()}));
  EXPECT_TRUE(peer.node->dht().lineage().is_refused_by_a_contact());
  EXPECT_EQ(peer.node->dht().self().id, id);
}

}  // namespace
}  // namespace mosaic::simulator
