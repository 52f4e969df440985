#include <algorithm>
#include <set>

#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};

StoreOptions medium_files() { return {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024}; }

dht::Batch copies_of(const vision::Code& code, uint64_t first_image, uint64_t images, uint16_t postings_each = 1) {
  dht::Batch batch;
  for (uint64_t image = first_image; image < first_image + images; ++image) {
    for (uint16_t ordinal = 0; ordinal < postings_each; ++ordinal) {
      Posting{{dht::Key{image}, ordinal}, dht::Version{1}, PostingValue{.code = code}}.add_to(batch, kWord);
    }
  }
  return batch;
}

TEST(StoreLookup, AMissingListIsEmpty) {
  StoreRig rig;
  const Nearest nearest = rig.store->look_up({.word = kWord});
  EXPECT_TRUE(nearest.hits().empty());
  EXPECT_EQ(nearest.list_length, 0);
  EXPECT_EQ(nearest.background, 0);
}

TEST(StoreLookup, FindsEveryCodeAtTheLeastEffortWhileTheListGrows) {
  StoreRig rig(1, medium_files());
  std::vector<Posting> stored;
  for (int round = 0; round < 40; ++round) {
    std::ranges::copy(rig.save_images(kWord, 100, 10), std::back_inserter(stored));
    for (int trial = 0; trial < 100; ++trial) {
      const Posting& posting = stored[rig.draw(stored.size())];
      const Nearest nearest =
          rig.store->look_up({.word = kWord, .code = posting.value->code, .wanted_hits = 1, .effort = 0});
      ASSERT_EQ(nearest.hits().size(), 1);
      ASSERT_EQ(nearest.hits()[0],
                (Hit{posting.id.image, posting.version, posting.id.ordinal, 0, posting.value->keypoint}));
      ASSERT_EQ(nearest.list_length, stored.size());
    }
  }
}

TEST(StoreLookup, ScansAsLittleOfAListTenTimesAsLongAndStillFindsNearCodes) {
  StoreRig rig(2, medium_files());
  std::vector<uint64_t> scanned;
  for (const size_t images : {500, 4500}) {
    const std::vector<Posting> stored = rig.save_images(kWord, images, 10);
    rig.settle();
    const uint64_t before = rig.store->totals().postings_scanned;
    int found = 0;
    for (const Posting& posting : std::span(stored).first(200)) {
      vision::Code near = posting.value->code;
      for (int change = 0; change < 12; ++change) {
        near[rig.draw(near.size())] ^= 0x11;
      }
      const Nearest nearest = rig.store->look_up({.word = kWord, .code = near});
      found += nearest.hits()[0].image == posting.id.image ? 1 : 0;
      // Unrelated codes of this kind are 1,344 apart on average.
      EXPECT_NEAR(nearest.background, 1344, 350);
    }
    EXPECT_GE(found, 190);
    scanned.push_back((rig.store->totals().postings_scanned - before) / 200);
  }
  EXPECT_LT(scanned[0], 1200);
  EXPECT_LT(scanned[1], 1200);
}

TEST(StoreLookup, PostingsAreFoundWhicheverStageOfAnUnsearchedLoadTheFirstLookupMeets) {
  for (size_t images = 50; images < 5000; images += images / 2) {
    StoreRig rig(images, medium_files());
    rig.save_images(kWord, 1, 1);
    rig.world.run_for(5s);
    std::vector<Posting> stored;
    while (stored.size() < 10 * images) {
      std::ranges::copy(rig.save_images(kWord, 50, 10), std::back_inserter(stored));
      rig.world.run_for(images % 2 == 0 ? 0ms : 200ms);
    }
    // The second pass reads the segments that a flush has made of tails which the first one met.
    for (int pass = 0; pass < 2; ++pass, rig.settle()) {
      for (size_t i = 0; i < stored.size(); i += 23) {
        const Nearest nearest = rig.store->look_up({.word = kWord, .code = stored[i].value->code, .effort = 0});
        ASSERT_EQ(nearest.hits()[0].image, stored[i].id.image);
      }
    }
  }
}

TEST(StoreLookup, TheGreatestEffortOnAShortListMatchesExactSearch) {
  StoreRig rig;
  const std::vector<Posting> stored = rig.save_images(kWord, 200, 1);
  const vision::Code code = rig.random_code();
  std::multiset<uint32_t> expected;
  for (const Posting& posting : stored) {
    expected.insert(vision::distance(code, posting.value->code));
  }
  const Nearest nearest = rig.store->look_up({.word = kWord, .code = code, .wanted_hits = 255, .effort = 255});
  EXPECT_TRUE(std::ranges::equal(nearest.hits(), expected, {}, &Hit::distance));
}

TEST(StoreLookup, ARepeatedTextureTakesOneHit) {
  StoreRig rig;
  const vision::Code code = rig.random_code();
  rig.save_images(kWord, 20, 5);
  rig.save(copies_of(code, 7, 1, 300));
  const Nearest nearest = rig.store->look_up({.word = kWord, .code = code});
  ASSERT_EQ(nearest.hits().size(), 4);
  EXPECT_EQ(nearest.hits()[0].image, dht::Key{7});
  EXPECT_EQ(std::ranges::count(nearest.hits(), dht::Key{7}, &Hit::image), 1);
}

