// What a store reads to open and to sum itself up, and how files of format 1 get their sums.
#include "tests/storage/digests.h"
#include "tests/storage/stored_bytes.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};
constexpr uint16_t kPostingsEach = 4;

// A few segments of a long list. Some images have been removed, and others saved again, too few to set off a merge.
std::vector<Posting> fill(StoreRig& rig, dht::Key word = kWord, size_t images = 3000) {
  std::vector<Posting> postings = rig.save_images(word, images, kPostingsEach);
  rig.settle();
  rig.save_tombstones(word, std::span(postings).first(postings.size() / 40));
  rig.settle();
  dht::Batch again;
  for (Posting posting : std::span(postings).subspan(postings.size() / 50, postings.size() / 100)) {
    posting.version = dht::Version{3};
    posting.add_to(again, word);
  }
  rig.save(again);
  rig.settle();
  return postings;
}

TEST(StoreDigests, LongListsMatchAMapHoweverTheyAreCut) {
  StoreRig rig;
  fill(rig);
  rig.save_images(kWord, 10, kPostingsEach);
  for (int start = 0; start < 2; ++start) {
    for (const uint64_t most_bytes : {700, 16'000, 130'000, 1'000'000}) {
      const size_t parts = expect_digests_match(*rig.store, rig.model, kEverything, most_bytes);
      const uint64_t least_parts = sums_of(rig.model).lasting.bytes / most_bytes;
      EXPECT_GE(parts, least_parts);
      EXPECT_LE(parts, (2 * least_parts) + 2);
    }
    const auto anywhere = [&] {
      return dht::Position{kWord, std::string(PostingName({dht::Key{rig.world.random()()}, 0}).view())};
    };
    for (int stretch = 0; stretch < 100; ++stretch) {
      const auto [from, until] = std::ranges::minmax({anywhere(), anywhere()});
      expect_digests_match(*rig.store, rig.model, {from, until}, dht::Store::kAnyBytes);
    }
    rig.restart();
  }
}

// A read of any row would be reported as a loss.
TEST(StoreDigests, OpeningAndSummingReadNoRowAndTheFirstReadFindsTheDamage) {
  StoreRig rig;
  const std::vector<Posting> postings = fill(rig);
  const uint64_t length = rig.store->list_length(kWord);
  ASSERT_GT(rig.store->totals().segments, 1);
  rig.cut_power();
  edit_segments(rig, wipe_rows);
  rig.open();
  EXPECT_EQ(rig.store->list_length(kWord), length);
  const dht::Digest digest = whole_digest(*rig.store);
  EXPECT_TRUE(sums_of(digest) == sums_of(rig.model));
  EXPECT_EQ(digest.bytes_read, 0);
  EXPECT_EQ(rig.store->totals().damage_found, 0);

  EXPECT_TRUE(rig.store->look_up({.word = kWord, .code = postings.back().value->code}).hits().empty());
  EXPECT_FALSE(rig.losses.empty());
  EXPECT_EQ(whole_digest(*rig.store).lasting.bytes, 0);
}

TEST(StoreDigests, ADamagedSumIsReportedAndCostsNoRow) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  edit_segments(rig, [](const SegmentBytes& segment) {
    const SumsTrailer sums = *segment.trailers.sums;
    if (sums.postings.depth > 0) {
      const size_t tables = (sums.postings.table_size() + sums.tombstones.table_size()) * sizeof(BucketEnd);
      segment.all.last(tables + segment.trailers.sealed_bytes()).front() ^= 1;
    }
  });
  rig.open();
  ASSERT_EQ(rig.store->totals().damage_found, 0);
  expect_digests_match(*rig.store, rig.model, kEverything, 2000);
  EXPECT_FALSE(rig.losses.empty());
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(StoreDigests, ForgottenTombstonesChangeOnlyTheSumOfDeletions) {
  StoreRig rig;
  const std::vector<Posting> postings = rig.save_images(kWord, 1000, kPostingsEach);
  rig.save_tombstones(kWord, std::span(postings).first(2000));
  rig.settle();
  const auto deletions = [&] {
    size_t count = 0;
    rig.store->scan_deletions(kEverything, [&](const dht::Entry& entry) { return ++count > 0 && entry.value.empty(); });
    return count;
  };
  const Sums before = sums_of(whole_digest(*rig.store));
  EXPECT_EQ(deletions(), 2000);
  rig.world.run_for(25h);
  EXPECT_TRUE(sums_of(whole_digest(*rig.store)) == Sums{.lasting = before.lasting});
  EXPECT_EQ(deletions(), 0);
}

