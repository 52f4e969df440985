#include "storage/row_cursor.h"

#include <algorithm>
#include <bit>

namespace mosaic::storage {
namespace {

// The processor's own prefetcher cannot follow so many streams at once.
constexpr uint32_t kRowsAhead = 12;
// A stream asks the disk for more once it has gone this far, and again whenever it has gone as far again as before.
constexpr uint32_t kRowsBeforeReadAhead = 32;
constexpr uint32_t kMostRowsBetweenReadAheads = 2048;

}  // namespace

RowCursor::RowCursor(std::vector<Source> sources, std::span<const RowKind> kinds, IdBound from)
    : sources_(std::move(sources)) {
  for (uint32_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    for (const RowKind kind : kinds) {
      Stream stream{.place = {kind, 0}, .next_rank = source.run->seek(from, kind, source.order), .source = index};
      if (step(stream)) {
        heap_.push_back(stream);
      }
    }
  }
  std::ranges::sort(heap_, {}, &Stream::id);
}

void RowCursor::advance() {
  if (!step(heap_.front())) {
    heap_.front() = heap_.back();
    heap_.pop_back();
  }
  sink_first();
}

bool RowCursor::step(Stream& stream) {
  const Source& source = sources_[stream.source];
  const RowKind kind = stream.place.kind();
  const uint32_t count = source.run->row_count(kind);
  const auto place_at = [&](uint32_t rank) {
    return Place(kind, source.order != nullptr ? (*source.order)[kind][rank] : rank);
  };
  while (stream.next_rank < count) {
    const uint32_t rank = stream.next_rank++;
    stream.place = place_at(rank);
    if (++stream.steps >= kRowsBeforeReadAhead &&
        (std::has_single_bit(stream.steps) || stream.steps % kMostRowsBetweenReadAheads == 0)) {
      source.run->read_rows_ahead(stream.place, 2 * std::min(stream.steps, kMostRowsBetweenReadAheads));
    }
    source.run->prefetch_row(place_at(std::min(rank + kRowsAhead, count - 1)));
    if (source.superseded->contains(stream.place)) {
      continue;
    }
    stream.row = source.run->row(stream.place);
    if (stream.row == nullptr) {
      break;
    }
    stream.id = stream.row->id();
    return true;
  }
  met_damage_ = met_damage_ || source.run->damaged();
  return false;
}

void RowCursor::sink_first() {
  for (size_t at = 0, child = 1; child < heap_.size(); at = child, child = (2 * at) + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].id.packed() < heap_[child].id.packed()) {
      ++child;
    }
    if (heap_[at].id.packed() <= heap_[child].id.packed()) {
      return;
    }
    std::swap(heap_[at], heap_[child]);
  }
}

}  // namespace mosaic::storage
