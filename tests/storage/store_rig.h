// A store on a simulated host, beside a plain map that says what it should hold.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/simulated/world.h"
#include "storage/disk_store.h"
#include "tests/index/clusters.h"

namespace mosaic::storage::testing {

inline constexpr dht::Key kLastKey{~uint64_t{0}};

using Model = std::map<std::pair<dht::Key, std::string>, std::pair<dht::Version, std::string>>;

inline StoreOptions small_files() { return {.min_free_bytes = 0, .log_file_bytes = uint64_t{16} * 1024}; }

inline dht::Batch batch_of(dht::Key key, std::string_view name, uint64_t version, std::string_view value) {
  dht::Batch batch;
  batch.add({key, name, dht::Version{version}, value});
  return batch;
}

inline void merge_into(Model& model, const dht::Batch& batch) {
  for (const dht::Batch full = with_codes_in_full(batch).value_or(batch); const dht::Entry& entry : full) {
    const auto ending = model.find({entry.key, std::string(kEndingName)});
    if (entry.name.starts_with(kPostingKind) && ending != model.end() && ending->second.first == dht::Version::final) {
      continue;
    }
    const auto [stored, is_new] = model.try_emplace({entry.key, std::string(entry.name)});
    if (is_new || stored->second.first < entry.version) {
      stored->second = {entry.version, std::string(entry.value)};
    }
    if (entry.name == kEndingName && entry.version == dht::Version::final) {
      model.erase(model.lower_bound({entry.key, "p"}), model.lower_bound({entry.key, "q"}));
    }
  }
}

class StoreRig {
 public:
  explicit StoreRig(uint64_t seed = 1, StoreOptions store_options = small_files())
      : world(seed), host(world.add_host()), options(store_options) {
    open();
  }

  void open() {
    store.emplace(host.runtime(), options);
    store->on_loss([this](dht::Range range) { losses.push_back(range); });
  }
  void crash() {
    host.crash([this] { store.reset(); });
  }
  void cut_power() {
    host.power_cut([this] { store.reset(); });
  }
  void restart() {
    crash();
    open();
  }

  bool sync() { return world.run(store->sync()); }
  // Applies the batch to the store and the model, and syncs.
  void save(const dht::Batch& batch) {
    merge_into(model, batch);
    ASSERT_TRUE(store->apply(batch));
    ASSERT_TRUE(sync());
  }
  // Long enough for every checkpoint and merge.
  void settle() { world.run_for(30s); }

  // Fails the test if the scan is out of order.
  Model contents(dht::Key key = {}, std::string_view name = {}, dht::Key last = kLastKey) {
    Model found;
    store->scan(key, name, last, [&](const dht::Entry& entry) {
      const std::pair place(entry.key, std::string(entry.name));
      EXPECT_TRUE(found.empty() || found.rbegin()->first < place);
      found.emplace(place, std::pair(entry.version, std::string(entry.value)));
      return true;
    });
    return found;
  }

  std::vector<std::string> files(std::string_view extension) {
    std::vector<std::string> names = host.disk().list();
    std::erase_if(names, [&](const std::string& name) { return !name.ends_with(extension); });
    return names;
  }

  uint64_t draw(uint64_t bound) { return world.random().below(bound); }

  vision::Code random_code() { return index::random_code(world.random()); }

  // Saves `images` new images of `postings_each` random codes, a few at a time.
  std::vector<Posting> save_images(dht::Key word, size_t images, uint16_t postings_each) {
    std::vector<Posting> postings;
    dht::Batch batch;
    for (size_t i = 0, logged_bytes = 0; i < images; ++i) {
      const dht::Key image{world.random()()};
      for (uint16_t ordinal = 0; ordinal < postings_each; ++ordinal) {
        postings.push_back({{image, ordinal}, dht::Version{1}, PostingValue{random_code(), {ordinal, 2, 3, 4}}});
        postings.back().add_to(batch, word);
      }
      logged_bytes += postings_each * dht::entry_bytes(PostingName::kBytes, sizeof(PostingValue));
      if (logged_bytes > options.log_file_bytes / 4 || i + 1 == images) {
        logged_bytes = 0;
        save(std::exchange(batch, {}));
      }
    }
    return postings;
  }

  void save_tombstones(dht::Key word, std::span<const Posting> postings, uint64_t version = 2) {
    dht::Batch batch;
    for (const Posting& posting : postings) {
      Posting{posting.id, dht::Version{version}, std::nullopt}.add_to(batch, word);
    }
    save(batch);
  }

  simulated::World world;
  simulated::Host& host;
  StoreOptions options;
  Model model;
  std::vector<dht::Range> losses;
  std::optional<DiskStore> store;
};

}  // namespace mosaic::storage::testing
