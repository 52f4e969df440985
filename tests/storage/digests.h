// A store's digests, and the same worked out from a plain map.
#pragma once

#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {

inline const dht::Stretch kEverything{{}, dht::Position::after(kLastKey)};

struct Sums {
  dht::Digest::Part lasting;
  dht::Digest::Part deletions;

  bool operator==(const Sums&) const = default;
};

inline Sums sums_of(const Model& model, const dht::Stretch& stretch = kEverything) {
  Sums sums;
  for (auto entry = model.lower_bound({stretch.from.key, stretch.from.name});
       entry != model.end() && entry->first < std::pair(stretch.until.key, stretch.until.name); ++entry) {
    const auto& [key, name] = entry->first;
    const auto& [version, value] = entry->second;
    (name.starts_with(kPostingKind) && value.empty() ? sums.deletions : sums.lasting)
        .add({dht::entry_hash(key, name, version), dht::entry_bytes(name.size(), value.size())});
  }
  return sums;
}

inline Sums sums_of(const dht::Digest& digest) { return {digest.lasting, digest.deletions}; }

inline dht::Digest whole_digest(DiskStore& store, const dht::Stretch& stretch = kEverything) {
  dht::Digest digest{.next = stretch.from};
  while (digest.next) {
    digest.add(store.digest({*digest.next, stretch.until}, dht::Store::kAnyBytes));
  }
  return digest;
}

// Returns how many parts the stretch was cut into.
inline size_t expect_digests_match(DiskStore& store, const Model& model, dht::Stretch stretch, uint64_t most_bytes) {
  for (size_t parts = 1;; ++parts) {
    const dht::Digest digest = store.digest(stretch, most_bytes);
    EXPECT_TRUE(sums_of(digest) == sums_of(model, {stretch.from, digest.next.value_or(stretch.until)}));
    EXPECT_TRUE(!digest.next || (stretch.from < *digest.next && *digest.next <= stretch.until));
    if (!digest.next || ::testing::Test::HasFailure()) {
      return parts;
    }
    stretch.from = *digest.next;
  }
}

}  // namespace mosaic::storage::testing
