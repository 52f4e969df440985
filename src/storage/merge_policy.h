// When a list's segments are merged, and when its cells are trained again.
#pragma once

#include <optional>
#include <set>
#include <unordered_set>
#include <vector>

#include "storage/posting_list.h"

namespace mosaic::storage {

// What the store is mostly doing, and so how much rewriting quicker lookups are worth.
enum class Activity : uint8_t {
  // Writes, and no lookup for a while: whatever is tidied now will be rewritten before anyone reads it.
  loading,
  writing,
  // Lookups outnumber writes, or there are neither.
  searching,
};

struct MergeConditions {
  // No merge makes a larger segment, unless it has a single input.
  uint64_t max_segment_bytes = 0;
  Activity activity = Activity::writing;
  // Only merge segments of like size, and leave all that must be rewritten for other reasons.
  bool only_by_size = false;
  // Only empty the sparse files, since any other merge takes more room at first.
  bool only_to_shrink = false;
  // In running seconds.
  uint32_t now = 0;
  uint32_t tombstone_seconds = 0;
  // Files of which so little is still in use that the rest should move.
  std::set<FileNumber> sparse_files;
};

// The segments to merge next, or none. `busy` are in another merge.
std::vector<std::shared_ptr<Segment>> choose_merge(const PostingList& list, const MergeConditions& conditions,
                                                   const std::unordered_set<const Run*>& busy);
// What a merge of the segment would leave out, at least, unless its old tombstones still hide rows.
uint64_t reclaimable_bytes(const Segment& segment, const MergeConditions& conditions);
// The running time at which the segment will be worth rewriting for its tombstones, if ever.
std::optional<uint64_t> tombstones_due_at(const Segment& segment, uint32_t tombstone_seconds);

// Shorter lists are scanned whole.
inline constexpr uint64_t kLeastTrainedLength = 1024;

// Live postings in segments, which are all that training can sample.
uint64_t trainable_length(const PostingList& list);
bool needs_new_tree(const PostingList& list, Activity activity);

}  // namespace mosaic::storage
