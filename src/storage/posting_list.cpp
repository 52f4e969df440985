#include "storage/posting_list.h"

#include <algorithm>

#include "storage/row_cursor.h"

namespace mosaic::storage {
namespace {

struct Found {
  Run* run = nullptr;
  Place place;
  // Whether any run has a row with the id, even a superseded one.
  bool any_row = false;

  const Row& row() const { return run->unchecked_row(place); }
};

Posting posting_of(const Row& row, RowKind kind) {
  Posting posting{.id = row.id(), .version = row.version};
  if (kind == RowKind::posting) {
    posting.value = static_cast<const PostingRow&>(row).value;
  }
  return posting;
}

Found find_current(std::span<Run* const> runs, PostingId id) {
  Found found;
  for (Run* run : runs) {
    if (const std::optional<Place> place = run->find(id)) {
      if (!run->superseded().contains(*place)) {
        return {run, *place, true};
      }
      found.any_row = true;
    }
  }
  return found;
}

bool may_hold(std::span<Run* const> runs, HashedImage image) {
  for (const Run* run : runs) {
    run->prefetch_image(image);
  }
  return std::ranges::any_of(runs, [&](const Run* run) { return run->may_hold(image); });
}

bool has_input(std::span<const MergePlan::Input> inputs, const Run& run) {
  return std::ranges::any_of(inputs, [&](const MergePlan::Input& input) { return input.run.get() == &run; });
}

// Marks in `merged` the rows that were superseded while it was being built.
void catch_up(const MergePlan::Input& input, Segment& merged) {
  const Run& run = *input.run;
  run.superseded().for_each_not_in(input.superseded, [&](Place place) {
    const Row* row = run.row(place);
    if (row == nullptr) {
      merged.mark_damaged();
    } else if (const std::optional<Place> moved = merged.find(row->id())) {
      merged.supersede(*moved);
    }
  });
}

// For two segments of which neither knows the other, as when they were written side by side.
void note_unsettled(Segment& one, Segment& other) {
  if (one.has_sums() && other.has_sums() && (one.has_overriding_rows() || other.has_overriding_rows())) {
    (one.stored_bytes() < other.stored_bytes() ? one : other).mark_unsettled();
  }
}

// Compares the run's overriding rows with their rivals in the other, and supersedes the lower of each pair.
void settle_by_reading(Run& run, Run& other) {
  for (const Place place : run.overriding_rows()) {
    const Row* row = run.superseded().contains(place) ? nullptr : run.row(place);
    const std::optional<Place> rival = row != nullptr ? other.find(row->id()) : std::nullopt;
    if (!rival || other.superseded().contains(*rival)) {
      continue;
    }
    if (other.unchecked_row(*rival).version <= row->version) {
      other.supersede(*rival);
    } else {
      run.supersede(place);
    }
  }
}

uint64_t entry_bytes_of(const Run& run) {
  uint64_t bytes = 0;
  for (const RowKind kind : kRowKinds) {
    bytes += run.current_count(kind) * kEntryBytes[kind];
  }
  return bytes;
}

// Runs merge with those of about their size, so the latest rows are in the shortest.
void keep_latest(std::vector<RowCursor::Source>& sources, float wanted_bytes) {
  // The share is that of a whole stretch, and a list may have had more.
  constexpr float kMargin = 1.5;
  constexpr float kMostExcess = 6;
  const auto bytes_of_run = [](const RowCursor::Source& source) { return entry_bytes_of(*source.run); };
  std::ranges::sort(sources, {}, bytes_of_run);
  auto end = sources.begin();
  for (float kept = 0; end != sources.end() && kept < kMargin * wanted_bytes; ++end) {
    kept += static_cast<float>(bytes_of_run(*end));
    if (kept > kMostExcess * wanted_bytes) {
      break;
    }
  }
  sources.erase(end, sources.end());
}

}  // namespace

bool PostingList::merge(const Posting& posting, uint32_t now) {
  const PostingId id = posting.id;
  const bool is_new = last_new_ && last_new_->image == id.image ? id.ordinal > last_new_->ordinal
                                                                : !may_hold(runs_, HashedImage(id.image));
  last_new_ = is_new ? std::optional(id) : std::nullopt;
  const Found found = is_new ? Found{} : find_current(runs_, id);
  if (found.run != nullptr) {
    if (found.row().version >= posting.version) {
      return false;
    }
    found.run->supersede(found.place);
  }
  if (growing_ == nullptr) {
    growing_ = tails_.emplace_back(OrderedTail{.tail = std::make_shared<Tail>(word_, tree_, expected_tail_postings_)})
                   .tail.get();
    list_runs();
  }
  growing_->add(posting, found.any_row, now);
  has_cells_ = false;
  ++wear_.rows_added;
  return true;
}

void PostingList::fill_cells() {
  for (const OrderedTail& entry : tails_) {
    entry.tail->fill_cells();
  }
  has_cells_ = true;
}

std::optional<Posting> PostingList::find(PostingId id) const {
  const Found found = find_current(runs_, id);
  if (found.run == nullptr) {
    return std::nullopt;
  }
  return posting_of(found.row(), found.place.kind());
}

bool PostingList::may_have_tombstone_of(dht::Key image) const {
  const HashedImage hashed(image);
  // A damaged filter may have lost the image.
  return std::ranges::any_of(runs_, [&](const Run* run) {
    return run->row_count(RowKind::tombstone) > 0 && (run->may_hold(hashed) || run->damaged());
  });
}

bool PostingList::scan(IdBound from, RowChoice choice, const std::function<bool(const Row&, RowKind)>& visit) {
  // The visitor may read the store, and so discard damaged runs: these copies keep them alive.
  const std::vector<std::shared_ptr<Segment>> segments = segments_;
  for (OrderedTail& entry : tails_) {
    entry.order = entry.tail->order(entry.order);
  }
  const std::vector<OrderedTail> tails = tails_;

  std::vector<RowCursor::Source> sources;
  sources.reserve(runs_.size());
  for (const std::shared_ptr<Segment>& segment : segments) {
    sources.push_back({segment.get(), &segment->superseded(), nullptr});
  }
  for (const OrderedTail& entry : tails) {
    sources.push_back({entry.tail.get(), &entry.tail->superseded(), entry.order.get()});
  }
  if (choice.latest_share) {
    keep_latest(sources, *choice.latest_share * static_cast<float>(entry_bytes()));
  }
  RowCursor cursor(std::move(sources), std::span(kRowKinds).subspan(choice.only_deletions ? 1 : 0), from);
  while (!cursor.done() && !cursor.met_damage() && visit(cursor.row(), cursor.place().kind())) {
    cursor.advance();
  }
  return cursor.done() && !cursor.met_damage();
}

dht::Digest PostingList::digest(IdSpan span, Expiry expiry) {
  dht::Digest digest;
  // Returns the bytes that it read.
  const auto add = [&](const Run& run, const RowOrder* order, bool has_expired) {
    uint64_t bytes_read = 0;
    for (const RowKind kind : kRowKinds) {
      const RowTally tally = run.tally(span, kind, order);
      const bool is_lasting = kind == RowKind::posting;
      (is_lasting ? digest.lasting : digest.deletions)
          .add({is_lasting || !has_expired ? tally.sum : 0, tally.rows * kEntryBytes[kind]});
      bytes_read += tally.rows_read * row_bytes(kind);
    }
    return bytes_read;
  };
  for (const std::shared_ptr<Segment>& segment : segments_) {
    digest.bytes_read += add(*segment, nullptr, expiry.has_passed_for(segment->last_tombstone_at()));
  }
  for (OrderedTail& entry : tails_) {
    entry.order = entry.tail->order(entry.order);
    add(*entry.tail, entry.order.get(), false);
  }
  return digest;
}

std::vector<vision::Code> PostingList::sample_codes(size_t count, Random& random) const {
  std::vector<vision::Code> codes;
  const uint64_t live = length();
  if (count == 0 || live == 0) {
    return codes;
  }
  // Gaps are drawn around this mean, in 65,536ths of a row.
  constexpr uint64_t kRow = 65536;
  const uint64_t mean_gap = std::max(live * kRow / count, kRow);
  const auto gap = [&] { return kRow + random.below((2 * (mean_gap - kRow)) + 1); };
  uint64_t position = random.below(mean_gap);
  for (const Run* run : runs_) {
    const uint64_t end = run->row_count(RowKind::posting) * kRow;
    for (; position < end; position += gap()) {
      const auto index = static_cast<uint32_t>(position / kRow);
      if (!run->superseded().contains({RowKind::posting, index})) {
        if (const PostingRow* row = run->posting_row(index)) {
          codes.push_back(row->value.code);
        }
      }
    }
    position -= end;
  }
  return codes;
}

std::vector<PostingId> PostingList::newest_tombstones(size_t count) const {
  std::vector<const TombstoneRow*> rows;
  for (const Run* run : runs_) {
    for (uint32_t index = 0; index < run->row_count(RowKind::tombstone); ++index) {
      const Place place(RowKind::tombstone, index);
      if (const Row* row = run->superseded().contains(place) ? nullptr : run->row(place)) {
        rows.push_back(static_cast<const TombstoneRow*>(row));
      }
    }
  }
  std::vector<PostingId> ids(std::min(count, rows.size()));
  const auto end = rows.begin() + std::ssize(ids);
  std::ranges::nth_element(rows, end, std::greater(),
                           [](const TombstoneRow* row) { return std::pair(uint32_t{row->stored_at}, row->id()); });
  std::ranges::transform(rows.begin(), end, ids.begin(), &Row::id);
  std::ranges::sort(ids);
  return ids;
}

bool PostingList::has_damage() const { return std::ranges::any_of(runs_, &Run::damaged); }

void PostingList::salvage_damaged_runs() {
  // Taking a row searches the other runs, which may turn out to be damaged too.
  while (has_damage()) {
    const Run* const damaged = *std::ranges::find_if(runs_, &Run::damaged);
    // These keep it alive.
    const std::vector<std::shared_ptr<Segment>> segments = segments_;
    const std::vector<OrderedTail> tails = tails_;
    remove_runs([damaged](const Run& run) { return &run == damaged; });
    // A new tail, since a scan may be pointing into the one that is growing.
    growing_ = nullptr;
    take_intact_rows(*damaged);
    const auto segment = std::ranges::find(segments, damaged, &std::shared_ptr<Segment>::get);
    if (growing_ != nullptr && segment != segments.end()) {
      salvaged_.push_back({*segment, growing_});
    }
  }
}

void PostingList::take_intact_rows(const Run& run) {
  run.read_ahead();
  for (const RowKind kind : kRowKinds) {
    for (uint32_t index = 0; index < run.row_count(kind); ++index) {
      const Row* row = run.superseded().contains({kind, index}) ? nullptr : run.row({kind, index});
      if (row != nullptr) {
        merge(posting_of(*row, kind),
              kind == RowKind::tombstone ? static_cast<const TombstoneRow*>(row)->stored_at : 0);
      }
    }
  }
}

void PostingList::add_segment(std::shared_ptr<Segment> segment) {
  if (segment->tree()->file_number() > tree_->file_number()) {
    tree_ = segment->tree();
  }
  segments_.push_back(std::move(segment));
  list_runs();
}

void PostingList::settle_overrides() {
  for (size_t first = 0; first < segments_.size(); ++first) {
    for (size_t second = first + 1; second < segments_.size(); ++second) {
      Segment& one = *segments_[first];
      Segment& other = *segments_[second];
      if (!one.settle_with(other) && !other.settle_with(one)) {
        settle_by_reading(one, other);
        settle_by_reading(other, one);
        note_unsettled(one, other);
      }
    }
  }
}

std::optional<MergePlan> PostingList::plan_flush() {
  expected_tail_postings_ = growing_ != nullptr ? growing_->row_count(RowKind::posting) * 5 / 4 : 0;
  growing_ = nullptr;
  searched_before_ = std::exchange(searched_, false);
  std::vector<MergePlan::Input> inputs;
  inputs.reserve(tails_.size());
  for (const OrderedTail& entry : tails_) {
    inputs.push_back({entry.tail, entry.tail->superseded(), entry.tail->has_cells()});
  }
  return inputs.empty() ? std::nullopt : std::optional(plan(std::move(inputs)));
}

MergePlan PostingList::plan_merge(std::span<const std::shared_ptr<Segment>> chosen) const {
  std::vector<MergePlan::Input> inputs;
  for (const std::shared_ptr<Segment>& segment : chosen) {
    inputs.push_back({segment, segment->superseded()});
  }
  return plan(std::move(inputs));
}

MergePlan PostingList::plan(std::vector<MergePlan::Input> inputs) const {
  MergePlan plan{.word = word_, .tree = tree_, .inputs = std::move(inputs)};
  for (const std::shared_ptr<Segment>& segment : segments_) {
    if (!has_input(plan.inputs, *segment)) {
      plan.others.push_back(segment);
    }
  }
  // A crash would bring these back, so what hides one of their rows must say so and stay.
  for (const Salvaged& salvaged : salvaged_) {
    if (!has_input(plan.inputs, *salvaged.tail)) {
      plan.others.push_back(salvaged.segment);
    }
  }
  return plan;
}

bool PostingList::holds_any_input(const MergePlan& plan) const {
  return std::ranges::any_of(runs_, [&](const Run* run) { return has_input(plan.inputs, *run); });
}

bool PostingList::install(const MergePlan& plan, std::shared_ptr<Segment> merged) {
  const auto is_input = [&](const Run& run) { return has_input(plan.inputs, run); };
  if (std::cmp_not_equal(std::ranges::count_if(runs_, [&](Run* run) { return is_input(*run); }), plan.inputs.size())) {
    return false;
  }
  for (const MergePlan::Input& input : plan.inputs) {
    catch_up(input, *merged);
  }
  if (merged->row_count(RowKind::posting) + merged->row_count(RowKind::tombstone) > 0) {
    for (const std::shared_ptr<Segment>& segment : segments_) {
      if (!is_input(*segment) && std::ranges::find(plan.others, segment) == plan.others.end()) {
        note_unsettled(*merged, *segment);
      }
    }
    segments_.push_back(std::move(merged));
  }
  remove_runs(is_input);
  return true;
}

void PostingList::set_tree(std::shared_ptr<const CellTree> tree) {
  tree_ = std::move(tree);
  growing_ = nullptr;
  wear_ = {};
}

uint64_t PostingList::length() const {
  uint64_t length = 0;
  for (const Run* run : runs_) {
    length += run->current_count(RowKind::posting);
  }
  return length;
}

uint64_t PostingList::current_bytes() const {
  uint64_t bytes = 0;
  for (const Run* run : runs_) {
    bytes += run->current_bytes();
  }
  return bytes;
}

uint64_t PostingList::entry_bytes() const {
  uint64_t bytes = 0;
  for (const Run* run : runs_) {
    bytes += entry_bytes_of(*run);
  }
  return bytes;
}

uint64_t PostingList::rows_without_sums() const {
  uint64_t rows = 0;
  for (const RowKind kind : kRowKinds) {
    for (const std::shared_ptr<Segment>& segment : segments_) {
      rows += segment->has_sums() ? 0 : segment->row_count(kind);
    }
    for (const OrderedTail& entry : tails_) {
      rows += entry.tail->row_count(kind);
    }
  }
  return rows;
}

uint64_t PostingList::outdated_tail_postings() const {
  uint64_t postings = 0;
  for (const OrderedTail& entry : tails_) {
    if (entry.tail->tree() != tree_ || tree_->trained_length() == 0) {
      postings += entry.tail->row_count(RowKind::posting);
    }
  }
  return postings;
}

void PostingList::remove_runs(const std::function<bool(const Run&)>& unwanted) {
  std::erase_if(segments_, [&](const std::shared_ptr<Segment>& segment) { return unwanted(*segment); });
  std::erase_if(salvaged_, [&](const Salvaged& salvaged) { return unwanted(*salvaged.tail); });
  std::erase_if(tails_, [&](const OrderedTail& entry) {
    const bool removed = unwanted(*entry.tail);
    growing_ = removed && entry.tail.get() == growing_ ? nullptr : growing_;
    return removed;
  });
  list_runs();
}

void PostingList::list_runs() {
  runs_.clear();
  for (const std::shared_ptr<Segment>& segment : segments_) {
    runs_.push_back(segment.get());
  }
  for (const OrderedTail& entry : tails_) {
    runs_.push_back(entry.tail.get());
  }
}

}  // namespace mosaic::storage
