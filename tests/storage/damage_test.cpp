#include <algorithm>

#include "storage/store_files.h"
#include "tests/open_bug.h"
#include "tests/storage/digests.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};

using Snapshot = simulated::MemoryDisk::Snapshot;

void edit_file(StoreRig& rig, const std::string& name, const std::function<void(std::string&)>& edit) {
  Snapshot files = rig.host.disk().snapshot();
  std::string bytes = *files.at(name);
  edit(bytes);
  files[name] = std::make_shared<const std::string>(std::move(bytes));
  rig.host.disk().restore(files);
}

// Three entries in the log alone, after which the store is down.
std::string log_of_three(StoreRig& rig) {
  for (const std::string_view name : {"first", "second", "third"}) {
    rig.save(batch_of(kWord, name, 1, name));
  }
  rig.crash();
  return rig.files(".log").at(0);
}

std::vector<std::string> names_stored(StoreRig& rig) {
  std::vector<std::string> names;
  for (const auto& [place, stored] : rig.contents()) {
    names.push_back(place.second);
  }
  return names;
}

// Segments with overriding rows and tombstones, a trained tree and value files, with nothing left in the log.
std::vector<Posting> fill(StoreRig& rig) {
  std::vector<Posting> postings = rig.save_images(kWord, 200, 8);
  rig.settle();
  rig.save_tombstones(kWord, std::span(postings).last(40));
  postings.resize(postings.size() - 40);
  for (uint64_t key = 0; key < 20; ++key) {
    rig.save(batch_of(dht::Key{key}, "r", 1, std::string(300, static_cast<char>(key))));
  }
  rig.settle();
  return postings;
}

void refill(StoreRig& rig) {
  dht::Batch all;
  for (const auto& [place, stored] : rig.model) {
    all.add({place.first, place.second, stored.first, stored.second});
  }
  rig.save(all);
}

constexpr uint64_t kRun = 7;

TEST(StoreDamage, AClosingMarkCountsForOneOpening) {
  for (const bool ends_its_checkpoint : {false, true}) {
    StoreRig rig;
    fill(rig);
    rig.world.run(rig.store->close(kRun));
    rig.cut_power();
    rig.open();
    EXPECT_EQ(rig.store->closed_by(), kRun);
    ASSERT_TRUE(rig.sync());
    if (ends_its_checkpoint) {
      rig.settle();
    }
    rig.restart();
    EXPECT_EQ(rig.store->closed_by(), 0);
  }
}

TEST(StoreDamage, AClosingMarkHidesNoLoss) {
  StoreRig rig;
  fill(rig);
  rig.save(batch_of(kWord, "last", 1, "last"));
  rig.world.run(rig.store->close(kRun));
  rig.crash();
  const Snapshot closed = rig.host.disk().snapshot();
  for (const auto& [name, bytes] : closed) {
    for (size_t at = 0; at < bytes->size(); at += 1 + (bytes->size() / 20)) {
      std::string changed = *bytes;
      changed[at] ^= 4;
      for (const std::string& harmed : {changed, bytes->substr(0, at)}) {
        Snapshot files = closed;
        files[name] = std::make_shared<const std::string>(harmed);
        std::erase_if(files, [](const auto& file) { return file.second->empty(); });
        rig.host.disk().restore(files);
        rig.losses.clear();
        rig.open();
        EXPECT_TRUE(rig.store->closed_by() == 0 || rig.contents() == rig.model || !rig.losses.empty()) << name << at;
        rig.crash();
      }
    }
  }
}

TEST(StoreDamage, AClosingMarkCountsOnlyOnceTheEarlierLogIsNotNeeded) {
  StoreRig rig;
  rig.save(batch_of(kWord, "last", 1, "last"));
  const std::string earlier = rig.files(".log").at(0);
  std::vector<Snapshot> steps;
  {
    TaskScope closing;
    closing.spawn(rig.store->close(kRun));
    const auto is_closed = [&] {
      steps.push_back(rig.host.disk().snapshot());
      return closing.size() == 0;
    };
    ASSERT_TRUE(rig.world.run_until(is_closed, 10s));
  }
  for (Snapshot& files : steps) {
    rig.crash();
    files.erase(earlier);
    rig.host.disk().restore(files);
    rig.open();
    EXPECT_TRUE(rig.store->closed_by() == 0 || rig.contents() == rig.model);
  }
}

