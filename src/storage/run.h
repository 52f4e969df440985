// A posting list is a few runs: a tail in memory that takes new rows, and segments in files. Of all the rows with one
// id in a list's runs, all but the one with the highest version are marked as superseded.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "storage/cell_tree.h"
#include "storage/cold_reads.h"
#include "storage/id_span.h"
#include "storage/row.h"
#include "storage/signature.h"

namespace mosaic::storage {

// What a posting takes in a segment: its row, and in its cell a signature and the row's index.
inline constexpr size_t kCellBytesPerPosting = sizeof(Signature) + sizeof(uint32_t);
inline constexpr ByRowKind<size_t> kStoredRowBytes{{sizeof(PostingRow) + kCellBytesPerPosting, sizeof(TombstoneRow)}};

// The postings of one run in one cell. None of it has been checked yet.
struct CellContents {
  const Signature* signatures = nullptr;
  const uint32_t* row_indexes = nullptr;
  uint32_t count = 0;
};

// Hashed once for all the runs that are asked about it.
struct HashedImage {
  explicit HashedImage(dht::Key image) : key(image), hash(hash64(bytes_of(image))) {}

  dht::Key key;
  uint64_t hash;
};

// The indexes of a run's rows in order of id.
using RowOrder = ByRowKind<std::vector<uint32_t>>;

// Of the rows in a span of ids that are not superseded.
struct RowTally {
  // Of their hashes.
  uint64_t sum = 0;
  uint32_t rows = 0;
  // What finding this took.
  uint32_t rows_read = 0;
};

// A read that meets damage marks the run, and gives nothing. Once a run has stopped growing its const methods may be
// called from any thread, except those about superseded rows.
class Run {
 public:
  static constexpr size_t kCodesAtOnce = 256;

  // `mapping` is null for a run whose cells are in memory.
  Run(dht::Key word, std::shared_ptr<const CellTree> tree, Grain grain, const MappedFile* mapping = nullptr)
      : word_(word), tree_(std::move(tree)), grain_(grain), mapping_(mapping) {}
  virtual ~Run() = default;

  // Seldom true for an image that has no row here.
  virtual bool may_hold(HashedImage image) const = 0;
  virtual void prefetch_image(HashedImage image) const = 0;
  // Superseded rows are found too.
  virtual std::optional<Place> find(PostingId id) const = 0;
  // Extends `known`, an earlier result or null, to all rows. Null if the rows themselves are in order.
  virtual std::shared_ptr<const RowOrder> order(std::shared_ptr<const RowOrder> known) const = 0;
  // The rows that may have an older row with their id in another run.
  virtual std::span<const Place> overriding_rows() const = 0;
  // At least as many as the rows have distinct images.
  virtual uint32_t image_count() const = 0;

  // These start to fetch from the disk what is about to be read: the whole run, or those of `count` rows that exist.
  virtual void read_ahead() const {}
  virtual void read_rows_ahead(Place /*first*/, uint32_t /*count*/) const {}
  // `part` is some of this run's bytes.
  void announce(std::string_view part, ColdReads& reads) const {
    if (mapping_ != nullptr) {
      reads.announce(*mapping_, part);
    }
  }

  // Whether every posting is in a cell yet. Only then may the cells be read.
  virtual bool has_cells() const { return true; }
  // The bytes that `cell` reads to find where the cell is.
  virtual std::string_view cell_entry(Cell cell) const = 0;
  virtual CellContents cell(Cell cell) const = 0;
  // Marks the run as damaged unless `sum` is the right `signature_sum` for the cell.
  virtual void check_cell(Cell cell, uint64_t sum) const = 0;
  // Writes the twigs that the posting rows from `first` on have in a tree. REQUIRES: at most kCodesAtOnce, which exist.
  void find_twigs(const CellTree& tree, Grain grain, uint32_t first, std::span<Cell> twigs) const;

  uint32_t row_count(RowKind kind) const { return row_counts_[kind]; }
  const Row* row(Place place) const;
  const PostingRow* posting_row(uint32_t index) const {
    return static_cast<const PostingRow*>(row({RowKind::posting, index}));
  }
  // REQUIRES: the row exists.
  const Row& unchecked_row(Place place) const {
    return *reinterpret_cast<const Row*>(rows_[place.kind()] + (size_t{place.index()} * row_bytes(place.kind())));
  }
  // REQUIRES: the row exists.
  const vision::Code& unchecked_code(uint32_t index) const {
    return static_cast<const PostingRow&>(unchecked_row({RowKind::posting, index})).value.code;
  }
  // REQUIRES: the row exists.
  void prefetch_row(Place place) const {
    const auto* start = reinterpret_cast<const char*>(&unchecked_row(place));
    __builtin_prefetch(start);
    __builtin_prefetch(start + (row_bytes(place.kind()) / 2));
    __builtin_prefetch(start + row_bytes(place.kind()) - 1);
  }
  // How many rows of the kind have a lower id. `order` is what `order` gave.
  uint32_t rank_of(PostingId id, RowKind kind, const RowOrder* order) const;
  // The same, where touching few pages of the disk matters more than time.
  virtual uint32_t seek(IdBound bound, RowKind kind, const RowOrder* order) const;
  // This one reads the rows.
  virtual RowTally tally(IdSpan span, RowKind kind, const RowOrder* order) const;

  const RowSet& superseded() const { return superseded_; }
  // REQUIRES: the row has been read, and was intact.
  virtual void supersede(Place place) { superseded_.insert(place); }
  uint32_t current_count(RowKind kind) const { return row_counts_[kind] - superseded_.count(kind); }
  // What the rows that are not superseded take in a segment.
  uint64_t current_bytes() const;

  dht::Key word() const { return word_; }
  const std::shared_ptr<const CellTree>& tree() const { return tree_; }
  Grain grain() const { return grain_; }
  bool damaged() const { return damaged_.load(std::memory_order_relaxed); }
  void mark_damaged() const { damaged_.store(true, std::memory_order_relaxed); }

 protected:
  void set_rows(RowKind kind, const void* rows, size_t count) {
    rows_[kind] = static_cast<const char*>(rows);
    row_counts_[kind] = static_cast<uint32_t>(count);
  }

 private:
  dht::Key word_;
  std::shared_ptr<const CellTree> tree_;
  Grain grain_;
  const MappedFile* mapping_;
  ByRowKind<const char*> rows_{};
  ByRowKind<uint32_t> row_counts_{};
  mutable std::atomic<bool> damaged_ = false;
  RowSet superseded_;
};

}  // namespace mosaic::storage
