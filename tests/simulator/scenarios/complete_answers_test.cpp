// An answer has the best copies, or says that it is partial.
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"
#include "tests/vision/made_up_descriptors.h"
#include "vision/missing_views.h"

namespace mosaic::simulator {
namespace {

using search::ImageId;
using search::SearchAnswer;
using search::SearchOptions;
using vision::Descriptors;

class CompleteAnswers : public testing::Test {
 protected:
  CompleteAnswers() { simulation.require_settling(); }

  Descriptors fresh(size_t count) { return vision::made_up_descriptors(count, random); }
  ImageId publish(vision::Features image) {
    const Time deadline = peer.host.clock().now() + 10s;
    return *simulation.world.run(peer.node->publisher().publish(std::move(image), {}, deadline));
  }
  ImageId publish(Descriptors image) { return publish({.descriptors = std::move(image)}); }
  SearchAnswer ask(vision::Features query, const SearchOptions& options = {}) {
    return *simulation.world.run(peer.node->searcher().search({.image = std::move(query), .options = options}));
  }

  Simulation simulation{1, {.peers = 4, .store = {.min_free_bytes = 0}, .index = {.split_at = 3000}}};
  Peer& peer = simulation.cluster.peer(0);
  std::mt19937 random{1};
  Descriptors original = fresh(100);
};

class WeakerCopies : public CompleteAnswers, public testing::WithParamInterface<int> {};

// What they have of the original is nearer to it than the best copy is.
TEST_P(WeakerCopies, HideNoBetterOneFromACompleteAnswer) {
  const ImageId best = publish(vision::edited(original, 2, 0, random));
  for (int i = 0; i < GetParam(); ++i) {
    publish(vision::joined(vision::edited(original, 0, 50, random), fresh(30)));
  }
  for (uint64_t read = 0; const SearchOptions& options : std::vector<SearchOptions>{{}, {.k = 1}, {.min_score = 0.9}}) {
    const SearchAnswer answer = ask({.descriptors = original}, options);
    EXPECT_FALSE(answer.partial());
    EXPECT_EQ(answer.results.at(0).record.id, best);
    EXPECT_LE(peer.node->searcher().candidates_read() - std::exchange(read, peer.node->searcher().candidates_read()),
              30);
  }
}

INSTANTIATE_TEST_SUITE_P(Of, WeakerCopies, testing::Values(30, 600, 1600));

// They are the background of their own lookups, so no hit looks near, and none recurs.
TEST_F(CompleteAnswers, ThousandsOfFaintCopiesHideNoBetterOne) {
  const Descriptors picture = fresh(40);
  const ImageId best = publish(vision::edited(picture, 7, 0, random));
  for (int i = 0; i < 4000; ++i) {
    publish(vision::edited(picture, 10, 0, random));
  }
  simulation.require_settling();
  for (const size_t k : {1, 10, 1, 10}) {
    const SearchAnswer answer = ask({.descriptors = vision::edited(picture, 6, 0, random)}, {.k = k, .min_score = 0.5});
    EXPECT_FALSE(answer.partial());
    ASSERT_EQ(answer.results.size(), k);
    EXPECT_EQ(answer.results[0].record.id, best);
  }
}

TEST_F(CompleteAnswers, TheBestCopyOfACommonPartIsFoundWithoutReadingAllThatShareIt) {
  const Descriptors part = fresh(50);
  for (int i = 0; i < 200; ++i) {
    publish(vision::joined(vision::edited(part, 1, 0, random), fresh(250)));
  }
  const ImageId best = publish(vision::edited(part, 4, 0, random));
  const SearchAnswer answer = ask({.descriptors = vision::joined(part, fresh(250))});
  EXPECT_FALSE(answer.partial());
  EXPECT_EQ(answer.results.at(0).record.id, best);
  EXPECT_LE(peer.node->searcher().candidates_read(), 30);
}

TEST_F(CompleteAnswers, HundredsOfCopiesAreReadInTimeFromAfar) {
  const Descriptors picture = fresh(400);
  for (int i = 0; i < 400; ++i) {
    publish(vision::edited(picture, 2, 0, random));
  }
  simulation.require_settling();
  simulation.world.fabric().set_links([](Address, Address) { return simulated::Link{.delay = 50ms}; });
  simulation.run_for(20s);
  const SearchAnswer answer = ask({.descriptors = picture});
  EXPECT_FALSE(answer.partial());
  EXPECT_EQ(answer.results.size(), 10);
}

TEST_F(CompleteAnswers, HundredsOfCopiesAreReadInTimeFromAcrossTheWorld) {
  const Descriptors picture = fresh(100);
  for (int i = 0; i < 600; ++i) {
    publish(vision::edited(picture, 2, 0, random));
  }
  simulation.require_settling();
  simulation.world.fabric().set_links([](Address, Address) { return simulated::Link{.delay = 125ms}; });
  simulation.run_for(20s);
  EXPECT_FALSE(ask({.descriptors = original}).partial());
  EXPECT_FALSE(ask({.descriptors = picture}).partial());
}

TEST_F(CompleteAnswers, AreGivenAmongOverFifteenHundredCopies) {
  const Descriptors picture = fresh(30);
  for (int i = 0; i < 1600; ++i) {
    publish(vision::edited(picture, 2, 0, random));
  }
  EXPECT_FALSE(ask({.descriptors = picture}).partial());
}

TEST_F(CompleteAnswers, ASearchCostsAsMuchAsItReads) {
  publish(original);
  EXPECT_EQ(ask({.descriptors = original}).further_cost, 0);
  for (int i = 0; i < 200; ++i) {
    publish(vision::edited(original, 2, 0, random));
  }
  const uint32_t usual = ask({.descriptors = original}).further_cost;
  EXPECT_GT(usual, 0);
  const uint64_t read = peer.node->searcher().candidates_read();
  EXPECT_GT(ask({.descriptors = original}, {.exhaustive = true}).further_cost, 3 * usual);
  EXPECT_EQ(peer.node->searcher().candidates_read() - read, 200);
}

TEST_F(CompleteAnswers, OtherPicturesWithAllItsDetailsHideNoCopy) {
  const auto scattered = [&](Descriptors details) {
    vision::Features picture{.descriptors = std::move(details), .width = 400, .height = 400};
    while (picture.keypoints.size() < picture.descriptors.size()) {
      picture.keypoints.push_back({static_cast<uint16_t>(random()), static_cast<uint16_t>(random()), 160, 0});
    }
    return picture;
  };
  const vision::Features query = scattered(original);
  vision::Features copy = query;
  copy.descriptors = vision::edited(original, 2, 0, random);
  const ImageId id = publish(copy);
  for (int i = 0; i < 8; ++i) {
    publish(scattered(vision::joined(original, fresh(1))));
  }
  EXPECT_EQ(ask(query, {.min_score = 0.5}).results.at(0).record.id, id);
}

TEST_F(CompleteAnswers, AQueryThatLacksViewsGetsAPartialAnswer) {
  const ImageId id = publish(original);
  vision::Features query{.descriptors = original};
  vision::mark_missing_views(query);
  const SearchAnswer answer = ask(query);
  EXPECT_TRUE(answer.partial());
  EXPECT_EQ(answer.views, 1);
  EXPECT_EQ(answer.results.at(0).record.id, id);
}

}  // namespace
}  // namespace mosaic::simulator