TEST(StoreDamage, ALossAfterClosingTakesTheMarkBack) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  edit_file(rig, rig.files(".values").at(0), [](std::string& bytes) { bytes[100] ^= 4; });
  rig.open();
  rig.world.run(rig.store->close(kRun));
  ASSERT_TRUE(rig.losses.empty());
  ASSERT_NE(rig.contents(), rig.model);
  rig.settle();
  rig.restart();
  EXPECT_EQ(rig.store->closed_by(), 0);
}

TEST(StoreDamage, ATornLogLosesOnlyItsLastWriteAndIsNoFault) {
  for (size_t cut = 1; cut < 45; ++cut) {
    StoreRig rig;
    edit_file(rig, log_of_three(rig), [&](std::string& bytes) { bytes.resize(bytes.size() - cut); });
    rig.open();
    EXPECT_EQ(names_stored(rig), (std::vector<std::string>{"first", "second"}));
    EXPECT_EQ(rig.store->totals().damage_found, 0);
  }
}

TEST(StoreDamage, DamageInTheMiddleOfTheLogIsReportedAndSparesLaterWrites) {
  for (size_t back = 0; back < 35; ++back) {
    StoreRig rig;
    edit_file(rig, log_of_three(rig), [&](std::string& bytes) { bytes[bytes.find("second") - back] ^= 4; });
    rig.open();
    EXPECT_EQ(names_stored(rig), (std::vector<std::string>{"first", "third"}));
    EXPECT_EQ(rig.store->totals().damage_found, 1);
  }
}

// The manifests before the last lack its new files, and name files that have been removed.
TEST(StoreDamage, NoBadPageOfTheLogCostsWhatIsInOtherFiles) {
  constexpr size_t kPage = 4096;
  for (const bool stops_cleanly : {false, true}) {
    StoreRig rig(1, {.min_free_bytes = 0, .log_file_bytes = 64 * kPage});
    fill(rig);
    if (stops_cleanly) {
      rig.save(batch_of(kWord, "last", 1, "last"));
      rig.world.run(rig.store->close(kRun));
    } else {
      rig.save_images(kWord, 400, 8);
      rig.world.run_for(10min);
    }
    rig.crash();
    const Snapshot intact = rig.host.disk().snapshot();
    const std::string log = rig.files(".log").at(0);
    // A manifest can lie anywhere in a page.
    for (size_t at = 0; at < intact.at(log)->find_last_not_of('\0'); at += 61) {
      rig.host.disk().restore(intact);
      edit_file(rig, log, [&](std::string& bytes) {
        std::ranges::fill(std::span(bytes).subspan(at, std::min(kPage, bytes.size() - at)), '\xff');
      });
      rig.open();
      ASSERT_TRUE(rig.contents() == rig.model) << "from byte " << at << ", clean stop " << stops_cleanly;
      rig.crash();
    }
  }
}

TEST(StoreDamage, NorDoesOneCostTheNotes) {
  constexpr size_t kPage = 4096;
  StoreRig rig(1, {.min_free_bytes = 0});
  rig.store->put_note("vote", "cast");
  rig.world.run(rig.store->close(kRun));
  rig.restart();
  ASSERT_TRUE(rig.store->notes().contains("vote"));
  rig.settle();
  rig.crash();
  edit_file(rig, rig.files(".log").at(0), [](std::string& bytes) { std::fill_n(bytes.begin(), kPage, '\0'); });
  rig.open();
  EXPECT_EQ(rig.store->totals().damage_found, 1);
  expect_open_bug("one-page-holds-both-copies-of-the-notes", rig.store->notes().contains("vote"));
}

TEST(StoreDamage, AFrameInTheWrongPlaceIsNotTakenForOne) {
  StoreRig rig;
  rig.store->put_note("vote", "old");
  ASSERT_TRUE(rig.sync());
  const std::string log = rig.files(".log").at(0);
  const std::string earlier = *rig.host.disk().snapshot().at(log);
  rig.store->put_note("vote", "new");
  ASSERT_TRUE(rig.sync());
  rig.crash();
  edit_file(rig, log, [&](std::string& bytes) { bytes += earlier; });
  rig.open();
  EXPECT_EQ(rig.store->notes().at("vote"), "new");
}

