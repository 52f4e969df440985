#pragma once

#include <cstdint>
#include <optional>

#include "runtime/clock.h"

namespace mosaic::index {

struct IndexOptions {
  // The length at which a word splits (--split-at). By default it follows the mean peer's load. A length that no list
  // reaches holds splitting for length off.
  std::optional<uint64_t> split_at;
  // Whether words also split and merge for their traffic (--no-adapt turns it off).
  bool adapt = true;
  // Whether neighbouring words merge when their border cuts through a cluster (--no-border-merges).
  bool border_merges = true;
  // Starts no handover of its own accord, but finishes those that have begun (--freeze-vocabulary).
  bool frozen = false;
  // What this peer copies for handovers, over all words (--handover-rate).
  uint64_t handover_postings_per_second = 400'000;
  // How long a word must have been small and quiet before it merges.
  Duration merge_patience = 30s;
};

}  // namespace mosaic::index
