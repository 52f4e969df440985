// Searches between the removal of many images and their clean-up.
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::simulator {
namespace {

using search::ImageId;
using vision::Descriptors;

class ATakedown : public testing::Test {
 protected:
  ATakedown() { simulation.require_settling(); }

  Descriptors fresh(size_t count) { return vision::made_up_descriptors(count, random); }
  Time soon() { return peer.host.clock().now() + 10s; }
  ImageId publish(Descriptors image) {
    return *simulation.world.run(peer.node->publisher().publish({.descriptors = std::move(image)}, {}, soon()));
  }

  // Removes the doomed images, and searches while their postings are still there.
  search::SearchAnswer remove_and_ask(Descriptors query) {
    simulation.require_settling();
    const uint64_t postings = peer.node->store().totals().postings;
    const auto remove = [this](ImageId id) { return peer.node->publisher().remove(id, std::nullopt, soon()); };
    std::vector<decltype(remove({}))> removals;
    std::ranges::transform(doomed, std::back_inserter(removals), remove);
    for (const auto& removal : simulation.world.run(when_all(peer.host.clock(), std::move(removals)))) {
      EXPECT_TRUE(removal);
    }
    search::SearchAnswer answer = *simulation.world.run(
        peer.node->searcher().search({.image = vision::Features{.descriptors = std::move(query)}}));
    EXPECT_EQ(peer.node->store().totals().postings, postings);
    EXPECT_FALSE(answer.partial());
    return answer;
  }

  Simulation simulation{1, {.peers = 4, .store = {.min_free_bytes = 0}, .index = {.split_at = 3000}}};
  Peer& peer = simulation.cluster.peer(0);
  std::mt19937 random{1};
  std::vector<ImageId> doomed;
};

TEST_F(ATakedown, OfStrangersCostsASearchNoFurtherRecords) {
  const Descriptors texture = fresh(24);
  for (size_t i = 0; i < 5 * texture.size(); ++i) {
    const ImageId id = publish(vision::joined(vision::edited({texture[i % texture.size()]}, 15, 0, random), fresh(20)));
    if (i % 5 != 0) {
      doomed.push_back(id);
    }
  }
  remove_and_ask(vision::joined(texture, fresh(20)));
  EXPECT_LE(peer.node->searcher().candidates_read(), 5);
}

TEST_F(ATakedown, OfFaintCopiesHidesNoLiveOne) {
  const Descriptors picture = fresh(100);
  for (int i = 0; i < 40; ++i) {
    publish(fresh(100));
  }
  for (int i = 0; i < 100; ++i) {
    doomed.push_back(publish(vision::edited(picture, 14, 0, random)));
  }
  const ImageId live = publish(vision::edited(picture, 17, 0, random));
  EXPECT_EQ(remove_and_ask(picture).results.at(0).record.id, live);
}

class ABulkRemoval : public ATakedown {
 protected:
  static constexpr size_t kAtOnce = 32;

  ABulkRemoval() {
    std::generate_n(std::back_inserter(doomed), 1000, [this] { return publish(fresh(8)); });
    simulation.require_settling();
  }

  size_t backlog() {
    size_t records = 0;
    for (Peer* any : simulation.cluster.running()) {
      records += any->node->records_to_tidy();
    }
    return records;
  }

  Task<> remove_in_turn() {
    while (!doomed.empty()) {
      const ImageId id = doomed.back();
      doomed.pop_back();
      const auto removal = co_await peer.node->publisher().remove(id, std::nullopt, soon());
      EXPECT_TRUE(removal);
      most_backlog = std::max(most_backlog, backlog());
    }
  }

  size_t most_backlog = 0;
};

TEST_F(ABulkRemoval, DoesNotOutrunItsCleanUps) {
  TaskScope removers;
  for (size_t i = 0; i < kAtOnce; ++i) {
    removers.spawn(remove_in_turn());
  }
  ASSERT_TRUE(simulation.run_until([&] { return removers.size() == 0; }, 30s));
  EXPECT_LT(most_backlog, 600);
  simulation.run_for(10s);
  EXPECT_EQ(peer.node->store().totals().postings, 0);
}

TEST_F(ABulkRemoval, SlowsNoOtherPublisher) {
  Peer& other = simulation.cluster.peer(1);
  ASSERT_NE(other.node->publisher().id(), peer.node->publisher().id());
  const auto in_time = [&] { return other.host.clock().now() + 10s; };
  const ImageId theirs =
      *simulation.world.run(other.node->publisher().publish({.descriptors = fresh(8)}, {}, in_time()));
  TaskScope removers;
  for (size_t i = 0; i < kAtOnce; ++i) {
    removers.spawn(remove_in_turn());
  }
  ASSERT_TRUE(simulation.run_until([&] { return backlog() > 280; }, 5s));
  const Time began = simulation.world.now();
  EXPECT_TRUE(simulation.world.run(other.node->publisher().remove(theirs, std::nullopt, in_time())));
  EXPECT_LT(simulation.world.now() - began, 300ms);
}

// The surveys for merges are reads too, and pass for no searches.
TEST_F(ATakedown, IsNotSlowedByShortQueuesWhileNobodySearches) {
  search::Publisher& publisher = peer.node->publisher();
  for (int i = 0; i < 4000; ++i) {
    ASSERT_TRUE(simulation.world.run(publisher.publish({.descriptors = fresh(2)}, {.name = "batch"}, soon())));
  }
  simulation.require_settling();
  ASSERT_TRUE(simulation.world.run(publisher.remove_named("batch", soon() + 50s)));
  const Time began = simulation.world.now();
  while (peer.node->store().totals().postings > 0 && simulation.world.now() < began + 60s) {
    for (Peer* any : simulation.cluster.running()) {
      any->node->rpc().note_wait(3ms);
    }
    simulation.run_for(5ms);
  }
  EXPECT_LT((simulation.world.now() - began) / 1s, 15);
}

TEST_F(ATakedown, IsCleanedUpThoughSearchesQueueThroughout) {
  std::generate_n(std::back_inserter(doomed), 40, [this] { return publish(fresh(8)); });
  const auto run_with_queues = [&](Duration length) {
    for (const Time end = simulation.world.now() + length; simulation.world.now() < end; simulation.run_for(5ms)) {
      for (Peer* any : simulation.cluster.running()) {
        any->node->rpc().note_wait(200ms);
      }
    }
  };
  run_with_queues(10s);
  ASSERT_TRUE(peer.node->dht().admission().holds_background_back());
  for (const ImageId id : doomed) {
    ASSERT_TRUE(simulation.world.run(peer.node->publisher().remove(id, std::nullopt, soon())));
    run_with_queues(100ms);
  }
  run_with_queues(20s);
  EXPECT_EQ(peer.node->store().totals().postings, 0);
}

}  // namespace
}  // namespace mosaic::simulator
