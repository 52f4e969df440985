// Syncs, giving space back, and the limits of the disk.
#include "runtime/hash.h"
#include "storage/merge_policy.h"
#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};
const std::string kRecord(3000, 'r');

TEST(StoreSync, OneDiskSyncServesAllWhoWait) {
  StoreRig rig;
  ASSERT_TRUE(rig.sync());
  const uint64_t before = rig.host.disk().syncs();
  std::vector<Future<bool>> waiting;
  for (uint64_t key = 0; key < 50; ++key) {
    ASSERT_TRUE(rig.store->apply(batch_of(dht::Key{key}, "l", 1, "x")));
    waiting.push_back(rig.store->sync());
  }
  for (Future<bool>& synced : waiting) {
    EXPECT_TRUE(rig.world.run(std::move(synced)));
  }
  EXPECT_EQ(rig.host.disk().syncs(), before + 1);

  rig.save(batch_of(dht::Key{1}, "l", 1, "x"));
  EXPECT_EQ(rig.host.disk().syncs(), before + 1) << "a repeat needs no write";
}

TEST(StoreSync, NothingIsAcknowledgedAfterAFailureUntilAllIsSavedAgain) {
  StoreRig rig;
  rig.save_images(kWord, 5, 10);
  rig.host.disk().set_failing(true);
  const dht::Batch doubtful = batch_of(kWord, "l", 1, "written when the sync failed");
  ASSERT_TRUE(rig.store->apply(doubtful));
  EXPECT_FALSE(rig.sync());
  rig.world.run_for(1min);
  EXPECT_FALSE(rig.store->apply(batch_of(kWord, "m", 1, "x")));
  EXPECT_EQ(rig.store->room_bytes(), 0);
  EXPECT_LE(rig.files(".log").size(), 3);

  rig.host.disk().set_failing(false);
  EXPECT_FALSE(rig.sync());
  rig.settle();
  rig.save(doubtful);
  rig.cut_power();
  rig.open();
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(StoreSync, TheFirstRetryAfterAFullDiskIsFreedSavesEverything) {
  for (Duration full_for = 1s; full_for < 40s; full_for += 3s) {
    StoreRig rig;
    rig.save_images(kWord, 5, 10);
    rig.host.disk().set_capacity(0);
    const dht::Batch doubtful = batch_of(kWord, "l", 1, "written when the disk was full");
    ASSERT_TRUE(rig.store->apply(doubtful));
    ASSERT_FALSE(rig.sync());
    rig.world.run_for(full_for);
    rig.host.disk().set_capacity(1 << 30);
    rig.world.run_for(8500ms);
    ASSERT_TRUE(rig.sync()) << "full for " << full_for / 1s << " s";
    merge_into(rig.model, doubtful);
    rig.cut_power();
    rig.open();
    EXPECT_TRUE(rig.contents() == rig.model);
  }
}

TEST(StoreNotes, SurviveCheckpointsAndAreErasedByAnEmptyValue) {
  StoreRig rig;
  rig.store->put_note("vote", "old");
  rig.store->put_note("erased", "x");
  rig.save_images(kWord, 100, 10);
  rig.store->put_note("vote", "new");
  rig.store->put_note("erased", "");
  ASSERT_TRUE(rig.sync());
  rig.cut_power();
  rig.open();
  EXPECT_EQ(rig.store->notes(), (std::map<std::string, std::string, std::less<>>{{"vote", "new"}}));
}

TEST(StoreSpace, RemovedPostingsAndThenTheirTombstonesLeaveTheDisk) {
  StoreRig rig;
  const std::vector<Posting> postings = rig.save_images(kWord, 1000, 10);
  rig.settle();
  const uint64_t full = rig.host.disk().used_bytes();
  EXPECT_LT(full, 125 * postings.size());
  EXPECT_NEAR(rig.store->bytes_in({}), full, full / 10);

  rig.save_tombstones(kWord, std::span(postings).first(9000));
  rig.settle();
  EXPECT_LT(rig.host.disk().used_bytes(), full * 2 / 5);
  rig.world.run_for(23h + 50min);
  EXPECT_TRUE(rig.contents() == rig.model);

  rig.world.run_for(20min);
  EXPECT_LT(rig.host.disk().used_bytes(), full / 7);
  rig.restart();
  std::erase_if(rig.model, [](const auto& entry) { return entry.second.second.empty(); });
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(StoreSpace, ACalendarThatJumpsAheadExpiresNoTombstone) {
  StoreRig rig;
  const std::vector<Posting> postings = rig.save_images(kWord, 1000, 10);
  rig.save_tombstones(kWord, postings);
  rig.settle();
  rig.host.clock().set_calendar_error(24h);
  rig.restart();
  rig.settle();
  EXPECT_EQ(rig.store->version_of(kWord, PostingName(postings[0].id).view()), dht::Version{2});
}

TEST(StoreSpace, AnExpiredTombstoneStaysWhileItHidesAnOlderRow) {
  StoreOptions options = small_files();
  options.tombstone_lifetime = 1s;
  StoreRig rig(1, options);
  const std::vector<Posting> postings = rig.save_images(kWord, 1000, 10);
  rig.settle();
  rig.save_tombstones(kWord, std::span(postings).first(100));
  rig.settle();
  rig.restart();
  EXPECT_EQ(rig.store->list_length(kWord), 9900);
  EXPECT_EQ(rig.store->version_of(kWord, PostingName(postings[0].id).view()), dht::Version{2});
}

TEST(StoreSpace, AFinalFateDeletesTheListForGood) {
  StoreRig rig;
  rig.save_images(kWord, 500, 10);
  rig.save(batch_of(kWord, kEndingName, ~uint64_t{0}, "plan"));
  rig.save_images(kWord, 5, 10);
  rig.settle();
  EXPECT_LT(rig.host.disk().used_bytes(), 2000);
  rig.restart();
  rig.save_images(kWord, 5, 10);
  EXPECT_EQ(rig.contents().size(), 1);
  EXPECT_TRUE(rig.store->lists_in({}).empty());
}

TEST(StoreSpace, APowerCutNeverKeepsAListsDeletionWithoutItsFate) {
  for (uint64_t seed = 1; seed <= 1500; ++seed) {
    StoreRig rig(seed);
    rig.save_images(kWord, 2, 10);
    rig.settle();
    rig.save_images(kWord, 1, 10);
    ASSERT_TRUE(rig.store->apply(batch_of(dht::Key{1}, "r", 1, std::string(rig.options.log_file_bytes, 'r'))));
    if (seed % 2 == 0) {
      rig.world.run_for(Duration(rig.draw(3000)));
    }
    ASSERT_TRUE(rig.store->apply(batch_of(kWord, kEndingName, ~uint64_t{0}, "plan")));
    if (seed % 4 < 2) {
      std::ignore = rig.store->sync();
    }
    rig.world.run_for(Duration(rig.draw(seed % 3 == 0 ? 8000 : 1000)));
    rig.cut_power();
    rig.open();
    ASSERT_EQ(rig.store->list_length(kWord), rig.store->version_of(kWord, kEndingName) ? 0 : 30) << "seed " << seed;
  }
}

TEST(StoreSpace, SupersededAndDroppedValuesLeaveTheDisk) {
  StoreRig rig;
  for (uint64_t version = 1; version <= 4; ++version) {
    for (uint64_t i = 0; i < 256; ++i) {
      rig.save(batch_of(dht::Key{(i * 37) << 56}, "r", 1 + rig.draw(version), kRecord));
    }
  }
  rig.settle();
  EXPECT_LT(rig.host.disk().used_bytes(), 256 * kRecord.size() * 13 / 10);
  const dht::Range dropped = dht::Range().upper_half();
  EXPECT_NEAR(rig.store->bytes_in(dropped), 128 * kRecord.size(), 128 * 100);

  rig.store->drop(dropped);
  EXPECT_EQ(rig.store->bytes_in(dropped), 0);
  rig.settle();
  EXPECT_LT(rig.host.disk().used_bytes(), 128 * kRecord.size() * 13 / 10);
  rig.restart();
  EXPECT_EQ(rig.store->count_of_kind('r'), 128);
}

TEST(StoreSpace, ManyShortListsShareFewFiles) {
  StoreRig rig(1, {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024});
  for (int round = 0; round < 10; ++round) {
    for (uint64_t word = 0; word < 500; ++word) {
      rig.save_images(dht::Key{word}, 1, 6);
    }
  }
  rig.settle();
  EXPECT_LT(rig.host.disk().list().size(), 40);
  EXPECT_LT(rig.host.disk().used_bytes(), 30'000 * 170);
}

TEST(StoreSpace, AnIdleStoreSleepsUntilItsScrub) {
  StoreRig rig;
  rig.save_images(kWord, 500, 10);
  rig.settle();
  int events = 0;
  const auto count_event = [&] { return ++events < 0; };
  ASSERT_FALSE(rig.world.run_until(count_event, 1ms));
  const int without_store = std::exchange(events, 0);
  ASSERT_FALSE(rig.world.run_until(count_event, 11h));
  EXPECT_EQ(events, without_store);
}

class StoreLimit : public ::testing::TestWithParam<bool> {};

TEST_P(StoreLimit, StopsGrowthButNotRemovals) {
  constexpr uint64_t kLimit = uint64_t{2} << 20;
  constexpr uint64_t kKeptFree = uint64_t{1} << 20;
  const bool by_free_space = GetParam();
  StoreOptions options = small_files();
  (by_free_space ? options.min_free_bytes : options.max_disk_bytes) = by_free_space ? kKeptFree : kLimit;
  StoreRig rig(1, options);
  if (by_free_space) {
    rig.host.disk().set_capacity(kLimit + kKeptFree);
  }

  std::vector<Posting> postings;
  while (rig.store->room_bytes() > 0) {
    std::ranges::copy(rig.save_images(kWord, 1, 20), std::back_inserter(postings));
    ASSERT_LE(rig.host.disk().used_bytes(), kLimit);
  }
  EXPECT_GT(rig.host.disk().used_bytes(), kLimit / 2);
  for (uint64_t key = 0; rig.store->apply(batch_of(dht::Key{key}, "r", 1, kRecord)); ++key) {
    ASSERT_TRUE(rig.sync());
    rig.settle();
    ASSERT_LE(rig.host.disk().used_bytes(), kLimit);
  }
  dht::Batch new_posting;
  Posting{{dht::Key{1}, 0}, dht::Version{1}, PostingValue{}}.add_to(new_posting, kWord);
  EXPECT_FALSE(rig.store->apply(new_posting));
  EXPECT_TRUE(rig.store->apply(batch_of(dht::Key{0}, "r", 1, kRecord))) << "a repeat takes no room";
  dht::Batch publish = batch_of(dht::Key{1'000'000}, "b", 1, kRecord);
  publish.add(batch_of(dht::Key{1'000'000}, "l", 1, "a listing"));
  EXPECT_FALSE(rig.store->apply(publish));
  EXPECT_FALSE(rig.store->get(dht::Key{1'000'000}, "l")) << "it would be live without its body";
  dht::Batch illustrated = batch_of(dht::Key{1'000'001}, "l", 1, "a listing");
  illustrated.add(batch_of(dht::Key{1'000'001}, "v", 1, kRecord));
  illustrated.add(batch_of(dht::Key{1'000'002}, "l", 1, "a removal"));
  EXPECT_FALSE(rig.store->apply(illustrated));
  EXPECT_FALSE(rig.store->get(dht::Key{1'000'001}, "l")) << "it would hide the earlier thumbnail";
  EXPECT_TRUE(rig.store->get(dht::Key{1'000'002}, "l"));

  rig.store->put_note("vote", "x");
  rig.save(batch_of(kWord, "l", 1, "a removal"));
  for (size_t first = 0; first + 100 <= postings.size(); first += 100) {
    rig.save_tombstones(kWord, std::span(postings).subspan(first, 100));
  }
  rig.settle();
  EXPECT_GT(rig.store->room_bytes(), 0);
  EXPECT_TRUE(rig.store->apply(new_posting));
}

TEST(StoreSpace, ARecordThatBeginsToFitIsTakenWhole) {
  StoreOptions options = small_files();
  options.max_disk_bytes = uint64_t{2} << 20;
  StoreRig rig(1, options);
  bool is_taken = true;
  for (uint64_t number = 0; is_taken; ++number) {
    const dht::Key key{number};
    dht::Batch publish = batch_of(key, "b", 1, std::string(30'000, 'b'));
    publish.add(batch_of(key, "v", 1, kRecord));
    const bool has_room = rig.store->bytes_until_full() > 0;
    is_taken = rig.store->apply(publish);
    ASSERT_EQ(is_taken, has_room);
    ASSERT_EQ(rig.store->get(key, "b").has_value(), has_room);
    ASSERT_TRUE(rig.sync());
    rig.settle();
  }
}

// With the logs and batches of a real peer, and images spread over many lists and records.
class SmallStore : public ::testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint16_t kPostings = 300;
  static constexpr uint64_t kWords = 40;

  // Version 2 removes it.
  dht::Batch image(uint64_t number, uint64_t version) {
    const dht::Key key{hash64(bytes_of(number))};
    dht::Batch batch = batch_of(key, "b", version, std::string(version == 1 ? 20'000 : 0, 'b'));
    for (uint16_t ordinal = 0; ordinal < kPostings; ++ordinal) {
      const std::optional value = version == 1 ? std::optional(PostingValue{rig.random_code(), {}}) : std::nullopt;
      Posting{{key, ordinal}, dht::Version{version}, value}.add_to(batch, dht::Key{ordinal % kWords});
    }
    return batch;
  }

  void run_for(Duration time) {
    std::ignore = rig.world.run_until(
        [this] {
          peak = std::max(peak, rig.host.disk().used_bytes());
          return false;
        },
        time);
  }

  void sync() {
    const Future<bool> synced = rig.store->sync();
    while (!synced.await_ready()) {
      run_for(1ms);
    }
  }

  // Returns how many images it took.
  uint64_t fill(uint64_t first = 0) {
    uint64_t number = first;
    for (int refusals = 0; refusals < 10; ++number) {
      refusals = rig.store->apply(image(number, 1)) ? 0 : refusals + 1;
      sync();
      run_for(refusals * 1s);
    }
    return number;
  }

  StoreRig rig{1, {.max_disk_bytes = GetParam()}};
  uint64_t peak = 0;
};

TEST_P(SmallStore, KeepsWithinItsLimitWhileItIsFilledAndEmptied) {
  const uint64_t images = fill();
  EXPECT_GT(rig.store->bytes_in({}), GetParam() * 2 / 5);
  for (uint64_t round = 0; round < 10; ++round) {
    for (uint64_t number = round; number < images; number += 10) {
      ASSERT_TRUE(rig.store->apply(image(number, 2)));
      sync();
    }
    run_for(round < 2 ? 30s : 0s);
  }
  run_for(30s);
  EXPECT_LE(peak, GetParam());
  EXPECT_LT(rig.host.disk().used_bytes(), GetParam() / 3);
}

TEST_P(SmallStore, KeepsWithinItsLimitWithoutItsTrees) {
  const uint64_t images = fill();
  run_for(30s);
  const uint64_t postings = rig.store->totals().postings;
  rig.crash();
  ASSERT_EQ(rig.files(".cells").empty(), postings < kWords * kLeastTrainedLength);
  for (const std::string& tree : rig.files(".cells")) {
    rig.host.disk().damage(tree, 100);
  }
  rig.open();
  run_for(30s);
  EXPECT_EQ(rig.store->totals().postings, postings);
  for (uint64_t number = 0; number < images; number += 3) {
    ASSERT_TRUE(rig.store->apply(image(number, 2)));
    sync();
  }
  run_for(60s);
  EXPECT_LE(peak, GetParam());
}

TEST_P(SmallStore, HasAReserveThatIsWithinItsLimitToo) {
  uint64_t number = fill();
  ASSERT_EQ(rig.store->bytes_until_full(), 0);
  EXPECT_TRUE(rig.store->needs_room(image(number, 1)));
  EXPECT_FALSE(rig.store->needs_room(image(0, 1)) || rig.store->needs_room(image(0, 2)));
  const uint64_t full = rig.store->bytes_in({});
  for (int refusals = 0; refusals < 10; ++number) {
    refusals = rig.store->apply_from_reserve(image(number, 1)) ? 0 : refusals + 1;
    run_for(refusals * 1s);
  }
  EXPECT_GT(rig.store->bytes_in({}) - full, GetParam() / 64);
  for (uint64_t removed = 0; removed < number; ++removed) {
    ASSERT_TRUE(rig.store->apply(image(removed, 2)));
    sync();
  }
  run_for(30s);
  EXPECT_LE(peak, GetParam());
}

// Can hold one job back, as a busy machine does to a thread of low priority.
class StarvedWorkers final : public Workers {
 public:
  explicit StarvedWorkers(Runtime& runtime) : runtime_(runtime), timer_(runtime.clock) {}

  void delay_next_job(Duration delay) { delay_ = delay; }

  Future<> run(std::function<void()> work) override {
    if (delay_ == Duration::zero()) {
      return runtime_.workers.run(std::move(work));
    }
    const Promise<> done(runtime_.clock);
    timer_.set(runtime_.clock.now() + std::exchange(delay_, {}), [work = std::move(work), done] {
      work();
      done.set();
    });
    return done.future();
  }

 private:
  Runtime& runtime_;
  Timer timer_;
  Duration delay_{};
};

TEST_P(SmallStore, KeepsWithinItsLimitWhileACheckpointIsSlow) {
  const uint64_t images = fill();
  rig.crash();
  Runtime& host = rig.host.runtime();
  StarvedWorkers workers(host);
  Runtime runtime{host.clock, host.random, host.network, host.disk, workers, host.spare_cores, host.log};
  rig.store.emplace(runtime, rig.options);
  run_for(30s);

  workers.delay_next_job(30s);
  for (uint64_t number = 0; number < images; number += 6) {
    EXPECT_TRUE(rig.store->apply(image(number, 2)));
  }
  run_for(60s);
  EXPECT_LE(peak, GetParam());
  EXPECT_GT(rig.store->bytes_until_full(), 0);
  rig.crash();
}

INSTANTIATE_TEST_SUITE_P(Limits, SmallStore, ::testing::Values(1 << 20, 10'000'000, 50'000'000));

INSTANTIATE_TEST_SUITE_P(ByFreeSpace, StoreLimit, ::testing::Bool());

}  // namespace
}  // namespace mosaic::storage::testing
