#include "storage/row_sums.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

namespace mosaic::storage {
namespace {

// And at least half as many, on average. So a bucket is about one page of the disk.
constexpr uint64_t kMostRowsInABucket = 64;
// Sums of superseded rows are in memory, so there is one for every eight buckets.
constexpr uint32_t kLevelsWithoutSupersededSums = 3;

uint32_t depth_for(uint64_t rows) { return std::bit_width(rows / kMostRowsInABucket); }

uint64_t bucket_of(IdBound bound, uint32_t depth) { return static_cast<uint64_t>(bound >> (kIdBits - depth)); }
IdBound start_of(uint64_t bucket, uint32_t depth) { return IdBound{bucket} << (kIdBits - depth); }

}  // namespace

RowSums::Writer::Writer(uint64_t most_rows) : depth_(depth_for(most_rows)) {
  table_.reserve(RowSumsHead{.depth = depth_}.table_size());
}

void RowSums::Writer::add(dht::Key image, uint64_t hash) {
  end_buckets_before(bucket_of(bound_of({image, 0}), depth_));
  ++rows_;
  sum_ += hash;
}

RowSumsHead RowSums::Writer::finish(std::string& out) {
  const RowSumsHead head{.sum = sum_, .depth = depth_};
  end_buckets_before(head.table_size());
  out.append(bytes_of_all<BucketEnd>(table_));
  return head;
}

void RowSums::Writer::end_buckets_before(uint64_t bucket) {
  while (table_.size() < bucket) {
    BucketEnd end{.sum = sum_, .rows = rows_};
    end.checksum = end.expected_checksum(table_.size());
    table_.push_back(end);
  }
}

uint64_t RowSums::most_bytes(uint64_t rows) {
  return RowSumsHead{.depth = depth_for(rows)}.table_size() * sizeof(BucketEnd);
}

uint32_t RowSums::superseded_depth() const {
  return std::max(uint32_t{head_.depth}, kLevelsWithoutSupersededSums) - kLevelsWithoutSupersededSums;
}

void RowSums::leave_out(const HiddenRow& row) {
  superseded_sums_.resize(size_t{1} << superseded_depth());
  superseded_sums_[bucket_of(bound_of({row.image_start(), 0}), superseded_depth())] += row.hash;
}

BucketEnd RowSums::before(uint64_t bucket) const {
  if (bucket > head_.table_size()) {
    return {.sum = head_.sum, .rows = run_.row_count(kind_)};
  }
  if (bucket > 0) {
    const BucketEnd end = table_[bucket - 1];
    if (end.checksum == end.expected_checksum(bucket - 1) && end.rows <= run_.row_count(kind_)) {
      return end;
    }
    run_.mark_damaged();
  }
  return {};
}

uint32_t RowSums::rank_of(IdBound bound) const {
  const uint64_t bucket = bucket_of(bound, head_.depth);
  const uint32_t first = before(bucket).rows;
  if (start_of(bucket, head_.depth) == bound) {
    return first;
  }
  const auto indexes = std::views::iota(first, std::max(first, uint32_t{before(bucket + 1).rows}));
  const auto is_below = [&](uint32_t index) {
    const Row* row = run_.row({kind_, index});
    return row != nullptr && bound_of(row->id()) < bound;
  };
  return first + static_cast<uint32_t>(std::ranges::partition_point(indexes, is_below) - indexes.begin());
}

template <typename Whole>
RowTally RowSums::sum_up(IdSpan span, uint32_t depth, bool only_superseded, Whole whole) const {
  RowTally tally;
  const auto read = [&](IdBound from, IdBound until) {
    for (uint32_t index = rank_of(from), end = rank_of(until); index < end; ++index) {
      const Place place(kind_, index);
      if (const Row* row = !only_superseded || run_.superseded().contains(place) ? run_.row(place) : nullptr) {
        tally.sum += row->hash(run_.word());
        ++tally.rows_read;
      }
    }
  };
  const uint64_t first = bucket_of(span.from + start_of(1, depth) - 1, depth);
  const uint64_t end = bucket_of(span.until, depth);
  if (first < end) {
    tally.sum = whole(first, end);
    read(span.from, start_of(first, depth));
    read(start_of(end, depth), span.until);
  } else {
    read(span.from, span.until);
  }
  return tally;
}

RowTally RowSums::tally(IdSpan span) const {
  RowTally tally = sum_up(span, head_.depth, false,
                          [this](uint64_t first, uint64_t end) { return before(end).sum - before(first).sum; });
  const uint32_t first = rank_of(span.from);
  const uint32_t end = std::max(first, rank_of(span.until));
  const uint32_t superseded = run_.superseded().count(kind_, first, end);
  tally.rows = end - first - superseded;
  if (superseded > 0) {
    const RowTally hidden = sum_up(span, superseded_depth(), true, [this](uint64_t from, uint64_t until) {
      const std::span<const uint64_t> sums = std::span(superseded_sums_).subspan(from, until - from);
      return std::accumulate(sums.begin(), sums.end(), uint64_t{0});
    });
    tally.sum -= hidden.sum;
    tally.rows_read += hidden.rows_read;
  }
  return tally;
}

void RowSums::verify() const {
  for (uint64_t bucket = 1; bucket <= head_.table_size(); ++bucket) {
    before(bucket);
  }
}

}  // namespace mosaic::storage
