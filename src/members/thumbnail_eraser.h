#pragma once

#include "dht/dht.h"
#include "search/blocks.h"
#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::members {

// Erases the thumbnails of what is blocked, in the ranges that this peer serves. Every holder looks for itself, so it
// does not matter which of them were off, or what a repair or a restore brings back.
class ThumbnailEraser {
 public:
  ThumbnailEraser(Clock& clock, dht::Dht& dht, storage::DiskStore& store, const search::Blocks& blocks);

  // Call it when the blocks may have changed.
  void look_again();

 private:
  bool is_blocked(const dht::Entry& thumbnail) const;
  Task<> watch();
  // False if something is left to do.
  Task<bool> sweep(dht::Range range);

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  const search::Blocks& blocks_;
  std::set<search::layout::Tag> publishers_;
  bool is_due_ = false;
  TaskScope watching_;
};

}  // namespace mosaic::members
