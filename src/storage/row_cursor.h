// Walks through the rows of several runs in order of id, leaving out those that are superseded.
#pragma once

#include <span>
#include <vector>

#include "storage/run.h"

namespace mosaic::storage {

class RowCursor {
 public:
  // All of it must outlive the cursor.
  struct Source {
    const Run* run = nullptr;
    const RowSet* superseded = nullptr;
    const RowOrder* order = nullptr;
  };

  RowCursor(std::vector<Source> sources, std::span<const RowKind> kinds, IdBound from);

  bool done() const { return heap_.empty(); }
  void advance();
  // The rest of a damaged run is left out.
  bool met_damage() const { return met_damage_; }

  // These require that the cursor is not done.
  const Row& row() const { return *heap_.front().row; }
  Place place() const { return heap_.front().place; }
  size_t source() const { return heap_.front().source; }

 private:
  struct Stream {
    PostingId id;
    const Row* row = nullptr;
    Place place;
    uint32_t next_rank = 0;
    uint32_t source = 0;
    uint32_t steps = 0;
  };

  // False at the stream's end.
  bool step(Stream& stream);
  void sink_first();

  std::vector<Source> sources_;
  // The least id is first.
  std::vector<Stream> heap_;
  bool met_damage_ = false;
};

}  // namespace mosaic::storage
