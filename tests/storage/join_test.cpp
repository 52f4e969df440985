// Joining the files of values.
#include "runtime/hash.h"
#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

dht::Batch record(uint64_t number, uint64_t version = 1) {
  return batch_of(dht::Key{hash64(bytes_of(number))}, "r", version,
                  std::string(3000, static_cast<char>(number + version)));
}

TEST(ValueJoins, FilesAreFewAndEachValueIsWrittenOnceMore) {
  StoreRig rig;
  constexpr uint64_t kRecords = 2000;
  for (uint64_t number = 0; number < kRecords; ++number) {
    rig.save(record(number));
  }
  rig.settle();
  const uint64_t logs = kRecords * 3000 / rig.options.log_file_bytes;
  EXPECT_LT(rig.files(".values").size(), logs / 5);
  EXPECT_LT(rig.store->totals().bytes_written, kRecords * 3000 * 7 / 2);
  rig.restart();
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(ValueJoins, NoDropOrWriteBesideAJoinIsUndoneByAPowerCut) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    StoreRig rig(seed);
    const uint64_t records = 40 + rig.draw(12);
    for (uint64_t number = 0; number < records; ++number) {
      rig.save(record(number));
    }
    for (uint64_t version = 2; version < 5; ++version) {
      rig.world.run_for(Duration(rig.draw(3000)));
      const dht::Range range = dht::Range::around(dht::Key{rig.world.random()()}, static_cast<uint8_t>(rig.draw(5)));
      rig.store->drop(range);
      std::erase_if(rig.model, [&](const auto& entry) { return range.contains(entry.first.first); });
      rig.save(record(rig.draw(records), version));
    }
    rig.world.run_for(seed % 2 == 0 ? 30s : Duration(rig.draw(10'000)));
    ASSERT_TRUE(rig.contents() == rig.model);
    rig.cut_power();
    rig.open();
    ASSERT_TRUE(rig.contents() == rig.model);
  }
}

// With so many names, a join takes several turns to list its entries.
TEST(ValueJoins, ADropAtAnyStepOfAJoinLasts) {
  StoreRig rig(1, {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024});
  dht::Batch batch;
  for (uint64_t number = 0; number < 9000; ++number) {
    batch.add(batch_of(kLastKey, "z" + std::to_string(number), 1, ""));
  }
  rig.save(std::exchange(batch, {}));
  rig.settle();
  for (uint64_t number = 0; number < 40; ++number) {
    rig.save(record(number));
  }
  rig.settle();
  for (uint64_t number = 0; number < 20; ++number) {
    rig.save(record(number, 2));
  }
  rig.crash();
  const simulated::MemoryDisk::Snapshot wasteful = rig.host.disk().snapshot();
  // Too little to have the joined file written again.
  const dht::Range dropped = dht::Range::around((*record(30).begin()).key, dht::Range::kMaxDepth);
  std::erase_if(rig.model, [&](const auto& entry) { return dropped.contains(entry.first.first); });
  bool is_before_the_end = true;
  for (int steps = 0; is_before_the_end; ++steps) {
    rig.host.disk().restore(wasteful);
    rig.open();
    is_before_the_end = rig.world.run_until([left = steps]() mutable { return left-- <= 0; }, 1s);
    rig.store->drop(dropped);
    rig.world.run_for(1s);
    ASSERT_TRUE(rig.sync());
    // The log's drop must be gone, since replaying it would hide a mistake.
    rig.world.run(rig.store->close(1));
    rig.restart();
    ASSERT_TRUE(rig.contents() == rig.model) << steps;
    rig.crash();
  }
}

TEST(ValueJoins, NamesOfAnyLengthComeBackWhateverTheyShare) {
  StoreRig rig;
  for (int entry = 0; entry < 3000; ++entry) {
    std::string name(rig.draw(dht::kMaxNameBytes + 1), rig.draw(4) == 0 ? '\0' : 'n');
    if (!name.empty()) {
      name[rig.draw(name.size())] = 'x';
    }
    const size_t size = rig.draw(500) == 0 ? dht::kMaxValueBytes : rig.draw(3);
    rig.save(batch_of(dht::Key{rig.draw(3)}, name, rig.draw(3), std::string(size, 'v')));
  }
  rig.settle();
  rig.restart();
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(ValueJoins, ADamagedValueIsReportedAndCostsNoOther) {
  StoreRig rig;
  for (uint64_t number = 0; number < 20; ++number) {
    rig.save(record(number));
  }
  rig.settle();
  rig.crash();
  rig.host.disk().damage(rig.files(".values").at(0), 100);
  rig.open();
  for (uint64_t number = 20; number < 200; ++number) {
    rig.save(record(number));
  }
  rig.settle();
  ASSERT_EQ(rig.losses.size(), 1);
  EXPECT_EQ(std::erase_if(rig.model, [&](const auto& entry) { return rig.losses[0].contains(entry.first.first); }), 1);
  rig.restart();
  EXPECT_TRUE(rig.contents() == rig.model);
  EXPECT_EQ(rig.losses.size(), 1);
}

}  // namespace
}  // namespace mosaic::storage::testing
