// The newest rows of a posting list, in memory and in order of arrival. The log holds them until a segment does.
// Postings enter cells in a step of their own, which a tail that nobody searches never takes.
#pragma once

#include "storage/run.h"

namespace mosaic::storage {

class Tail final : public Run {
 public:
  Tail(dht::Key word, std::shared_ptr<const CellTree> tree, size_t expected_postings);

  // `now` is in running seconds. REQUIRES: every earlier row with the posting's id has been superseded.
  void add(const Posting& posting, bool overrides, uint32_t now);

  // Puts the postings that have been added into cells. A merge that does not read the cells may be under way.
  void fill_cells();
  bool has_cells() const override { return postings_in_cells_ == postings_.size(); }

  bool may_hold(HashedImage image) const override { return slots_[slot_of(image)].newest.has_value(); }
  void prefetch_image(HashedImage image) const override { __builtin_prefetch(&slots_[first_slot_of(image)]); }
  std::optional<Place> find(PostingId id) const override;
  std::shared_ptr<const RowOrder> order(std::shared_ptr<const RowOrder> known) const override;
  std::span<const Place> overriding_rows() const override { return overriding_; }
  uint32_t image_count() const override { return image_count_; }
  std::string_view cell_entry(Cell cell) const override { return bytes_of_all(std::span(blocks_.data() + cell, 1)); }
  CellContents cell(Cell cell) const override;
  void check_cell(Cell /*cell*/, uint64_t /*sum*/) const override {}

 private:
  // Where in `arena_` a cell keeps its signatures and then its row indexes, with room for a power of two of each.
  struct Block {
    uint32_t start = 0;
    uint32_t count = 0;
  };

  struct ImageSlot {
    dht::Key image{};
    std::optional<Place> newest;
  };

  // Returns its start.
  size_t take_block(size_t room);
  void add_to_cell(Cell home, const vision::Code& code, uint32_t row_index);
  void add_to_chain(dht::Key image, Place place);
  size_t first_slot_of(HashedImage image) const { return image.hash & (slots_.size() - 1); }
  size_t slot_of(HashedImage image) const;

  std::vector<PostingRow> postings_;
  std::vector<TombstoneRow> tombstones_;
  std::vector<Place> overriding_;
  // An open hash table.
  std::vector<ImageSlot> slots_;
  // For each row, the one of the same image that arrived before it, or else the row itself.
  ByRowKind<std::vector<Place>> earlier_;
  std::vector<Block> blocks_;
  std::vector<uint32_t> arena_;
  // For each power of two, a chain of blocks that cells have outgrown: one more than a block's start, or zero.
  std::array<uint32_t, 32> vacated_{};

  size_t expected_postings_;
  uint32_t postings_in_cells_ = 0;
  uint32_t image_count_ = 0;
};

}  // namespace mosaic::storage
