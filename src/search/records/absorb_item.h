#pragma once

#include <cstddef>
#include <cstdint>

#include "dht/entry.h"

namespace mosaic::search {

inline constexpr size_t kMaxCopiedItemBytes = size_t{176} * 1024;

// Entries under one key, copied out of a store, that can be merged into any network by themselves and in any order.
struct CopiedItem {
  // The lineage whose versions they have: its digest, or all that `Lineage::past_in` says of it.
  uint64_t lineage = 0;
  dht::Batch entries;
};

// What became of the listings and removals in some items. The network had the rest, or something later.
struct Absorbed {
  size_t taken = 0;
  // Neither they nor the network's own have a stamp, and they come from different pasts. The network's stay.
  size_t undecided = 0;
  // Listings that a publish could not have added either: another image has the same key.
  size_t refused = 0;
  // Removed listings that were signed anew.
  size_t brought_back = 0;
  // Ended ones that were not, since they have had a successor.
  size_t replaced = 0;

  Absorbed& operator+=(const Absorbed& other) {
    taken += other.taken;
    undecided += other.undecided;
    refused += other.refused;
    brought_back += other.brought_back;
    replaced += other.replaced;
    return *this;
  }
};

}  // namespace mosaic::search
