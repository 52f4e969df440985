// Searches for related pictures, through whole peers.
#include <gtest/gtest.h>

#include "search/query/related_results.h"
#include "tests/simulator/simulation.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::simulator {
namespace {

using search::ImageId;
using search::Match;
using search::SearchAnswer;
using search::SearchOptions;
using vision::Features;

class Related : public testing::Test {
 protected:
  Related() { simulation.require_settling(); }
  void TearDown() override { EXPECT_FALSE(simulation.failed()); }

  search::Node& node() { return *simulation.cluster.peer(via).node; }
  Runtime& runtime() { return simulation.cluster.peer(via).host.runtime(); }

  Features fresh() {
    Features picture{.descriptors = vision::made_up_descriptors(100, random), .width = 500, .height = 500};
    for (size_t i = 0; i < picture.descriptors.size(); ++i) {
      picture.keypoints.push_back(
          {static_cast<uint16_t>(random()), static_cast<uint16_t>(random()), 160, static_cast<uint8_t>(random())});
    }
    return picture;
  }
  Features copy() {
    Features picture = query;
    picture.descriptors = vision::edited(query.descriptors, 3, 0, random);
    return picture;
  }
  // Too little for any verdict.
  Features relative() {
    Features picture = fresh();
    const vision::Descriptors seen_otherwise = vision::edited(query.descriptors, 6, 0, random);
    std::copy_n(seen_otherwise.begin(), 5, picture.descriptors.begin());
    std::copy_n(query.keypoints.begin(), 5, picture.keypoints.begin());
    return picture;
  }
  ImageId publish(Features picture) {
    return *simulation.world.run(
        node().publisher().publish(std::move(picture), {.name = "a"}, runtime().clock.now() + 10s));
  }
  SearchAnswer ask(const SearchOptions& options) {
    return *simulation.world.run(node().searcher().search({.image = query, .options = options}));
  }

  // As if the lookups had met these images in so many descriptors. They rank by their keys.
  SearchAnswer results_for(std::span<const dht::Key> images, uint16_t shared) {
    const search::QueryImage asked;
    const SearchOptions options{.k = 1, .related = true};
    search::Neighbourhoods hits(shared, 1);
    for (uint16_t descriptor = 0; descriptor < shared; ++descriptor) {
      for (const dht::Key image : images) {
        const storage::Hit hit{.image = image, .ordinal = descriptor};
        hits.add(descriptor, {&hit, 1});
      }
    }
    SearchAnswer answer;
    search::RelatedResults related(runtime(), node().dht().reads(), nullptr, asked, options);
    simulation.world.run(related.add_to(&answer, std::move(hits), runtime().clock.now() + 2s));
    return answer;
  }

  Simulation simulation{1, {.peers = 16, .store = {.min_free_bytes = 0, .log_file_bytes = 1 << 18}}};
  std::mt19937 random{1};
  size_t via = 0;
  Features query = fresh();
};

TEST_F(Related, AreFoundBehindManyCopiesThatAreShownOrRemoved) {
  const ImageId wanted = publish(relative());
  std::vector<ImageId> copies(30);
  std::ranges::generate(copies, [this] { return publish(copy()); });
  EXPECT_EQ(ask({.k = 40}).results.size(), copies.size());

  for (const size_t left : {30, 2}) {
    for (; copies.size() > left; copies.pop_back()) {
      ASSERT_TRUE(simulation.world.run(node().publisher().remove(copies.back(), {}, runtime().clock.now() + 10s)));
    }
    const SearchAnswer answer = ask({.k = 40, .related = true});
    EXPECT_FALSE(answer.partial());
    ASSERT_EQ(answer.results.size(), left + 1);
    EXPECT_EQ(answer.results.back().record.id, wanted);
    EXPECT_EQ(answer.results.back().match, Match::related);
  }
}

TEST_F(Related, AreFoundByBareDescriptors) {
  const ImageId wanted = publish(relative());
  query = {.descriptors = {query.descriptors.begin() + 3, query.descriptors.end()}};
  const SearchAnswer answer = ask({.related = true, .max_words = 100});
  ASSERT_EQ(answer.results.size(), 1);
  EXPECT_EQ(answer.results.front().record.id, wanted);
}

TEST_F(Related, OneWhoseRecordCannotBeReadMakesTheAnswerPartial) {
  const std::vector images = {publish(relative()).key};
  EXPECT_EQ(results_for(images, 2).results.size(), 1);
  for (Peer* holder : simulation.cluster.holders_of(images.front())) {
    simulation.cluster.crash(*holder);
  }
  via = simulation.any_running_peer().number;
  const SearchAnswer answer = results_for(images, 2);
  EXPECT_TRUE(answer.results.empty());
  EXPECT_TRUE(answer.partial());
}

TEST_F(Related, SoDoesAStrongOneBehindMoreRemovedImagesThanAreRead) {
  const dht::Key live = publish(relative()).key;
  const auto behind = [&](size_t removed, uint16_t shared) {
    std::vector<dht::Key> images(removed);
    std::ranges::generate(images, [key = uint64_t{1}]() mutable { return dht::Key{key++}; });
    images.push_back(live);
    return results_for(images, shared);
  };
  const SearchAnswer found = behind(200, 10);
  EXPECT_EQ(found.results.size(), 1);
  EXPECT_FALSE(found.partial());
  const SearchAnswer cut_short = behind(201, 10);
  EXPECT_TRUE(cut_short.results.empty());
  EXPECT_TRUE(cut_short.partial());
  EXPECT_FALSE(behind(201, 2).partial());
}

}  // namespace
}  // namespace mosaic::simulator
