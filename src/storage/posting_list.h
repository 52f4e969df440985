// The postings and tombstones of one word.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "runtime/runtime.h"
#include "storage/segment.h"
#include "storage/segment_builder.h"
#include "storage/tail.h"

namespace mosaic::storage {

// Which rows a scan visits: all, unless one of these is set.
struct RowChoice {
  bool only_deletions = false;
  // See dht::Store::scan_latest.
  std::optional<float> latest_share = std::nullopt;

  bool is_partial() const { return only_deletions || latest_share; }
};

// Any read may mark a run as damaged, and then gives too little. The owner checks `has_damage` afterwards.
// Spare cores may be searching it, so whatever changes its runs or its tree needs `Contents::recall`.
class PostingList {
 public:
  PostingList(dht::Key word, std::shared_ptr<const CellTree> tree) : word_(word), tree_(std::move(tree)) {}

  // False if the list already has this version or a higher one. `now` is in running seconds.
  bool merge(const Posting& posting, uint32_t now);
  void note_lookup() { searched_ = true; }
  // A lookup requires this. `fill_cells` sees to it.
  bool has_cells() const { return has_cells_; }
  // Whether postings wait for `fill_cells`, and a lookup is likely to come before they are flushed.
  bool wants_cells() const { return !has_cells_ && (searched_ || searched_before_); }
  void fill_cells();
  std::optional<Posting> find(PostingId id) const;
  bool may_have_tombstone_of(dht::Key image) const;
  // Visits rows in order from `from`, until the visitor returns false or damage turns up. True if it reached the end.
  bool scan(IdBound from, RowChoice choice, const std::function<bool(const Row&, RowKind)>& visit);
  dht::Digest digest(IdSpan span, Expiry expiry);
  std::vector<vision::Code> sample_codes(size_t count, Random& random) const;
  std::vector<PostingId> newest_tombstones(size_t count) const;

  bool has_damage() const;
  // Replaces the damaged runs by a tail of their rows that are intact.
  void salvage_damaged_runs();
  // Damaged segments that are still the only durable copy of such rows, until their tail is flushed.
  auto salvaged_segments() const { return salvaged_ | std::views::transform(&Salvaged::segment); }

  // For opening the store: add every segment, then call `settle_overrides` once.
  void add_segment(std::shared_ptr<Segment> segment);
  void settle_overrides();

  // Ends the growth of all tails, and plans their merge. Nothing if there is no tail.
  std::optional<MergePlan> plan_flush();
  MergePlan plan_merge(std::span<const std::shared_ptr<Segment>> chosen) const;
  bool holds_any_input(const MergePlan& plan) const;
  // Puts the segment in place of the plan's inputs. Does nothing, and gives false, if one of them has been discarded.
  bool install(const MergePlan& plan, std::shared_ptr<Segment> merged);

  // New tails and segments use this tree. Older ones keep theirs until they are merged.
  const std::shared_ptr<const CellTree>& tree() const { return tree_; }
  void set_tree(std::shared_ptr<const CellTree> tree);

  // Signs that the tree no longer suits the list, counted since it was set.
  struct Wear {
    uint64_t rows_added = 0;
    // Signatures that lookups compared beyond what their effort called for.
    uint64_t excess_scanned = 0;
    bool tree_file_damaged = false;
  };
  Wear& wear() { return wear_; }
  const Wear& wear() const { return wear_; }

  dht::Key word() const { return word_; }
  std::span<Run* const> runs() const { return runs_; }
  std::span<const std::shared_ptr<Segment>> segments() const { return segments_; }
  // Live postings.
  uint64_t length() const;
  uint64_t current_bytes() const;
  // What its rows take as entries.
  uint64_t entry_bytes() const;
  // Those that a digest has to hash.
  uint64_t rows_without_sums() const;
  // Postings in tails that do not use the list's tree, and so slow lookups down.
  uint64_t outdated_tail_postings() const;

 private:
  struct OrderedTail {
    std::shared_ptr<Tail> tail;
    std::shared_ptr<const RowOrder> order;
  };

  struct Salvaged {
    std::shared_ptr<const Segment> segment;
    const Tail* tail = nullptr;
  };

  void take_intact_rows(const Run& run);
  MergePlan plan(std::vector<MergePlan::Input> inputs) const;
  void remove_runs(const std::function<bool(const Run&)>& unwanted);
  void list_runs();

  dht::Key word_;
  std::shared_ptr<const CellTree> tree_;
  std::vector<std::shared_ptr<Segment>> segments_;
  std::vector<OrderedTail> tails_;
  std::vector<Salvaged> salvaged_;
  // The last of `tails_`, unless that is being flushed.
  Tail* growing_ = nullptr;
  // The segments, then the tails.
  std::vector<Run*> runs_;
  // The list has no row of this image with a higher ordinal. A new image's postings arrive together and in order, so
  // most of them need no search.
  std::optional<PostingId> last_new_;
  size_t expected_tail_postings_ = 0;
  // Whether all tails have.
  bool has_cells_ = true;
  // Since the last flush, and between the two before.
  bool searched_ = false;
  bool searched_before_ = false;
  Wear wear_;
};

}  // namespace mosaic::storage
