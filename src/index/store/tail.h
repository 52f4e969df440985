// The newest rows of a posting list, in memory and in order of arrival. The log holds them until a segment does.
#pragma once

#include "index/store/run.h"

namespace mosaic::index {

class Tail final : public Run {
 public:
  Tail(dht::Key word, std::shared_ptr<const CellTree> tree);

  // `now` is in calendar seconds. REQUIRES: every earlier row with the posting's id has been superseded.
  void add(const Posting& posting, bool overrides, uint32_t now);

  std::optional<Place> find(PostingId id) const override;
  std::shared_ptr<const RowOrder> order(std::shared_ptr<const RowOrder> known) const override;
  std::span<const Place> overriding_rows() const override { return overriding_; }
  uint32_t image_count() const override { return image_count_; }
  void prefetch_cell(Cell cell) const override { __builtin_prefetch(&blocks_[cell]); }
  CellContents cell(Cell cell) const override;
  void check_cell(Cell /*cell*/, uint64_t /*sum*/) const override {}

 private:
  // Where in `arena_` a cell keeps its signatures and then its row indexes, with room for a power of two of each.
  struct Block {
    uint32_t start = 0;
    uint32_t count = 0;
  };
  struct Slot {
    // Of the id's hash. Zero in an empty slot.
    uint32_t tag = 0;
    Place place;
  };

  void add_to_cell(const vision::Code& code, uint32_t row_index);
  void remember(PostingId id, Place place);
  size_t slot_of(PostingId id) const;

  std::vector<PostingRow> postings_;
  std::vector<TombstoneRow> tombstones_;
  std::vector<Place> overriding_;
  // An open hash table of the newest row for each id.
  std::vector<Slot> slots_;
  std::vector<Block> blocks_;
  std::vector<uint32_t> arena_;
  std::optional<dht::Key> last_image_;
  uint32_t image_count_ = 0;
};

}  // namespace mosaic::index
