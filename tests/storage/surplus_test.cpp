// Erasing single entries of a stale copy from the real store.
#include "dht/replication/surplus.h"

#include <gtest/gtest-spi.h>

#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

using dht::Surplus;

constexpr dht::Key kWord{42};

// Takes them out of the model.
Surplus every_third_entry(StoreRig& rig) {
  Surplus surplus;
  int count = 0;
  std::erase_if(rig.model, [&](const auto& stored) {
    if (++count % 3 == 0) {
      surplus.add({stored.first.first, stored.first.second, stored.second.first, {}}, std::nullopt);
    }
    return count % 3 == 0;
  });
  return surplus;
}

TEST(StoreSurplus, StaysErasedAndTheRestStaysStored) {
  for (const bool settles : {false, true}) {
    StoreRig rig;
    rig.save_images(kWord, 300, 20);
    rig.save_images(dht::Key{43}, 3, 1);
    for (uint64_t key = 40; key < 60; ++key) {
      rig.save(batch_of(dht::Key{key}, "l", 1, std::string(3000, 'l')));
    }
    rig.settle();
    EXPECT_EQ(every_third_entry(rig).erase(*rig.store, {}, std::nullopt), Surplus::Outcome::erased);
    EXPECT_TRUE(rig.contents() == rig.model);
    ASSERT_TRUE(rig.sync());
    if (settles) {
      rig.settle();
    }
    rig.cut_power();
    rig.open();
    EXPECT_TRUE(rig.contents() == rig.model);
  }
}

// An open bug: journal/bugs/old-lone-copy-is-erased-before-its-fill.md.
TEST(StoreSurplus, APowerCutBeforeTheSyncLosesNothingElse) {
  bool stays = true;
  for (uint64_t seed = 1; seed <= 100 && stays; ++seed) {
    StoreRig rig(seed, {.min_free_bytes = 0});
    rig.save_images(kWord, 100, 20);
    ASSERT_EQ(every_third_entry(rig).erase(*rig.store, {}, std::nullopt), Surplus::Outcome::erased);
    std::ignore = rig.store->sync();
    rig.world.run_for(rig.draw(1000) * 1us);
    rig.cut_power();
    rig.open();
    stays = std::ranges::includes(rig.contents(), rig.model);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays), "stays");
}

// The same open bug. The log hands a long list to the disk in parts.
TEST(StoreSurplus, AKillBeforeTheSyncLosesNothingElse) {
  StoreRig rig(1, {.min_free_bytes = 0});
  rig.save_images(kWord, 1000, 20);
  ASSERT_EQ(every_third_entry(rig).erase(*rig.store, {}, std::nullopt), Surplus::Outcome::erased);
  rig.restart();
  const bool stays = std::ranges::includes(rig.contents(), rig.model);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays), "stays");
}

TEST(StoreSurplus, NothingGoesIfTheRestCouldNotBeStoredAgain) {
  StoreOptions options = small_files();
  options.max_disk_bytes = uint64_t{2} << 20;
  StoreRig rig(1, options);
  while (rig.store->bytes_until_full() > options.max_disk_bytes / 2) {
    rig.save_images(kWord, 10, 10);
    rig.settle();
  }
  const Model before = rig.model;
  EXPECT_EQ(every_third_entry(rig).erase(*rig.store, {}, std::nullopt), Surplus::Outcome::no_room);
  EXPECT_TRUE(rig.contents() == before);
}

}  // namespace
}  // namespace mosaic::storage::testing
