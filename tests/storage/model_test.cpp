// Random operations against a plain map, with checkpoints, merges and restarts falling wherever they may.
#include <algorithm>
#include <set>

#include "runtime/hash.h"
#include "tests/storage/digests.h"

namespace mosaic::storage::testing {
namespace {

constexpr int kSteps = 500;

// Few keys, names and versions, so that entries meet often. An entry's value follows from the rest of it.
class Workload {
 public:
  explicit Workload(StoreRig& rig) : rig_(rig) {}

  dht::Key key() { return dht::Key{(rig_.draw(3) == 0 ? rig_.draw(8) : 5) * (~uint64_t{0} / 7)}; }

  std::string name() {
    if (rig_.draw(12) != 0) {
      const PostingId id{dht::Key{hash64(bytes_of(rig_.draw(700)))}, static_cast<uint16_t>(rig_.draw(5) * 100)};
      return std::string(PostingName(id).view());
    }
    const std::array<std::string, 6> prefixes{"", "l", "lx", "r", "w", "\xfe"};
    return prefixes[rig_.draw(prefixes.size())] + std::string(rig_.draw(3), static_cast<char>('a' + rig_.draw(3)));
  }

  dht::Batch batch() {
    dht::Batch batch;
    ++newest_version_;
    for (uint64_t left = 1 + rig_.draw(80); left > 0; --left) {
      const dht::Key entry_key = key();
      const std::string entry_name = name();
      const uint64_t version = newest_version_ - rig_.draw(kLateVersions);
      batch.add({entry_key, entry_name, dht::Version{version}, value_of(entry_name, version)});
    }
    if (rig_.draw(150) == 0) {
      batch.add({key(), kEndingName, dht::Version::final, "plan"});
    }
    return batch;
  }

 private:
  static constexpr uint64_t kLateVersions = 40;

  static std::string value_of(std::string_view name, uint64_t version) {
    const uint64_t hash = hash64(name, version);
    std::string value(name.starts_with(kPostingKind) ? sizeof(PostingValue) : hash % 1500, '\0');
    std::ranges::generate(value,
                          [next = hash]() mutable { return static_cast<char>((next = next * 69069 + 1) >> 56); });
    return hash % 4 == 0 ? "" : value;
  }

