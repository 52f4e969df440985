// Merges segments, trains cells, joins value files and gives space back, one job at a time. While that is busy, short
// merges go on beside it, since new segments would otherwise pile up and slow every lookup. A store that nobody writes
// to sets no timer, once its tombstones have expired.
#pragma once

#include "storage/contents.h"
#include "storage/file_writer.h"
#include "storage/merge_policy.h"
#include "storage/saver.h"
#include "storage/value_joiner.h"

namespace mosaic::storage {

class Compactor {
 public:
  Compactor(Runtime& runtime, StoreFiles& files, Contents& contents, FileWriter& writer, Saver& saver,
            const StoreOptions& options);

  // Something changed that may call for work.
  void review_soon();
  // Looks for work at once.
  void start();
  bool is_working() const { return working_.size() + merging_short_.size() > 0; }
  // Lookups can call for work too, since they show which lists are slow.
  void count_lookups(size_t lookups) {
    recent_lookups_ += lookups;
    if (recent_lookups_ >= kLookupsWorthAReview) {
      review_soon();
    }
  }

 private:
  static constexpr uint64_t kLookupsWorthAReview = 10'000;
  void review();
  Task<> work();
  Task<> merge_short_segments();
  // These return whether they changed anything.
  Task<bool> train_lists();
  Task<bool> merge_some(MergeConditions conditions);
  bool is_full() const { return files_.bytes_below(kGrowthEndsAt) == 0; }
  bool merges_wait_for_checkpoint() const;
  uint64_t max_segment_bytes() const;
  uint64_t shared_file_bytes(const MergeConditions& conditions) const;
  Task<MergeConditions> conditions();
  Task<std::vector<MergePlan>> plan_merges(MergeConditions conditions);
  Task<> await_tombstones();

  Runtime& runtime_;
  StoreFiles& files_;
  Contents& contents_;
  FileWriter& writer_;
  Saver& saver_;
  const StoreOptions& options_;
  ValueJoiner joiner_;
  // Since the last review.
  uint64_t recent_lookups_ = 0;
  uint64_t bytes_at_review_ = 0;
  Time searched_until_{};
  Activity activity_ = Activity::writing;
  bool wanted_ = false;
  // Lists take turns, so that a huge one cannot keep the others waiting.
  dht::Key next_turn_{};
  dht::Key next_short_turn_{};
  std::unordered_set<const Run*> being_merged_;
  Timer review_timer_;
  Timer tombstone_timer_;
  TaskScope working_;
  TaskScope merging_short_;
};

}  // namespace mosaic::storage