TEST(StoreLookup, ThousandsOfRemovedCopiesDoNotHideTheLastOne) {
  StoreRig rig(1, {.min_free_bytes = 0});
  const vision::Code code = rig.random_code();
  rig.save_images(kWord, 20, 5);
  rig.save(copies_of(code, 1, 5000));
  std::vector<Posting> removed;
  for (uint64_t image = 1; image <= 5000; ++image) {
    if (image != 2500) {
      removed.push_back({.id = {dht::Key{image}, 0}});
    }
  }
  rig.save_tombstones(kWord, removed);
  const Nearest nearest = rig.store->look_up({.word = kWord, .code = code});
  EXPECT_EQ(nearest.hits()[0].image, dht::Key{2500});
  EXPECT_GT(nearest.hits()[1].distance, 0);
}

TEST(StoreLookup, DifferentCodesBringBackDifferentCopies) {
  StoreRig rig;
  const vision::Code code = rig.random_code();
  rig.save(copies_of(code, 1, 200));
  std::set<dht::Key> seen;
  for (size_t byte = 0; byte < code.size(); ++byte) {
    vision::Code near = code;
    near[byte] ^= 1;
    const Nearest nearest = rig.store->look_up({.word = kWord, .code = near});
    for (const Hit& hit : nearest.hits()) {
      seen.insert(hit.image);
    }
  }
  EXPECT_GT(seen.size(), 100);
}

