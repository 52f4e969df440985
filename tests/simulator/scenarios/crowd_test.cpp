// A much-copied picture in a storm, while copies come and go.
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"
#include "tests/simulator/storm.h"

namespace mosaic::simulator {
namespace {

class ACrowd : public testing::TestWithParam<Storm::Kind> {
 protected:
  // More than a roll has names for.
  static constexpr size_t kCopies = 1000;
  static constexpr double kShareLost = 0.3;

  ACrowd() {
    simulation.require_settling();
    const auto publish = [this](Image& image) {
      EXPECT_EQ(simulation.world.run(simulation.users.publish(simulation.cluster.peer(0), image)), Answer::complete);
    };
    publish(best);
    while (copies.size() < kCopies) {
      publish(*copies.emplace_back(&new_copy(kShareLost)));
    }
    simulation.require_settling();
  }

  Image& new_copy(double share_lost) {
    return simulation.images.emplace_back(painter.paint_copy(original, share_lost));
  }

  Future<Answer> search(Peer& peer) {
    return simulation.users.write(peer, "search for the crowd", [this, &peer](Time) { return run_search(&peer); });
  }

  Task<Answer> run_search(Peer* peer) {
    Span read{.began = simulation.users.next_moment()};
    const auto answer = co_await peer->node->searcher().search({.image = painter.paint_copy(original, 0).features});
    read.ended = simulation.users.next_moment();
    if (!answer) {
      simulation.checker.failure_is_busy(answer.failure());
      co_return Answer::busy;
    }
    for (const search::SearchResult& result : answer->results) {
      simulation.checker.listings_are_current(result.record, read);
    }
    if (answer->partial()) {
      co_return Answer::partial;
    }
    ++complete_answers;
    EXPECT_EQ(answer->results.size(), 10);
    EXPECT_TRUE(!answer->results.empty() && answer->results[0].record.id == best.picture.id);
    co_return Answer::complete;
  }

  void act() {
    next.set(simulation.world.now() + 100ms, [this] { act(); });
    if (simulation.cluster.running().empty()) {
      return;
    }
    if (Peer& first = simulation.cluster.peer(0); first.up() && copies.size() > kCopies / 2) {
      std::ignore = simulation.users.remove(first, *copies.back());
      copies.pop_back();
    }
    if (simulation.world.random().chance(0.5)) {
      std::ignore = simulation.users.publish(simulation.any_running_peer(), new_copy(kShareLost));
    } else {
      std::ignore = search(simulation.any_running_peer());
    }
  }

  Simulation simulation{1, {.peers = 8, .store = {.min_free_bytes = 0}, .index = {.split_at = 6000}}};
  Painter& painter = simulation.users.painter();
  const Picture original = painter.paint(40);
  Image& best = new_copy(0);
  std::vector<Image*> copies;
  size_t complete_answers = 0;
  Timer next{simulation.world.clock()};
};

TEST_P(ACrowd, HidesNoBestCopyAndShowsNoRemovedOneInAStorm) {
  Storm::Backups backups;
  for (Peer* peer : simulation.cluster.members()) {
    backups[peer->number].push_back(peer->host.disk().snapshot());
  }
  act();
  Storm storm(simulation, GetParam(), backups);
  storm.rage(20s);
  storm.clear();
  simulation.run_for(5s);
  next.cancel();
  EXPECT_GT(complete_answers, 10);
  simulation.require_full_recovery();

  Peer& peer = simulation.any_running_peer();
  const uint64_t read = peer.node->searcher().candidates_read();
  EXPECT_EQ(simulation.world.run(search(peer)), Answer::complete);
  EXPECT_LE(peer.node->searcher().candidates_read() - read, 30);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Under, ACrowd, testing::Values(Storm::Kind::restarts, Storm::Kind::deaths),
                         [](const auto& test) { return test.index == 0 ? "Restarts" : "Deaths"; });

}  // namespace
}  // namespace mosaic::simulator