TEST(StoreDamage, ANewerFormatIsRefusedAndLeftAlone) {
  StoreRig rig;
  edit_file(rig, log_of_three(rig),
            [](std::string& bytes) { bytes.replace(0, kFileHeaderBytes, file_header(kStoreFormatVersion + 1)); });
  const Snapshot before = rig.host.disk().snapshot();
  try {
    rig.open();
    ADD_FAILURE() << "the store opened";
  } catch (const std::runtime_error& error) {
    EXPECT_NE(std::string_view(error.what()).find("newer Mosaic"), std::string_view::npos);
  }
  rig.settle();
  EXPECT_EQ(rig.host.disk().snapshot(), before);
}

// A file is mapped more than once, and a limit on memory can refuse any of those.
TEST(StoreDamage, AFileThatCannotBeReadEndsTheStartAndIsLeftAlone) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  const Snapshot before = rig.host.disk().snapshot();
  for (size_t refused = 0; refused < 2 * before.size(); ++refused) {
    rig.host.disk().set_unreadable([left = refused](const std::string&) mutable { return left-- == 0; });
    ASSERT_THROW(rig.open(), UnreadableFile) << refused;
    rig.settle();
    ASSERT_EQ(rig.host.disk().snapshot(), before);
  }
  rig.host.disk().set_unreadable(nullptr);
  rig.open();
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(StoreDamage, ANewFileThatCannotBeReadIsWrittenAgain) {
  StoreRig rig;
  rig.host.disk().set_unreadable([](const std::string&) { return true; });
  rig.save_images(kWord, 25, 8);
  rig.settle();
  EXPECT_TRUE(rig.files(".postings").empty());
  rig.host.disk().set_unreadable(nullptr);
  rig.settle();
  EXPECT_FALSE(rig.files(".postings").empty());
  rig.restart();
  EXPECT_TRUE(rig.contents() == rig.model);
}

TEST(StoreDamage, OtherFilesInTheFolderAreLeftAlone) {
  StoreRig rig;
  ASSERT_TRUE(rig.world.run(rig.host.disk().replace("store-notes.txt", "mine")));
  rig.restart();
  fill(rig);
  EXPECT_EQ(rig.files(".txt").size(), 1);
}

TEST(StoreDamage, AnyFileMayBeMissingEmptyCutOffOrZeroed) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  const Snapshot intact = rig.host.disk().snapshot();
  const std::array<std::function<void(std::string&)>, 3> edits{
      [](std::string& bytes) { bytes.clear(); },
      [](std::string& bytes) { bytes.resize(bytes.size() / 2); },
      [](std::string& bytes) { std::fill_n(bytes.begin(), bytes.size() * 9 / 10, '\0'); },
  };
  for (const auto& [name, bytes] : intact) {
    for (size_t edit = 0; edit <= edits.size(); ++edit) {
      SCOPED_TRACE(name + ", edit " + std::to_string(edit));
      Snapshot without = intact;
      without.erase(name);
      rig.host.disk().restore(edit == edits.size() ? without : intact);
      if (edit < edits.size()) {
        edit_file(rig, name, edits[edit]);
      }
      rig.open();
      rig.contents();
      refill(rig);
      rig.settle();
      rig.restart();
      EXPECT_TRUE(rig.contents() == rig.model);
      rig.crash();
    }
  }
}

