// The sums of a segment's row hashes, by the leading bits of the image's key. They give the digest of a span of ids
// without reading its rows. Such spans end at round keys, and only one that ends within a bucket reads that bucket.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/run.h"
#include "storage/segment_format.h"

namespace mosaic::storage {

// For the rows of one kind.
class RowSums {
 public:
  // Adds up rows in order of id.
  class Writer {
   public:
    Writer() = default;
    explicit Writer(uint64_t most_rows);

    void add(dht::Key image, uint64_t hash);
    // Appends the table.
    RowSumsHead finish(std::string& out);

   private:
    void end_buckets_before(uint64_t bucket);

    uint32_t depth_ = 0;
    uint32_t rows_ = 0;
    uint64_t sum_ = 0;
    std::vector<BucketEnd> table_;
  };

  // At most what the table of so many rows takes.
  static uint64_t most_bytes(uint64_t rows);

  RowSums(const Run& run, RowKind kind, RowSumsHead head, const BucketEnd* table)
      : run_(run), kind_(kind), head_(head), table_(table) {}

  // Call it once for each row that is superseded.
  void leave_out(const HiddenRow& row);

  // As for the run's own, damage marks the run and makes these nonsense.
  RowTally tally(IdSpan span) const;
  // How many rows lie below the bound.
  uint32_t rank_of(IdBound bound) const;
  void verify() const;

 private:
  // Of all the rows in the first so many buckets.
  BucketEnd before(uint64_t bucket) const;
  // Takes `whole` for the buckets of that depth which the span covers, and reads the rest.
  template <typename Whole>
  RowTally sum_up(IdSpan span, uint32_t depth, bool only_superseded, Whole whole) const;
  uint32_t superseded_depth() const;

  const Run& run_;
  RowKind kind_;
  RowSumsHead head_;
  const BucketEnd* table_;
  // Of the superseded rows, in wider buckets. Empty if there are none.
  std::vector<uint64_t> superseded_sums_;
};

}  // namespace mosaic::storage
