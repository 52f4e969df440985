#include "storage/compactor.h"

#include <algorithm>

namespace mosaic::storage {
namespace {

constexpr Duration kReviewDelay = 2s;
constexpr Duration kUnsearchedAfter = 5min;
// Bounds the memory of a merge, and the room that it needs on the disk.
constexpr uint64_t kMaxSegmentBytes = (uint64_t{2} << 20) * kStoredRowBytes[RowKind::posting];
constexpr uint64_t kSegmentShareOfLimit = 64;
// A full store empties a file of which one part in this many would come back.
constexpr uint64_t kWasteShareWhenFull = 16;
// Small merges share a file, up to this many times the size of a log.
constexpr uint64_t kLogsPerSharedFile = 2;
constexpr uint64_t kLogsPerShortMerge = 4;
// Once writes stop, a log above this share of its full size is flushed, so that an idle peer needs little memory.
constexpr uint64_t kIdleLogShare = 16;
// Then merges get their turn.
constexpr size_t kMaxTrainedInARow = 64;
// Only one of them is this long, since a list keeps both its trees in memory until it has been merged.
constexpr uint64_t kLongList = 50'000;
// What a posting takes in the log.
constexpr uint64_t kLoggedPostingBytes = 100;

}  // namespace

Compactor::Compactor(Runtime& runtime, StoreFiles& files, Contents& contents, FileWriter& writer, Saver& saver,
                     const StoreOptions& options)
    : runtime_(runtime),
      files_(files),
      contents_(contents),
      writer_(writer),
      saver_(saver),
      options_(options),
      joiner_(runtime.clock, contents.values(), writer, options),
      review_timer_(runtime.clock),
      tombstone_timer_(runtime.clock) {}

void Compactor::review_soon() {
  if (!review_timer_.pending()) {
    review_timer_.set(runtime_.clock.now() + runtime_.random.jitter(kReviewDelay), [this] { review(); });
  }
}

void Compactor::start() {
  wanted_ = true;
  if (working_.size() == 0) {
    working_.spawn(work());
  } else if (merging_short_.size() == 0) {
    merging_short_.spawn(merge_short_segments());
  }
}

void Compactor::review() {
  const uint64_t written = saver_.recorded_bytes() - std::exchange(bytes_at_review_, saver_.recorded_bytes());
  const uint64_t lookups = std::exchange(recent_lookups_, 0);
  searched_until_ = lookups > 0 ? runtime_.clock.now() + kUnsearchedAfter : searched_until_;
  if (lookups * kLoggedPostingBytes >= written) {
    activity_ = Activity::searching;
  } else {
    activity_ = runtime_.clock.now() < searched_until_ ? Activity::writing : Activity::loading;
  }
  files_.measure_disk();

  const bool tails_slow_lookups = lookups > 0 && std::ranges::any_of(contents_.lists(), [](const auto& listed) {
                                    return listed.second.outdated_tail_postings() >= 2 * kLeastTrainedLength;
                                  });
  const bool idle_with_log = written == 0 && saver_.bytes_since_checkpoint() > options_.log_file_bytes / kIdleLogShare;
  if (tails_slow_lookups || idle_with_log) {
    saver_.request_checkpoint();
  }
  const bool waits = merges_wait_for_checkpoint();
  if (written > 0 || waits) {
    review_soon();
  }
  if (!waits) {
    start();
  }
}

Task<> Compactor::work() {
  while (std::exchange(wanted_, false)) {
    co_await Sleep(runtime_.clock, Duration::zero());
    const bool trained = co_await train_lists();
    const bool merged = co_await merge_some(co_await conditions());
    bool saved = (!merged && files_.unused().empty()) || co_await saver_.commit_files();
    const bool joined = saved && !merges_wait_for_checkpoint() &&
                        co_await joiner_.join_some({max_segment_bytes(), files_.free_bytes(), is_full()});
    saved = saved && ((!joined && files_.unused().empty()) || co_await saver_.commit_files());
    if (merges_wait_for_checkpoint()) {
      // The checkpoint starts the work again, unless it fails.
      review_soon();
    } else {
      wanted_ = wanted_ || (saved && (trained || merged || joined));
    }
    if (!wanted_) {
      co_await await_tombstones();
    }
  }
}

// A checkpoint holds on to the segments that it began with, so merges beside it take room and give none back yet.
bool Compactor::merges_wait_for_checkpoint() const {
  return saver_.is_checkpointing() && files_.bytes_below(kReserveEndsAt) == 0;
}

Task<> Compactor::merge_short_segments() {
  co_await Sleep(runtime_.clock, Duration::zero());
  const MergeConditions short_only{
      .max_segment_bytes = std::min(kLogsPerShortMerge * options_.log_file_bytes, max_segment_bytes()),
      .activity = std::min(activity_, Activity::writing),
      .only_by_size = true};
  while (!is_full() && co_await merge_some(short_only) && co_await saver_.commit_files()) {
    // The other lane may have passed over these segments while they were busy.
    start();
  }
}

Task<bool> Compactor::train_lists() {
  std::vector<dht::Key> words;
  bool has_long_list = false;
  co_await contents_.visit_lists([&](const PostingList& list) {
    if (needs_new_tree(list, activity_) &&
        (trainable_length(list) < kLongList || !std::exchange(has_long_list, true))) {
      words.push_back(list.word());
    }
    return words.size() < kMaxTrainedInARow;
  });
  bool trained = false;
  for (const dht::Key word : words) {
    if (is_full()) {
      break;
    }
    const PostingList* list = contents_.list(word);
    const uint64_t length = list != nullptr ? trainable_length(*list) : 0;
    std::shared_ptr<const CellTree> tree = contents_.untrained_tree();
    if (length >= kLeastTrainedLength) {
      tree = co_await writer_.write_tree({list->segments().begin(), list->segments().end()}, length);
    }
    if (!tree) {
      break;
    }
    if (PostingList* still_there = contents_.list(word)) {
      const auto recalled = contents_.recall();
      still_there->set_tree(std::move(tree));
      trained = true;
    }
  }
  co_return trained;
}

Task<bool> Compactor::merge_some(MergeConditions conditions) {
  const FileWriter::Plans plans = writer_.finalize(co_await plan_merges(std::move(conditions)));
  const std::optional<WrittenSegments> segments = co_await writer_.write_segments(plans);
  const bool merged = !plans->empty() && segments && co_await contents_.install(*segments);
  for (const MergePlan& plan : *plans) {
    for (const MergePlan::Input& input : plan.inputs) {
      being_merged_.erase(input.run.get());
    }
  }
  co_return merged;
}

uint64_t Compactor::max_segment_bytes() const {
  return std::min(kMaxSegmentBytes, files_.limit_bytes() / kSegmentShareOfLimit);
}

uint64_t Compactor::shared_file_bytes(const MergeConditions& conditions) const {
  return std::min(kLogsPerSharedFile * options_.log_file_bytes, conditions.max_segment_bytes);
}

Task<MergeConditions> Compactor::conditions() {
  MergeConditions conditions{.max_segment_bytes = max_segment_bytes(),
                             .activity = activity_,
                             .only_to_shrink = is_full(),
                             .now = contents_.running_seconds(),
                             .tombstone_seconds = options_.tombstone_seconds()};
  struct Use {
    uint64_t used_bytes = 0;
    uint64_t file_bytes = 0;
    bool has_sums = true;

    double share() const { return static_cast<double>(used_bytes) / static_cast<double>(file_bytes); }
  };
  std::map<FileNumber, Use> uses;
  co_await contents_.visit_lists([&](const PostingList& list) {
    for (const std::shared_ptr<Segment>& segment : list.segments()) {
      Use& use = uses[segment->file().number];
      const uint64_t reclaimable = conditions.only_to_shrink ? reclaimable_bytes(*segment, conditions) : 0;
      use = {use.used_bytes + segment->stored_bytes() - reclaimable, segment->file().body.size(), segment->has_sums()};
    }
    return true;
  });
  std::vector<std::pair<FileNumber, Use>> emptiest(uses.begin(), uses.end());
  std::ranges::sort(emptiest, {}, [](const auto& file) { return std::pair(file.second.share(), file.first); });
  const double most_share = conditions.only_to_shrink ? 1 - (1.0 / kWasteShareWhenFull) : 0.5;
  uint64_t moved_bytes = 0;
  for (const auto& [number, use] : emptiest) {
    // Nothing comes back before a file is empty, so a full store takes on no more than one merge can finish.
    moved_bytes += use.used_bytes;
    const bool is_enough =
        conditions.only_to_shrink && !conditions.sparse_files.empty() && moved_bytes > shared_file_bytes(conditions);
    if (use.share() >= most_share || is_enough) {
      break;
    }
    conditions.sparse_files.insert(number);
  }
  // Files of store format 1 are emptied too. One at a time, since nothing comes back before a file is empty.
  const auto outdated = std::ranges::find_if(emptiest, [](const auto& file) { return !file.second.has_sums; });
  if (outdated != emptiest.end() && conditions.sparse_files.empty() && !conditions.only_to_shrink) {
    conditions.sparse_files.insert(outdated->first);
  }
  co_return conditions;
}

Task<std::vector<MergePlan>> Compactor::plan_merges(MergeConditions conditions) {
  // Merging is how a full store shrinks, so only the disk's own free space stops it.
  const uint64_t free_bytes = files_.free_bytes();
  std::vector<MergePlan> plans;
  uint64_t planned_bytes = 0;
  dht::Key& next_turn = conditions.only_by_size ? next_short_turn_ : next_turn_;
  const auto plan_list = [&](const PostingList& list) {
    const std::vector<std::shared_ptr<Segment>> chosen = choose_merge(list, conditions, being_merged_);
    if (chosen.empty()) {
      return true;
    }
    MergePlan plan = list.plan_merge(chosen);
    const uint64_t bytes = planned_bytes + plan.expected_bytes();
    if (!plans.empty() && bytes > shared_file_bytes(conditions)) {
      next_turn = list.word();
      return false;
    }
    if (2 * bytes <= free_bytes) {
      planned_bytes = bytes;
      for (const std::shared_ptr<Segment>& segment : chosen) {
        being_merged_.insert(segment.get());
      }
      plans.push_back(std::move(plan));
    }
    return true;
  };
  co_await contents_.visit_lists(plan_list, next_turn);
  co_return plans;
}

Task<> Compactor::await_tombstones() {
  const uint64_t now = contents_.running_seconds();
  std::optional<uint64_t> first_due;
  co_await contents_.visit_lists([&](const PostingList& list) {
    for (const std::shared_ptr<Segment>& segment : list.segments()) {
      if (const std::optional<uint64_t> due = tombstones_due_at(*segment, options_.tombstone_seconds()); due > now) {
        first_due = std::min(first_due.value_or(*due), *due);
      }
    }
    return true;
  });
  if (first_due) {
    tombstone_timer_.set(runtime_.clock.now() + std::chrono::seconds(*first_due - now), [this] { start(); });
  } else {
    tombstone_timer_.cancel();
  }
}

}  // namespace mosaic::storage