// Opening may drop what is damaged. After that, every read is right unless a loss has been reported.
TEST(StoreDamage, NoChangedBytesGiveAWrongAnswerInSilence) {
  StoreRig rig;
  const std::vector<Posting> postings = fill(rig);
  rig.crash();
  const Snapshot intact = rig.host.disk().snapshot();
  std::map<std::string, int> late_losses;
  for (const auto& [name, bytes] : intact) {
    // Indexes, tables and trailers are at a file's end, so the offsets lie closer there.
    for (size_t back = 1; back <= bytes->size() && !HasFailure(); back += 3 + (back / 5)) {
      SCOPED_TRACE(name + ", " + std::to_string(back) + " from the end");
      rig.host.disk().restore(intact);
      edit_file(rig, name, [&](std::string& damaged) {
        // One byte, or enough to hide a signature from every search.
        for (char& byte : std::span(damaged).last(back).first(back % 2 == 0 ? std::min<size_t>(back, 40) : 1)) {
          byte = static_cast<char>(~byte);
        }
      });
      rig.open();
      rig.losses.clear();
      // Damage to a log's last frame cannot be told from a torn write.
      const bool whole = rig.store->totals().damage_found == 0 && !(name.ends_with(".log") && back < 100);
      for (dht::Digest digest{.next = kEverything.from}; digest.next;) {
        const dht::Position from = *digest.next;
        digest = rig.store->digest({from, kEverything.until}, 4000);
        const Sums right = sums_of(rig.model, {from, digest.next.value_or(kEverything.until)});
        ASSERT_TRUE(sums_of(digest) == right || !whole || !rig.losses.empty());
      }
      for (const Posting& posting : postings) {
        const Nearest nearest = rig.store->look_up({.word = kWord, .code = posting.value->code, .wanted_hits = 1});
        const bool right =
            !nearest.hits().empty() &&
            nearest.hits()[0] == Hit{posting.id.image, posting.version, posting.id.ordinal, 0, posting.value->keypoint};
        ASSERT_TRUE(right || !whole || !rig.losses.empty());
        ASSERT_TRUE(rig.store->find_posting(kWord, posting.id) == posting || !whole || !rig.losses.empty());
      }
      const Model found = rig.contents();
      for (const auto& [place, stored] : rig.model) {
        const bool reported =
            std::ranges::any_of(rig.losses, [&](dht::Range range) { return range.contains(place.first); });
        ASSERT_TRUE((found.contains(place) && found.at(place) == stored) || !whole || reported);
      }
      for (const auto& [place, stored] : found) {
        ASSERT_TRUE(stored == rig.model.at(place) || stored.first < rig.model.at(place).first);
      }
      // What a read has found lost no longer counts, so that the other holders supply it.
      ASSERT_TRUE(sums_of(whole_digest(*rig.store)) == sums_of(found));
      late_losses[name.substr(name.find('.'))] += rig.losses.empty() ? 0 : 1;
      rig.crash();
    }
  }
  EXPECT_GT(late_losses[".postings"], 0);
  EXPECT_GT(late_losses[".values"], 0);
}

TEST(StoreDamage, TheScrubFindsWhatNobodyReadsAndARefillRepairsIt) {
  for (const std::string_view extension : {".postings", ".values"}) {
    StoreRig rig;
    fill(rig);
    rig.crash();
    rig.host.disk().damage(rig.files(extension).at(0), kFileHeaderBytes + 50);
    rig.open();
    rig.settle();
    ASSERT_TRUE(rig.losses.empty());
    rig.options.tombstone_lifetime = 1000h;
    rig.restart();
    rig.world.run_for(40h);
    EXPECT_EQ(rig.losses.size(), 1);

    refill(rig);
    rig.settle();
    rig.restart();
    rig.world.run_for(40h);
    EXPECT_TRUE(rig.contents() == rig.model);
    EXPECT_EQ(rig.losses.size(), 1);
  }
}

TEST(StoreDamage, NeitherRestartsNorTheCalendarPutTheScrubOff) {
  for (const Duration calendar_error : {Duration(0h), Duration(-10'000h), Duration(10'000h)}) {
    StoreRig rig;
    fill(rig);
    rig.crash();
    rig.host.disk().damage(rig.files(".postings").at(0), kFileHeaderBytes + 50);
    rig.host.clock().set_calendar_error(calendar_error);
    for (int hour = 0; hour < 40 && rig.losses.empty(); ++hour) {
      rig.open();
      rig.world.run_for(1h);
      rig.cut_power();
    }
    EXPECT_EQ(rig.losses.size(), 1);
  }
}

