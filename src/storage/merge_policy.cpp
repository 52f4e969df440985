#include "storage/merge_policy.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

struct Patience {
  // Segments merge when the result is this many times the largest, which bounds how often a posting is rewritten.
  double merge_growth;
  // A list is trained again when it is this many times as long.
  uint64_t training_growth;
  // A segment is rewritten once one part in this many is superseded.
  uint64_t waste_share;
};

constexpr Patience patience_when(Activity activity) {
  switch (activity) {
    case Activity::loading:
      return {.merge_growth = 16, .training_growth = 16, .waste_share = 3};
    case Activity::writing:
      return {.merge_growth = 6, .training_growth = 4, .waste_share = 3};
    case Activity::searching:
      break;
  }
  return {.merge_growth = 1.5, .training_growth = 2, .waste_share = 8};
}

// A merge that nearly fills a segment is the last for its postings, so less growth will do.
constexpr double kLastGrowth = 1.5;
// A segment is rewritten once one part in this many is expired tombstones.
constexpr uint64_t kTombstoneShare = 16;

constexpr uint64_t kShrinkageBeforeTraining = 4;
// Training a list again costs about as much as comparing this many signatures for each of its postings.
constexpr uint64_t kSignaturesPerTrainedPosting = 1000;
// Crowded cells are no reason to train again until this share of the list is new, since identical codes stay crowded.
constexpr uint64_t kNewShareBeforeTraining = 16;

uint64_t row_bytes_of(const Segment& segment) {
  uint64_t bytes = 0;
  for (const RowKind kind : kRowKinds) {
    bytes += segment.row_count(kind) * kStoredRowBytes[kind];
  }
  return bytes;
}

bool has_tombstones_due(const Segment& segment, const MergeConditions& conditions) {
  const std::optional<uint64_t> due = tombstones_due_at(segment, conditions.tombstone_seconds);
  return due && *due <= conditions.now;
}

bool must_be_rewritten(const Segment& segment, const PostingList& list, const MergeConditions& conditions) {
  const uint64_t row_bytes = row_bytes_of(segment);
  const uint64_t waste = row_bytes - segment.current_bytes();
  return (segment.is_unsettled() && conditions.activity == Activity::searching) || segment.tree() != list.tree() ||
         conditions.sparse_files.contains(segment.file().number) ||
         waste * patience_when(conditions.activity).waste_share >= row_bytes || has_tombstones_due(segment, conditions);
}

}  // namespace

std::vector<std::shared_ptr<Segment>> choose_merge(const PostingList& list, const MergeConditions& conditions,
                                                   const std::unordered_set<const Run*>& busy) {
  std::vector<std::shared_ptr<Segment>> by_size(list.segments().begin(), list.segments().end());
  std::erase_if(by_size, [&](const std::shared_ptr<Segment>& segment) { return busy.contains(segment.get()); });
  std::ranges::sort(by_size, {}, [](const std::shared_ptr<Segment>& segment) {
    return std::tuple(segment->current_bytes(), segment->file().number, segment->end());
  });

  if (conditions.only_to_shrink) {
    std::erase_if(by_size, [&](const std::shared_ptr<Segment>& segment) {
      return !conditions.sparse_files.contains(segment->file().number);
    });
  }

  // The largest segment that must be rewritten takes smaller ones along.
  const auto due = std::find_if(by_size.rbegin(), by_size.rend(), [&](const std::shared_ptr<Segment>& segment) {
    return !conditions.only_by_size && must_be_rewritten(*segment, list, conditions);
  });
  if (due != by_size.rend()) {
    std::vector<std::shared_ptr<Segment>> chosen{*due};
    uint64_t bytes = (*due)->current_bytes();
    for (auto smaller = std::next(due); smaller != by_size.rend(); ++smaller) {
      if (bytes + (*smaller)->current_bytes() <= conditions.max_segment_bytes) {
        bytes += (*smaller)->current_bytes();
        chosen.push_back(*smaller);
      }
    }
    return chosen;
  }

  // Its new tree will have everything rewritten.
  if (!conditions.only_by_size && needs_new_tree(list, conditions.activity)) {
    return {};
  }
  const double growth = patience_when(conditions.activity).merge_growth;
  size_t count = 0;
  uint64_t bytes = 0;
  for (size_t i = 0; i < by_size.size(); ++i) {
    const uint64_t largest = by_size[i]->current_bytes();
    bytes += largest;
    const double needed = !conditions.only_by_size && bytes * 2 > conditions.max_segment_bytes ? kLastGrowth : growth;
    if (bytes <= conditions.max_segment_bytes && static_cast<double>(bytes) >= needed * static_cast<double>(largest)) {
      count = i + 1;
    }
  }
  by_size.resize(count);
  return by_size;
}

uint64_t reclaimable_bytes(const Segment& segment, const MergeConditions& conditions) {
  const uint64_t expired = has_tombstones_due(segment, conditions) ? segment.current_count(RowKind::tombstone) : 0;
  return row_bytes_of(segment) - segment.current_bytes() + (expired * kStoredRowBytes[RowKind::tombstone]);
}

std::optional<uint64_t> tombstones_due_at(const Segment& segment, uint32_t tombstone_seconds) {
  const uint64_t bytes = segment.current_count(RowKind::tombstone) * kStoredRowBytes[RowKind::tombstone];
  if (bytes == 0 || bytes * kTombstoneShare < segment.current_bytes()) {
    return std::nullopt;
  }
  return uint64_t{segment.last_tombstone_at()} + std::max(tombstone_seconds, 1U);
}

uint64_t trainable_length(const PostingList& list) {
  uint64_t length = 0;
  for (const std::shared_ptr<Segment>& segment : list.segments()) {
    length += segment->current_count(RowKind::posting);
  }
  return length;
}

bool needs_new_tree(const PostingList& list, Activity activity) {
  const uint64_t length = trainable_length(list);
  const uint64_t trained = list.tree()->trained_length();
  if (trained == 0) {
    return length >= kLeastTrainedLength;
  }
  const PostingList::Wear& wear = list.wear();
  const bool crowded =
      wear.excess_scanned > kSignaturesPerTrainedPosting * length && wear.rows_added * kNewShareBeforeTraining > length;
  return length >= patience_when(activity).training_growth * trained || length * kShrinkageBeforeTraining <= trained ||
         crowded || wear.tree_file_damaged;
}

}  // namespace mosaic::storage
