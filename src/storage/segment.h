// An immutable run in a mapped file. Its rows are in order of id, and each id is there once.
#pragma once

#include <array>
#include <functional>
#include <string>

#include "storage/row_sums.h"
#include "storage/run.h"
#include "storage/segment_format.h"

namespace mosaic::storage {

class Segment final : public Run {
 public:
  // Null if the tree is missing.
  using TreeFinder = std::function<std::shared_ptr<const CellTree>(FileNumber)>;

  // The segment that ends at `end` in the file's body. Reads only its trailer, and gives null if that is damaged.
  // Without its tree it reads all its rows, and keeps one cell of them in memory, as of an untrained tree.
  static std::shared_ptr<Segment> open(std::shared_ptr<const StoredFile> file, uint64_t end,
                                       const TreeFinder& find_tree);
  // At most what a segment takes beyond `Run::current_bytes`, apart from its sums and what it says of other segments.
  static uint64_t overhead_bytes(size_t cell_count, uint64_t image_count);

  // `tree` is null if it is missing.
  Segment(std::shared_ptr<const StoredFile> file, uint64_t end, const SegmentTrailers& trailers,
          const std::shared_ptr<const CellTree>& tree);

  bool may_hold(HashedImage image) const override;
  void prefetch_image(HashedImage image) const override {
    __builtin_prefetch(&filter_[FilterBlock::block_of(image.hash, filter_.size())]);
  }
  std::optional<Place> find(PostingId id) const override;
  std::shared_ptr<const RowOrder> order(std::shared_ptr<const RowOrder> /*known*/) const override { return nullptr; }
  std::span<const Place> overriding_rows() const override;
  uint32_t image_count() const override { return trailers_.main.image_count; }
  void read_ahead() const override;
  void read_rows_ahead(Place first, uint32_t count) const override;
  std::string_view cell_entry(Cell cell) const override { return bytes_of_all(std::span(cell_table_ + cell, 2)); }
  CellContents cell(Cell cell) const override;
  void check_cell(Cell cell, uint64_t sum) const override;
  uint32_t seek(IdBound bound, RowKind kind, const RowOrder* order) const override;
  RowTally tally(IdSpan span, RowKind kind, const RowOrder* order) const override;
  void supersede(Place place) override;

  // Only a segment of store format 1 has none.
  bool has_sums() const { return trailers_.sums.has_value(); }
  bool has_overriding_rows() const { return !overriding_.empty(); }
  // If this segment was planned beside the other, supersedes the rows there that it hides, without reading a row. The
  // two are then settled, both ways.
  bool settle_with(Segment& other) const;
  // Every start reads rows to settle it with another segment, until it has been written again.
  bool is_unsettled() const { return is_unsettled_; }
  void mark_unsettled() { is_unsettled_ = true; }

  // Reads everything, and marks the segment if any of it is damaged.
  void verify() const;

  const StoredFile& file() const { return *file_; }
  uint64_t end() const { return end_; }
  uint64_t stored_bytes() const;
  uint32_t last_tombstone_at() const { return trailers_.main.last_tombstone_at; }

 private:
  void make_one_cell();
  void supersede(const HiddenRow& row);
  // These are empty if they are damaged.
  std::span<const SettledSegment> settled() const;
  std::span<const HiddenRow> hidden_in(const SettledSegment& other) const;
  template <Packed T>
  std::span<const T> checked(std::span<const T> values, uint32_t checksum) const;
  void verify_cells() const;

  // Only for want of the tree.
  std::string own_cell_;
  std::array<CellTableEntry, 2> own_cell_table_;
  const char* cells_ = nullptr;
  const CellTableEntry* cell_table_ = nullptr;
  std::span<const FilterBlock> filter_;
  std::span<const Place> overriding_;
  const HiddenRow* hidden_ = nullptr;
  std::span<const SettledSegment> settled_;
  ByRowKind<std::optional<RowSums>> sums_;
  std::shared_ptr<const StoredFile> file_;
  uint64_t end_;
  SegmentTrailers trailers_;
  bool is_unsettled_ = false;
};

}  // namespace mosaic::storage
