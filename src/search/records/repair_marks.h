// How far each range has got with the repair that follows a forced recovery. docs/formats/records.md has the entries.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "dht/dht.h"
#include "dht/era.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// A range takes them in this order.
enum class RepairStep : uint8_t { names, catalogue, postings, leftovers, moved_leftovers };

class RepairMarks {
 public:
  // Answers other peers' questions from this store.
  RepairMarks(Clock& clock, dht::Dht& dht, storage::DiskStore& store);

  // The eras of all keys, added up. Zero if no range is known to have been rebuilt. Every recovery raises it.
  uint64_t level();
  // As far as this peer's routes show.
  dht::Era era_at(dht::Key key) const;

  // The narrowest range around this one that has a mark for the step, at this level or above, and in this era.
  std::optional<dht::Range> find(RepairStep step, dht::Range range, uint64_t level, dht::Era era) const;
  static dht::Batch mark(RepairStep step, dht::Range range, uint64_t level, dht::Era era);

  // Waits until names lead to all live listings again. False if the deadline passed.
  Task<bool> await_names(Time deadline);
  // Whether each range that was ever rebuilt has saved its records' postings again, at the present level.
  Task<bool> are_postings_saved(Time deadline);

 private:
  // Asks only the ranges that have yet to say yes.
  Task<bool> have_all_taken(RepairStep step, dht::Era least_era, Time deadline);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  uint64_t level_ = 0;
  uint64_t eras_counted_ = 0;
  // At `level_`.
  std::set<std::pair<RepairStep, dht::Range>> taken_;
};

}  // namespace mosaic::search
