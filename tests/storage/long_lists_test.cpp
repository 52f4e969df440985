// Trees of three levels, which lists of over a million postings have, and the depth of lookups in a large collection.
#include <algorithm>

#include "storage/sealed.h"
#include "tests/storage/list_in_memory.h"
#include "tests/storage/store_rig.h"
#include "vision/centres.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};
constexpr uint32_t kFanout = 6;
constexpr uint32_t kTwigs = kFanout * kFanout;
constexpr uint32_t kFirstLeaf = 1 + kFanout + kTwigs;

TreeShape random_shape(Beam placing, Random& random) {
  TreeShape shape{.trained_length = 1,
                  .first_twig = 1 + kFanout,
                  .centres = index::random_codes(kFirstLeaf + (kTwigs * kFanout), random),
                  .spreads = std::vector<uint16_t>(kTwigs),
                  .placing = placing};
  for (uint32_t node = 0; node <= kFirstLeaf; ++node) {
    shape.first_child.push_back(1 + (node * kFanout));
  }
  return shape;
}

std::shared_ptr<const CellTree> saved_and_loaded(const TreeShape& shape) {
  return CellTree::load(FileInMemory::with_body(shape.bytes()));
}

TEST(ThreeLevels, ABeamThatReachesEveryTwigPlacesACodeInItsNearestLeaf) {
  simulated::World world(1);
  const TreeShape shape = random_shape({kFanout, kTwigs}, world.random());
  const std::shared_ptr<const CellTree> tree = saved_and_loaded(shape);
  const auto leaves = std::span(shape.centres).subspan(kFirstLeaf);
  for (const vision::Code& code : index::random_codes(500, world.random())) {
    const std::array codes{&code};
    Cell twig = 0;
    Cell leaf = 0;
    tree->twigs_of(codes, Grain::leaves, {&twig, 1});
    tree->leaves_of(codes, twig, {&leaf, 1});
    ASSERT_EQ(vision::distance(code, leaves[leaf]), vision::nearest(code, leaves).distance);
  }
}

TEST(ThreeLevels, OnlyATreeWithoutABeamHasTheSealThatEveryReleaseKnows) {
  simulated::World world(1);
  EXPECT_TRUE(unseal(random_shape({}, world.random()).bytes(), 0));
  EXPECT_FALSE(unseal(random_shape({4, 8}, world.random()).bytes(), 0));
}

class ThreeLevelsPlacedBy : public ::testing::TestWithParam<Beam> {
 protected:
  void add(size_t count) {
    for (const vision::Code& code : index::random_codes(count, world.random())) {
      postings.push_back({{dht::Key{world.random()()}, 0}, dht::Version{1}, PostingValue{.code = code}});
      list.merge(postings.back(), 0);
    }
  }

  void flush() { carry_out(list.plan_flush().value(), list); }

  void merge_into(Grain expected) {
    carry_out(list.plan_merge(list.segments()), list);
    ASSERT_EQ(list.segments().front()->grain(), expected);
  }

  size_t count_missed(uint8_t effort) {
    list.fill_cells();
    return std::ranges::count_if(postings, [&](const Posting& posting) {
      Nearest nearest;
      search(list, {.code = posting.value.value().code, .wanted_hits = 1, .effort = effort}, nearest);
      return nearest.hits().empty() || nearest.hits()[0].image != posting.id.image;
    });
  }
  size_t count_missed() { return count_missed(0) + count_missed(2) + count_missed(40); }

  simulated::World world{1};
  PostingList list{kWord, saved_and_loaded(random_shape(GetParam(), world.random()))};
  std::vector<Posting> postings;
};

TEST_P(ThreeLevelsPlacedBy, FindEveryCodeWhileTheirRunsGrowAndShrink) {
  add(500);
  EXPECT_EQ(count_missed(), 0);
  flush();
  merge_into(Grain::twigs);
  EXPECT_EQ(count_missed(), 0);
  add(4000);
  flush();
  EXPECT_EQ(count_missed(), 0);
  merge_into(Grain::leaves);
  EXPECT_EQ(count_missed(), 0);
  for (; postings.size() > 1000; postings.pop_back()) {
    list.merge({postings.back().id, dht::Version{2}, std::nullopt}, 0);
  }
  flush();
  merge_into(Grain::twigs);
  EXPECT_EQ(count_missed(), 0);
  EXPECT_FALSE(list.has_damage());
}

INSTANTIATE_TEST_SUITE_P(Beams, ThreeLevelsPlacedBy, ::testing::Values(Beam{}, Beam{4, 8}));

TEST(ThreeLevels, AStoreTrainsThemAndFindsItsPostingsAfterARestart) {
  StoreRig rig(1, {.min_free_bytes = 0});
  std::vector<Posting> some;
  for (size_t batches = 0; batches < 135; ++batches) {
    dht::Batch batch;
    for (const vision::Code& code : index::random_codes(10'000, rig.world.random())) {
      const Posting posting{{dht::Key{rig.world.random()()}, 0}, dht::Version{1}, PostingValue{.code = code}};
      posting.add_to(batch, kWord);
      if (rig.draw(500) == 0) {
        some.push_back(posting);
      }
    }
    ASSERT_TRUE(rig.store->apply(batch) && rig.sync());
  }
  // So the next tree is of the whole list, whenever the last was trained.
  rig.crash();
  std::ranges::for_each(rig.files(".cells"), [&](const auto& name) { rig.host.disk().damage(name, kFileHeaderBytes); });
  rig.open();
  rig.settle();
  rig.restart();
  ASSERT_EQ(rig.files(".cells").size(), 1);
  const auto file = rig.host.disk().map(rig.files(".cells").front());
  EXPECT_FALSE(unseal(file->bytes().substr(kFileHeaderBytes), 0));
  for (const Posting& posting : some) {
    const Nearest nearest = rig.store->look_up({.word = kWord, .code = posting.value.value().code, .effort = 0});
    ASSERT_EQ(nearest.hits()[0].image, posting.id.image);
  }
  EXPECT_EQ(rig.store->totals().damage_found, 0);
}

TEST(LookupDepth, FollowsTheRootOfTheImagesFromSomeMillionsOn) {
  StoreRig rig(1, {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024});
  // So there are 200 images for each word.
  const std::vector<Posting> stored = rig.save_images(kWord, 6000, 10);
  rig.settle();
  constexpr size_t kLookups = 300;
  std::vector<vision::Code> edited;
  for (const Posting& posting : std::span(stored).first(kLookups)) {
    edited.push_back(index::code_near(posting.value.value().code, rig.world.random()));
  }
  struct Result {
    double scanned = 0;
    size_t found = 0;
  };
  const auto among = [&](uint32_t images) {
    const uint64_t before = rig.store->totals().postings_scanned;
    size_t found = 0;
    for (size_t i = 0; i < kLookups; ++i) {
      const Nearest nearest = rig.store->look_up({.word = kWord, .code = edited[i], .vocabulary_words = images / 200});
      found += nearest.hits()[0].image == stored[i].id.image ? 1 : 0;
    }
    return Result{static_cast<double>(rig.store->totals().postings_scanned - before) / kLookups, found};
  };
  EXPECT_EQ(among(1'000'000).scanned, among(200).scanned);
  EXPECT_NEAR(among(400'000'000).scanned / among(100'000'000).scanned, 2, 0.2);
  EXPECT_NEAR(among(400'000'000).scanned, 8000, 2000);
  EXPECT_GT(among(400'000'000).found, among(200).found + (kLookups / 4));
}

}  // namespace
}  // namespace mosaic::storage::testing
