// Lookups on a spare core, while the store changes.
#include <gtest/gtest.h>

#include <filesystem>

#include "runtime/real/process.h"
#include "storage/store_files.h"
#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{7};

std::vector<Lookup> lookups_of(std::span<const Posting> postings) {
  std::vector<Lookup> lookups;
  for (const Posting& posting : postings) {
    lookups.push_back({.word = kWord, .code = posting.value->code});
  }
  return lookups;
}

dht::Batch batch_of(std::span<const Posting> postings) {
  dht::Batch batch;
  for (const Posting& posting : postings) {
    posting.add_to(batch, kWord);
  }
  return batch;
}

void expect_each_found(std::span<const Posting> postings, std::span<const Nearest> answers) {
  ASSERT_GE(answers.size(), postings.size());
  for (size_t i = 0; i < postings.size(); ++i) {
    ASSERT_GT(answers[i].hit_count, 0) << i;
    EXPECT_EQ(answers[i].hits().front().image, postings[i].id.image) << i;
  }
}

// The spare core reads the lists after one step, and the answers are back after two.
class LookupsAside : public ::testing::Test {
 protected:
  static constexpr Duration kStep = 100s;

  void start(std::span<const Posting> wanted) {
    rig.host.spare_cores().set_habits({.least_wait = kStep, .most_wait = kStep});
    tasks.spawn(rig.store->look_up_aside(lookups_of(wanted), &answers));
  }
  void finish() {
    rig.world.run_for(3 * kStep);
    ASSERT_EQ(tasks.size(), 0);
  }

  StoreRig rig;
  std::vector<Posting> postings = rig.save_images(kWord, 400, 5);
  std::span<const Posting> some = std::span(postings).last(21);
  std::vector<Nearest> answers;
  TaskScope tasks;
};

TEST_F(LookupsAside, AnswerAsThePeersThreadDoes) {
  rig.settle();
  start(some);
  finish();
  const uint64_t scanned_aside = rig.store->totals().postings_scanned;
  expect_each_found(some, answers);
  for (size_t i = 0; i < some.size(); ++i) {
    const Nearest direct = rig.store->look_up(lookups_of(some)[i]);
    EXPECT_TRUE(std::ranges::equal(answers[i].hits(), direct.hits()));
    EXPECT_EQ(answers[i].list_length, direct.list_length);
    EXPECT_EQ(answers[i].background, direct.background);
  }
  EXPECT_EQ(rig.store->totals().postings_scanned, 2 * scanned_aside);
}

TEST_F(LookupsAside, MissNothingThatWasDroppedAndFilledAgainMeanwhile) {
  start(some);
  rig.store->drop({});
  rig.world.run_for(kStep * 3 / 2);
  ASSERT_TRUE(rig.store->apply(batch_of(some)));
  finish();
  expect_each_found(some, answers);
}

TEST_F(LookupsAside, MissNoPostingWhoseNewVersionHasNoCellYet) {
  const Time started = rig.world.now();
  start(some);
  // After two flushes without a lookup, new postings are no longer put into cells.
  rig.save_images(kWord, 400, 5);
  std::vector<Posting> renewed(some.begin(), some.end());
  for (Posting& posting : renewed) {
    posting.version = dht::Version{2};
  }
  rig.world.run_for(kStep - 1ms - (rig.world.now() - started));
  ASSERT_TRUE(rig.store->apply(batch_of(renewed)));
  finish();
  expect_each_found(some, answers);
}

TEST_F(LookupsAside, ReportTheDamageThatTheyMeet) {
  rig.settle();
  rig.crash();
  for (const std::string& file : rig.files(".postings")) {
    rig.host.disk().damage(file, kFileHeaderBytes + 50);
  }
  rig.open();
  ASSERT_TRUE(rig.losses.empty());
  start(postings);
  finish();
  EXPECT_FALSE(rig.losses.empty());
}

TEST_F(LookupsAside, MayOutliveTheStore) {
  start(some);
  tasks.cancel_all();
  rig.store.reset();
  finish();
  EXPECT_TRUE(answers.empty());
}

// The spare core only fetches the pages, and the peer's thread looks once they are there.
class ColdLookupsAside : public LookupsAside {
 protected:
  void SetUp() override {
    rig.settle();
    rig.crash();
    rig.host.disk().set_cached(false);
    rig.open();
    answers.resize(postings.size());
    rig.store->look_up(lookups_of(postings), answers);
    answers.clear();
  }
};

TEST_F(ColdLookupsAside, CoverWhatIsStoredWhileTheyFetch) {
  Posting later = some.front();
  later.id.image = dht::Key{1};
  std::ranges::reverse(later.value->code);
  start({&later, 1});
  rig.world.run_for(kStep * 3 / 2);
  ASSERT_TRUE(rig.store->apply(batch_of({&later, 1})));
  finish();
  expect_each_found({&later, 1}, answers);
}

TEST_F(ColdLookupsAside, FindNothingInAListThatIsDroppedBeforeTheyFetch) {
  start(some);
  rig.store->drop({});
  finish();
  ASSERT_EQ(answers.size(), some.size());
  EXPECT_TRUE(std::ranges::all_of(answers, [](const Nearest& answer) { return answer.hit_count == 0; }));
}

Task<> keep_looking_up(DiskStore* store, std::span<const Posting> wanted, size_t* rounds) {
  for (std::vector<Nearest> answers;; ++*rounds) {
    co_await store->look_up_aside(lookups_of(wanted), &answers);
    expect_each_found(wanted, answers);
  }
}

// Writes until it has caused many flushes, merges and trainings. It renews the wanted postings as it goes.
Task<> keep_writing(real::Process* process, DiskStore* store, std::vector<Posting>* wanted) {
  simulated::SeededRandom random(1);
  for (uint64_t round = 2; round < 150; ++round) {
    std::vector<Posting> postings{(*wanted)[round % wanted->size()]};
    postings.front().version = dht::Version{round};
    while (postings.size() < 60) {
      postings.push_back({{dht::Key{random()}, 0}, dht::Version{1}, PostingValue{index::random_code(random), {}}});
    }
    EXPECT_TRUE(store->apply(batch_of(postings)));
    EXPECT_TRUE(co_await store->sync());
  }
  process->stop();
}

// The thread sanitizer makes this a test of the recalls too.
TEST(LookupsOnRealThreads, FindTheirPostingsWhileTheListIsWrittenAndMerged) {
  std::string folder = std::filesystem::temp_directory_path() / "mosaic-test-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  size_t rounds = 0;
  {
    real::Process process({.data = folder, .listen = {.host = 0x7f000001}, .cores = 3});
    DiskStore store(process.runtime(), small_files());
    simulated::SeededRandom random(2);
    std::vector<Posting> wanted;
    while (wanted.size() < 20) {
      wanted.push_back({{dht::Key{random()}, 0}, dht::Version{1}, PostingValue{index::random_code(random), {}}});
    }
    ASSERT_TRUE(store.apply(batch_of(wanted)));
    TaskScope tasks;
    tasks.spawn(keep_looking_up(&store, wanted, &rounds));
    tasks.spawn(keep_looking_up(&store, wanted, &rounds));
    tasks.spawn(keep_writing(&process, &store, &wanted));
    process.run();
  }
  std::filesystem::remove_all(folder);
  EXPECT_GT(rounds, 0);
}

}  // namespace
}  // namespace mosaic::storage::testing