// Or holders would hand each other the same tombstones for ever.
TEST(StoreDigests, AnExpiredTombstoneThatStillLiesThereIsNotOffered) {
  StoreRig rig;
  const std::vector<Posting> postings = rig.save_images(kWord, 10, kPostingsEach);
  rig.save_tombstones(kWord, std::span(postings).first(1));
  rig.save_images(kWord, 1000, kPostingsEach);
  rig.settle();
  EXPECT_NE(whole_digest(*rig.store).deletions.sum, 0);
  rig.world.run_for(25h);
  ASSERT_TRUE(rig.contents() == rig.model);
  EXPECT_EQ(whole_digest(*rig.store).deletions.sum, 0);
  rig.store->scan_deletions(kEverything, [](const dht::Entry& /*entry*/) {
    ADD_FAILURE();
    return false;
  });
}

TEST(StoreDigests, TheLatestRowsAreGivenWithFewOthers) {
  for (const size_t images : {10, 30, 90}) {
    StoreRig rig;
    rig.save_images(kWord, 6000, kPostingsEach);
    rig.settle();
    const Model before = rig.model;
    rig.save_images(kWord, images, kPostingsEach);
    rig.settle();
    size_t latest = 0;
    size_t others = 0;
    rig.store->scan_latest(kEverything, static_cast<float>(images) / 6000, [&](const dht::Entry& entry) {
      ++(before.contains({entry.key, std::string(entry.name)}) ? others : latest);
      return true;
    });
    EXPECT_EQ(latest, images * kPostingsEach);
    EXPECT_LE(others, 5 * latest);
  }
}

class FormatOne : public ::testing::TestWithParam<int> {
 protected:
  static constexpr uint64_t kCapacity = 9'000'000;

  // Long lists with files of their own, and short ones that share theirs, on a disk that they fill to 60%.
  FormatOne() {
    rig.host.disk().set_capacity(kCapacity);
    for (uint64_t word = 0; rig.host.disk().used_bytes() < kCapacity * 6 / 10; ++word) {
      fill(rig, dht::Key{word << 50}, word % 30 == 0 ? 1500 : 100);
      rig.save(batch_of(dht::Key{word}, "record", 1, std::string(10'000, static_cast<char>(word))));
    }
    rig.crash();
    turn_into_format_1(rig);
  }

  StoreRig rig{static_cast<uint64_t>(GetParam())};
};

TEST_P(FormatOne, OpensWholeAndGetsItsSumsWheneverThePowerFails) {
  rig.open();
  EXPECT_GT(whole_digest(*rig.store).bytes_read, rig.store->totals().postings * sizeof(PostingRow));
  int cuts = 0;
  for (; whole_digest(*rig.store).bytes_read > 0 && !HasFailure(); ++cuts) {
    ASSERT_LT(cuts, 500);
    const auto has_no_room = [&] { return rig.store->room_bytes() == 0; };
    ASSERT_FALSE(rig.world.run_until(has_no_room, Duration(rig.draw(60'000))));
    expect_digests_match(*rig.store, rig.model, kEverything, 100'000);
    rig.cut_power();
    rig.open();
    ASSERT_TRUE(rig.contents() == rig.model);
    ASSERT_EQ(rig.store->totals().damage_found, 0);
  }
  EXPECT_GT(cuts, 5);
  rig.settle();
  expect_digests_match(*rig.store, rig.model, kEverything, 100'000);
  EXPECT_LT(rig.host.disk().used_bytes(), kCapacity * 65 / 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FormatOne, ::testing::Range(1, 5));

}  // namespace
}  // namespace mosaic::storage::testing
