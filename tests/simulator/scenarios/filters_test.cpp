// Filters apply before `k`, and cost little. Each peer is a publisher of its own.
#include <gtest/gtest.h>

#include "tests/simulator/simulation.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::simulator {
namespace {

using search::ImageId;
using search::ListingFilter;
using search::SearchAnswer;
using vision::Descriptors;

constexpr size_t kStranger = 0;
constexpr size_t kOurs = 1;
constexpr size_t kAsked = 2;

class Filters : public testing::Test {
 protected:
  struct Searched {
    std::vector<ImageId> ids;
    uint64_t reads;
  };

  Filters() {
    simulation.require_settling();
    for (int i = 0; i < 200; ++i) {
      publish(vision::made_up_descriptors(100, random), kStranger);
    }
  }
  void TearDown() override { EXPECT_FALSE(simulation.failed()); }

  search::Node& node(size_t number) { return *simulation.cluster.peer(number).node; }
  Clock& clock(size_t number) { return simulation.cluster.peer(number).host.runtime().clock; }
  ListingFilter only_ours() { return {.publishers = {node(kOurs).publisher().id()}}; }

  ImageId publish(Descriptors descriptors, size_t via, search::ListingEdit edit = {.name = "stock"}) {
    return *simulation.world.run(node(via).publisher().publish({.descriptors = std::move(descriptors)}, std::move(edit),
                                                               clock(via).now() + 10s));
  }

  Searched ask(const Descriptors& query, const search::SearchOptions& options) {
    const uint64_t reads = node(kAsked).searcher().candidates_read();
    const SearchAnswer answer = *simulation.world.run(
        node(kAsked).searcher().search({.image = vision::Features{.descriptors = query}, .options = options}));
    EXPECT_FALSE(answer.partial());
    Searched searched{.reads = node(kAsked).searcher().candidates_read() - reads};
    for (const search::SearchResult& result : answer.results) {
      searched.ids.push_back(result.record.id);
      EXPECT_TRUE(
          std::ranges::all_of(result.record.listings, [&](const auto& any) { return options.filter.passes(any); }));
    }
    return searched;
  }

  Simulation simulation{
      1, {.peers = 12, .store = {.min_free_bytes = 0, .log_file_bytes = 1 << 18}, .index = {.split_at = 3000}}};
  std::mt19937 random{1};
  Descriptors original = vision::made_up_descriptors(100, random);
};

TEST_F(Filters, FindOurPictureBehindHundredsOfBetterCopies) {
  publish(original, kStranger);
  for (int i = 0; i < 300; ++i) {
    publish(vision::edited(original, 1, 0, random), kStranger);
  }
  simulation.world.run_for(1s);
  const search::Stamp since = search::stamp_after({}, clock(kOurs));
  const Descriptors ours = vision::edited(original, 8, 0, random);
  publish(ours, kStranger);
  const ImageId id = publish(ours, kOurs, {.name = "a", .title = "The Starry Night", .rights = "CC0"});

  const Searched plain = ask(original, {});
  EXPECT_EQ(std::ranges::count(plain.ids, id), 0);
  for (const ListingFilter& filter :
       {only_ours(), ListingFilter{.words = "night"}, ListingFilter{.rights = "cc0"}, ListingFilter{.since = since}}) {
    const Searched filtered = ask(original, {.k = 1, .filter = filter});
    EXPECT_EQ(filtered.ids, std::vector{id});
  }
}

TEST_F(Filters, DoNotTakeStrangersForCopiesThatMayHideAnother) {
  const Descriptors texture = vision::made_up_descriptors(24, random);
  for (size_t i = 0; i < 5 * texture.size(); ++i) {
    const Descriptors shared = vision::edited({texture[i % texture.size()]}, 15, 0, random);
    publish(vision::joined(shared, vision::made_up_descriptors(20, random)), kStranger);
  }
  const Descriptors query = vision::joined(texture, vision::made_up_descriptors(20, random));
  const Searched plain = ask(query, {});
  ASSERT_GT(plain.reads, 0);
  const Searched filtered = ask(query, {.filter = only_ours()});
  EXPECT_TRUE(filtered.ids.empty());
  EXPECT_EQ(filtered.reads, plain.reads);
}

}  // namespace
}  // namespace mosaic::simulator