  StoreRig& rig_;
  uint64_t newest_version_ = kLateVersions;
};

void expect_lists_match(StoreRig& rig) {
  std::map<dht::Key, uint64_t> lengths;
  uint64_t listings = 0;
  for (const auto& [place, stored] : rig.model) {
    const std::optional<Posting> posting = Posting::parse({place.first, place.second, stored.first, stored.second});
    listings += place.second.starts_with('l') && !stored.second.empty() ? 1 : 0;
    if (!posting) {
      continue;
    }
    lengths[place.first] += posting->value ? 1 : 0;
    if (posting->value && rig.draw(20) == 0) {
      const Nearest nearest = rig.store->look_up({.word = place.first, .code = posting->value->code, .effort = 1});
      ASSERT_FALSE(nearest.hits().empty());
      EXPECT_EQ(nearest.hits()[0],
                (Hit{posting->id.image, posting->version, posting->id.ordinal, 0, posting->value->keypoint}));
      for (const Hit& hit : nearest.hits()) {
        const auto& [version, value] =
            rig.model.at({place.first, std::string(PostingName({hit.image, hit.ordinal}).view())});
        EXPECT_TRUE(version == hit.version && !value.empty());
      }
    }
  }
  std::map<dht::Key, uint64_t> reported;
  for (const ListSummary& list : rig.store->lists_in({})) {
    reported[list.word] = list.length;
  }
  EXPECT_EQ(reported, lengths);
  EXPECT_EQ(rig.store->count_of_kind('l'), listings);
}

void expect_reads_match(StoreRig& rig, Workload& workload) {
  const dht::Key key = workload.key();
  std::string name = workload.name();
  const auto modelled = rig.model.find({key, name});
  const std::optional<StoredValue> stored = rig.store->get(key, name);
  ASSERT_EQ(stored.has_value(), modelled != rig.model.end());
  if (stored) {
    EXPECT_EQ(std::pair(stored->version, stored->value), modelled->second);
  }
  if (rig.draw(10) == 0) {
    name.resize(rig.draw(14));
    const dht::Key last = std::max(key, workload.key());
    EXPECT_TRUE(rig.contents(key, name, last) ==
                Model(rig.model.lower_bound({key, name}), rig.model.lower_bound({last, "\xff"})));

    dht::Stretch stretch{{key, name}, {last, workload.name()}};
    stretch.until.name.resize(rig.draw(14));
    stretch.until = std::max(stretch.from, stretch.until);
    expect_digests_match(*rig.store, rig.model, stretch, uint64_t{1} << rig.draw(20));
    Model deletions;
    rig.store->scan_deletions(stretch, [&](const dht::Entry& entry) {
      return deletions.try_emplace({entry.key, std::string(entry.name)}, entry.version, entry.value).second;
    });
    EXPECT_TRUE(sums_of(deletions) == Sums{.deletions = sums_of(rig.model, stretch).deletions});
  }
}

class StoreModel : public ::testing::TestWithParam<int> {};

TEST_P(StoreModel, MatchesAMapThroughDropsAndRestarts) {
  StoreRig rig(GetParam());
  Workload workload(rig);
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    const dht::Batch batch = workload.batch();
    merge_into(rig.model, batch);
    ASSERT_TRUE(rig.store->apply(batch));
    rig.world.run_for(rig.draw(50) == 0 ? 3s : Duration(rig.draw(3000)));
    expect_reads_match(rig, workload);
    if (rig.draw(100) == 0) {
      const dht::Range range = dht::Range::around(workload.key(), static_cast<uint8_t>(1 + rig.draw(4)));
      rig.store->drop(range);
      std::erase_if(rig.model, [&](const auto& entry) { return range.contains(entry.first.first); });
    }
    if (rig.draw(40) == 0) {
      ASSERT_TRUE(rig.sync());
      rig.cut_power();
      rig.open();
      ASSERT_TRUE(rig.contents() == rig.model);
      expect_digests_match(*rig.store, rig.model, kEverything, 20'000);
    }
    if (rig.draw(40) == 0) {
      expect_lists_match(rig);
    }
  }
  rig.settle();
  expect_lists_match(rig);
  EXPECT_TRUE(rig.contents() == rig.model);
  EXPECT_EQ(rig.store->totals().disk_bytes, rig.host.disk().used_bytes());
  EXPECT_TRUE(rig.losses.empty());
}

// After a power cut an entry may be newer than the one acknowledged, but never older, missing or made up.
TEST_P(StoreModel, KeepsWhatItAcknowledgedThroughPowerCutsAndDiskFailures) {
  StoreRig rig(GetParam());
  Workload workload(rig);
  Model acknowledged;
  dht::Batch unacknowledged;
  std::set<std::tuple<dht::Key, std::string, dht::Version, std::string>> written;
  int acknowledged_note = 0;
  for (int step = 1; step <= kSteps && !HasFailure(); ++step) {
    const dht::Batch batch = workload.batch();
    for (const dht::Entry& entry : batch) {
      written.emplace(entry.key, entry.name, entry.version, entry.value);
    }
    if (rig.store->apply(batch)) {
      unacknowledged.add(batch);
    }
    if (rig.draw(3) == 0) {
      rig.store->put_note("step", std::to_string(step));
      if (rig.sync()) {
        merge_into(acknowledged, std::exchange(unacknowledged, {}));
        acknowledged_note = step;
      }
    }
    rig.host.disk().set_failing(rig.draw(40) == 0);
    rig.host.disk().set_capacity(rig.host.disk().used_bytes() + (rig.draw(60) == 0 ? rig.draw(9000) : 1 << 30));
    rig.world.run_for(rig.draw(8) == 0 ? 2s : Duration(rig.draw(3000)));
    if (rig.draw(20) != 0) {
      continue;
    }

    rig.cut_power();
    rig.open();
    unacknowledged = {};
    const Model found = rig.contents();
    expect_digests_match(*rig.store, found, kEverything, 20'000);
    for (const auto& [place, stored] : found) {
      ASSERT_TRUE(written.contains({place.first, place.second, stored.first, stored.second}));
    }
    std::erase_if(acknowledged, [&](const auto& entry) {
      return entry.first.second.starts_with(kPostingKind) &&
             rig.store->version_of(entry.first.first, kEndingName) == dht::Version::final;
    });
    for (const auto& [place, stored] : acknowledged) {
      ASSERT_TRUE(found.contains(place) && found.at(place).first >= stored.first) << "step " << step;
    }
    if (acknowledged_note > 0) {
      ASSERT_GE(std::stoi(rig.store->notes().at("step")), acknowledged_note);
    }
  }
  EXPECT_GT(acknowledged_note, kSteps / 2);
  EXPECT_TRUE(rig.losses.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModel, ::testing::Range(1, 9));

}  // namespace
}  // namespace mosaic::storage::testing