TEST(StoreLookup, ACodeSharedByThousandsOfImagesIsSampled) {
  StoreRig rig(1, medium_files());
  const vision::Code code = rig.random_code();
  const std::vector<Posting> others = rig.save_images(kWord, 500, 10);
  rig.save(copies_of(code, 1, 20'000));
  rig.settle();
  const Nearest nearest = rig.store->look_up({.word = kWord, .code = code});
  EXPECT_EQ(std::ranges::count(nearest.hits(), 0, &Hit::distance), 4);
  EXPECT_LT(rig.store->totals().postings_scanned, 1500);
  const auto is_found = [&](const Posting& posting) {
    return rig.store->look_up({.word = kWord, .code = posting.value->code}).hits()[0].distance == 0;
  };
  EXPECT_EQ(std::ranges::count_if(others, is_found), others.size());
}

TEST(StoreLookup, ASwampedCellHidesNoOtherCode) {
  StoreRig rig(1, medium_files());
  const vision::Code code = rig.random_code();
  // The tree is trained on the one code, and so has one cell for all that follows.
  rig.save(copies_of(code, 1, 20'000));
  rig.settle();
  std::vector<vision::Code> others(20);
  for (uint64_t image = 500; vision::Code & other : others) {
    other = rig.random_code();
    dht::Batch batch = copies_of(code, 30'000 + (2 * image), 300);
    batch.add(copies_of(other, 30'400 + (2 * image), 1));
    rig.save(batch);
    image += 500;
  }
  rig.settle();
  for (const vision::Code& other : others) {
    EXPECT_EQ(rig.store->look_up({.word = kWord, .code = other}).hits()[0].distance, 0);
  }
}

TEST(StoreLookup, ACodeBesideAVeryCommonOneIsCutShortAndSaysSo) {
  StoreRig rig(1, medium_files());
  const vision::Code code = rig.random_code();
  vision::Code beside = code;
  beside[0] ^= 1;
  rig.save(copies_of(code, 1, kMostExaminedPostings / 2));
  rig.settle();
  EXPECT_FALSE(rig.store->look_up({.word = kWord, .code = beside}).is_cut_short);
  rig.save(copies_of(code, kMostExaminedPostings, kMostExaminedPostings));
  rig.settle();
  EXPECT_FALSE(rig.store->look_up({.word = kWord, .code = code}).is_cut_short);
  size_t cut_short = 0;
  // The tree's centre is the common code, so only a step in one direction keeps its signature.
  for (size_t byte = 0; byte < 16; ++byte) {
    beside = code;
    beside[byte] ^= 1;
    const Nearest nearest = rig.store->look_up({.word = kWord, .code = beside});
    EXPECT_EQ(nearest.hit_count, 4);
    cut_short += nearest.is_cut_short ? 1 : 0;
    std::vector<Nearest> aside;
    rig.world.run(rig.store->look_up_aside({{.word = kWord, .code = beside}}, &aside));
    EXPECT_EQ(aside.at(0).is_cut_short, nearest.is_cut_short);
  }
  EXPECT_GT(cut_short, 0);
}

class StoreLookupAmongRemovedCopies : public ::testing::TestWithParam<uint8_t> {};

TEST_P(StoreLookupAmongRemovedCopies, FindsThoseThatWereKept) {
  StoreRig rig(1, medium_files());
  vision::Code code = rig.random_code();
  rig.save(copies_of(code, 1, 3000));
  // So many that the removals are not worth rewriting a segment.
  rig.save_images(kWord, 8000, 10);
  rig.settle();
  std::vector<Posting> removed;
  for (uint64_t image = 1; image <= 3000; ++image) {
    if (image % 750 != 0) {
      removed.push_back({.id = {dht::Key{image}, 0}});
    }
  }
  rig.save_tombstones(kWord, removed);
  for (uint8_t& levels : std::span(code).first(8)) {
    levels ^= GetParam();
  }
  const Nearest nearest = rig.store->look_up({.word = kWord, .code = code});
  EXPECT_EQ(std::ranges::count_if(nearest.hits(), [](const Hit& hit) { return hit.distance <= 16; }), 4);
}

INSTANTIATE_TEST_SUITE_P(OfTheSameCodeOrANearOne, StoreLookupAmongRemovedCopies, ::testing::Values(0, 0x11));

TEST(StoreLookup, ALookupForTwinsMissesNoneAmongThousandsWithTheSameCode) {
  StoreRig rig(1, medium_files());
  const vision::Code code = rig.random_code();
  rig.save_images(kWord, 500, 10);
  rig.save(copies_of(code, 1, 20'000));
  rig.save(copies_of(code, 30'000, 6, 5));
  rig.settle();
  const auto images_for = [&](TwinFilter twins) {
    std::vector<uint64_t> images;
    for (const Nearest nearest = rig.store->look_up({.word = kWord, .code = code, .twins = twins});
         const Hit& hit : nearest.hits()) {
      images.push_back(static_cast<uint64_t>(hit.image));
    }
    return images;
  };
  EXPECT_EQ(images_for({.ordinal = 5}), (std::vector<uint64_t>{30'000, 30'001, 30'002, 30'003}));
  EXPECT_EQ(images_for({.first_image = dht::Key{30'004}, .ordinal = 5}), (std::vector<uint64_t>{30'004, 30'005}));
  EXPECT_TRUE(images_for({.ordinal = 6}).empty());
}

TEST(StoreLookup, ABatchGivesTheSameAnswersAsSingleLookups) {
  StoreRig rig;
  rig.save_images(dht::Key{0}, 300, 10);
  rig.save_images(dht::Key{1}, 10, 10);
  std::vector<Lookup> lookups(50);
  std::ranges::generate(lookups, [&] { return Lookup{.word = dht::Key{rig.draw(3)}, .code = rig.random_code()}; });
  std::vector<Nearest> answers(lookups.size());
  rig.store->look_up(lookups, answers);
  for (size_t i = 0; i < lookups.size(); ++i) {
    const Nearest single = rig.store->look_up(lookups[i]);
    EXPECT_TRUE(std::ranges::equal(single.hits(), answers[i].hits()));
    EXPECT_EQ(single.background, answers[i].background);
    EXPECT_EQ(single.hits().empty(), lookups[i].word == dht::Key{2});
  }
}

TEST(StoreLookup, ACrowdedCellIsDividedAlthoughTheListHasHardlyGrown) {
  StoreRig rig(3, medium_files());
  rig.save_images(kWord, 4000, 10);
  rig.settle();
  const auto new_kind_of_code = [&, centre = rig.random_code()] {
    vision::Code code = centre;
    for (int change = 0; change < 8; ++change) {
      code[rig.draw(code.size())] ^= rig.draw(2) == 0 ? 0x10 : 0x01;
    }
    return code;
  };
  const auto scanned_by = [&](int lookups) {
    const uint64_t before = rig.store->totals().postings_scanned;
    for (int i = 0; i < lookups; ++i) {
      rig.store->look_up({.word = kWord, .code = new_kind_of_code()});
    }
    return (rig.store->totals().postings_scanned - before) / lookups;
  };
  dht::Batch batch;
  for (uint64_t image = 0; image < 10'000; ++image) {
    batch.add(copies_of(new_kind_of_code(), image, 1));
  }
  rig.save(batch);
  rig.settle();
  ASSERT_GT(scanned_by(40'000), 3000);
  rig.settle();
  EXPECT_LT(scanned_by(100), 1500);
}

TEST(StoreLookup, SamplesAreLiveAndSpreadOverTheList) {
  StoreRig rig;
  const std::vector<Posting> old_postings = rig.save_images(kWord, 300, 10);
  const std::vector<Posting> new_postings = rig.save_images(kWord, 100, 10);
  rig.save_tombstones(kWord, std::span(old_postings).first(2000));
  const auto count_among = [](const std::vector<vision::Code>& sample, std::span<const Posting> postings) {
    return std::ranges::count_if(
        postings, [&](const Posting& posting) { return std::ranges::count(sample, posting.value->code) > 0; });
  };
  const std::vector<vision::Code> sample = rig.store->sample_codes(kWord, 400);
  EXPECT_EQ(count_among(sample, std::span(old_postings).first(2000)), 0);
  EXPECT_NEAR(count_among(sample, std::span(old_postings).last(1000)), 200, 50);
  EXPECT_NEAR(count_among(sample, new_postings), 200, 50);
  EXPECT_EQ(rig.store->sample_codes(kWord, 5000).size(), 2000);
}

}  // namespace
}  // namespace mosaic::storage::testing
