#include "storage/run.h"

#include <algorithm>
#include <limits>

namespace mosaic::storage {
namespace {

// Image keys are hashes, so about five guesses find a row among millions. Other keys fall back on bisection.
constexpr int kMaxInterpolations = 8;

}  // namespace

const Row* Run::row(Place place) const {
  if (place.index() < row_count(place.kind())) {
    const Row& row = unchecked_row(place);
    const uint32_t checksum = place.kind() == RowKind::posting
                                  ? row_checksum(static_cast<const PostingRow&>(row), word_)
                                  : row_checksum(static_cast<const TombstoneRow&>(row), word_);
    if (row.checksum == checksum) {
      return &row;
    }
  }
  mark_damaged();
  return nullptr;
}

uint32_t Run::rank_of(PostingId id, RowKind kind, const RowOrder* order) const {
  uint32_t low = 0;
  uint32_t high = row_count(kind);
  uint64_t low_image = 0;
  uint64_t high_image = std::numeric_limits<uint64_t>::max();
  for (int step = 0; low < high; ++step) {
    uint32_t guess = low + ((high - low) / 2);
    if (step < kMaxInterpolations && low_image < high_image) {
      const double share = static_cast<double>(static_cast<uint64_t>(id.image) - low_image) /
                           static_cast<double>(high_image - low_image);
      guess = std::min(low + static_cast<uint32_t>(share * (high - low)), high - 1);
    }
    const Row* probed = row({kind, order != nullptr ? (*order)[kind][guess] : guess});
    if (probed == nullptr) {
      return row_count(kind);
    }
    // Only a tail can hold an id twice.
    if (order == nullptr && probed->id() == id) {
      return guess;
    }
    if (probed->id() < id) {
      low = guess + 1;
      low_image = static_cast<uint64_t>(probed->image);
    } else {
      high = guess;
      high_image = static_cast<uint64_t>(probed->image);
    }
  }
  return low;
}

uint32_t Run::seek(IdBound bound, RowKind kind, const RowOrder* order) const {
  return bound < kIdsEnd ? rank_of(id_at(bound), kind, order) : row_count(kind);
}

RowTally Run::tally(IdSpan span, RowKind kind, const RowOrder* order) const {
  const uint32_t first = seek(span.from, kind, order);
  const uint32_t end = std::max(first, seek(span.until, kind, order));
  read_rows_ahead({kind, first}, end - first);
  RowTally tally{.rows_read = end - first};
  for (uint32_t rank = first; rank < end; ++rank) {
    const Place place(kind, order != nullptr ? (*order)[kind][rank] : rank);
    if (const Row* current = superseded_.contains(place) ? nullptr : row(place)) {
      tally.sum += current->hash(word_);
      ++tally.rows;
    }
  }
  return tally;
}

void Run::find_twigs(const CellTree& tree, Grain grain, uint32_t first, std::span<Cell> twigs) const {
  std::array<const vision::Code*, kCodesAtOnce> codes;
  for (uint32_t i = 0; i < twigs.size(); ++i) {
    codes.at(i) = &unchecked_code(first + i);
  }
  tree.twigs_of(std::span(codes).first(twigs.size()), grain, twigs);
}

uint64_t Run::current_bytes() const {
  uint64_t bytes = 0;
  for (const RowKind kind : kRowKinds) {
    bytes += current_count(kind) * kStoredRowBytes[kind];
  }
  return bytes;
}

}  // namespace mosaic::storage