// A pass reads 8 MB a second, so this one needs several runs.
TEST(StoreDamage, AScrubGoesOnWhereAStopLeftIt) {
  StoreRig rig(1, {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024});
  for (uint64_t key = 0; key < 400; ++key) {
    rig.save(batch_of(dht::Key{key}, "r", 1, std::string(100'000, 'r')));
  }
  rig.settle();
  rig.crash();
  rig.host.disk().damage(rig.files(".values").back(), kFileHeaderBytes + 50);
  rig.world.run_for(40h);
  int runs = 0;
  for (; runs < 10 && rig.losses.empty(); ++runs) {
    rig.open();
    rig.world.run_for(1min + 1s);
    rig.world.run(rig.store->close(kRun));
    rig.crash();
  }
  EXPECT_GT(runs, 2);
  EXPECT_EQ(rig.losses.size(), 1);
}

TEST(StoreDamage, TheScrubNeedsNoRoomToReportALoss) {
  for (const std::string_view extension : {".postings", ".values"}) {
    StoreRig rig;
    fill(rig);
    rig.crash();
    rig.host.disk().damage(rig.files(extension).at(0), kFileHeaderBytes + 50);
    rig.open();
    rig.settle();
    rig.host.disk().set_capacity(0);
    EXPECT_TRUE(rig.world.run_until([&] { return !rig.losses.empty(); }, 40h));
  }
}

TEST(StoreDamage, OneLossSetsOffASearchForOthers) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  rig.host.disk().damage(rig.files(".postings").at(0), kFileHeaderBytes + 50);
  rig.host.disk().damage(rig.files(".values").at(0), kFileHeaderBytes + 50);
  rig.open();
  rig.world.run_for(1h);
  ASSERT_TRUE(rig.losses.empty());
  ASSERT_FALSE(rig.store->get(dht::Key{0}, "r"));
  rig.world.run_for(2min);
  EXPECT_EQ(rig.losses.size(), 2);
}

size_t rows_missing(StoreRig& rig) {
  const Model found = rig.contents();
  EXPECT_TRUE(std::ranges::includes(rig.model, found));
  return rig.model.size() - found.size();
}

TEST(StoreDamage, ADamagedRowCostsOnlyThatRowWheneverThePowerFails) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    StoreRig rig(seed);
    const std::vector<Posting> postings = fill(rig);
    rig.crash();
    rig.host.disk().damage(rig.files(".postings").at(0), kFileHeaderBytes + 50'000);
    rig.open();
    rig.settle();
    // Work that ends in new manifests goes on meanwhile.
    rig.save_images(dht::Key{7}, 30, 8);
    ASSERT_EQ(rows_missing(rig), 1);
    EXPECT_EQ(rig.losses.size(), 1);
    rig.save_tombstones(kWord, std::span(postings).first(1));
    rig.world.run_for(Duration(rig.draw(seed % 10 == 0 ? 30'000'000 : 15'000)));
    rig.cut_power();
    rig.open();
    ASSERT_LE(rows_missing(rig), 1);
    ASSERT_GE(rig.store->list_length(kWord), postings.size() - 2);
    ASSERT_LE(rig.store->list_length(kWord), postings.size() - 1);
  }
}

TEST(StoreDamage, ADamagedTreeCostsNoPosting) {
  StoreRig rig;
  const std::vector<Posting> postings = fill(rig);
  rig.crash();
  rig.host.disk().damage(rig.files(".cells").at(0), kFileHeaderBytes + 50);
  for (int start = 0; start < 2; ++start) {
    rig.open();
    EXPECT_EQ(rig.store->totals().damage_found, 1 - start);
    EXPECT_EQ(rows_missing(rig), 0);
    const Nearest nearest = rig.store->look_up({.word = kWord, .code = postings[0].value->code, .wanted_hits = 1});
    ASSERT_EQ(nearest.hits().size(), 1);
    EXPECT_EQ(nearest.hits()[0].image, postings[0].id.image);
    rig.settle();
    rig.crash();
  }
}

TEST(StoreDamage, AMergeDoesNotCarryDamageIntoANewFile) {
  StoreRig rig;
  fill(rig);
  rig.crash();
  rig.host.disk().damage(rig.files(".postings").at(0), kFileHeaderBytes + 50'000);
  rig.open();
  rig.save_images(kWord, 800, 8);
  rig.settle();
  ASSERT_EQ(rig.losses.size(), 1);
  refill(rig);
  rig.settle();
  EXPECT_TRUE(rig.contents() == rig.model);
  EXPECT_EQ(rig.losses.size(), 1);
}

// A power cut may lose a frame and keep a later one, if neither was synced.
TEST(StoreDamage, AListIsKeptUntilTheEntryThatEndsItIsDurable) {
  StoreRig rig;
  fill(rig);
  const std::string log = rig.files(".log").back();
  const size_t durable_bytes = rig.host.disk().map(log)->bytes().size();

  rig.host.disk().set_latency(1h, 1h);
  ASSERT_TRUE(rig.store->apply(batch_of(kWord, kEndingName, static_cast<uint64_t>(dht::Version::final), "plan")));
  rig.settle();
  rig.crash();
  rig.host.disk().damage(log, durable_bytes);
  rig.open();
  EXPECT_TRUE(rig.contents() == rig.model);
}

}  // namespace
}  // namespace mosaic::storage::testing
