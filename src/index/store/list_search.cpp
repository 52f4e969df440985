#include "index/store/list_search.h"

#include <algorithm>
#include <array>

namespace mosaic::index {
namespace {

constexpr size_t kSignaturesPerEffort = 256;
constexpr size_t kSignaturesPerHit = 16;
// Cells other than the code's home are skipped once this many budgets have been spent.
constexpr size_t kMaxBudgetsSpent = 2;
// Codes read beyond the hits wanted, since signatures rank only roughly.
constexpr size_t kSpareCandidates = 6;
// When the candidates are superseded or of few images, more are examined up to this many.
constexpr size_t kMaxExamined = 1024;
// Postings spread over the scanned cells, whose mean distance is the background.
constexpr size_t kBystanders = 4;
constexpr size_t kCacheLineBytes = 64;
// After this many lines of a cell, the processor's own prefetcher has caught on.
constexpr size_t kPrefetchedLines = 6;

// Keeps the nearest `wanted` hits, one for each image.
void add_hit(Nearest& answer, const Hit& hit, size_t wanted, uint64_t draw) {
  const auto is_nearer = [draw](const Hit& a, const Hit& b) {
    const auto rank = [draw](const Hit& of) {
      return std::tuple(of.distance, static_cast<uint64_t>(of.image) * (draw | 1), of.ordinal);
    };
    return rank(a) < rank(b);
  };
  size_t place = std::ranges::find(answer.hits(), hit.image, &Hit::image) - answer.hits().begin();
  if (place == answer.hit_count && place < wanted) {
    ++answer.hit_count;
  } else if (place = std::min(place, wanted - 1); !is_nearer(hit, answer.hit_slots[place])) {
    return;
  }
  for (; place > 0 && is_nearer(hit, answer.hit_slots[place - 1]); --place) {
    answer.hit_slots[place] = answer.hit_slots[place - 1];
  }
  answer.hit_slots[place] = hit;
}

size_t whole_blocks(size_t count) { return (count + kDifferenceBlock - 1) / kDifferenceBlock * kDifferenceBlock; }

}  // namespace

void ListSearch::choose_cells(PostingList& list, const Lookup& lookup) {
  list_ = &list;
  lookup_ = &lookup;
  wanted_hits_ = lookup.wanted_hits;
  draw_ = hash64(bytes_of(lookup.code));
  budget_ = std::max(std::max<size_t>(lookup.effort, 1) * kSignaturesPerEffort, wanted_hits_ * kSignaturesPerHit);
  stretches_.clear();

  const std::span<Run* const> runs = list.runs();
  uint64_t rows = 0;
  for (const Run* run : runs) {
    rows += run->row_count(RowKind::posting);
  }
  for (auto run = runs.begin(); rows > 0 && run != runs.end(); ++run) {
    if (std::ranges::find(runs.begin(), run, (*run)->tree(), &Run::tree) == run) {
      choose_cells_of(*(*run)->tree(), rows);
    }
  }
}

void ListSearch::choose_cells_of(const CellTree& tree, uint64_t list_length) {
  // Every tree in use has the same share of its cells scanned.
  const size_t wanted = ((budget_ * tree.cell_count()) + (list_length / 2)) / list_length;
  std::array<Cell, kMaxProbedCells> cells;
  const size_t found =
      tree.cells_near(lookup_->code, std::span(cells).first(std::clamp<size_t>(wanted, 1, cells.size())));
  for (const Cell cell : std::span(cells).first(found)) {
    const Signature query = signature_kernels().sign(lookup_->code, tree.centre(cell));
    for (const Run* run : list_->runs()) {
      if (run->tree().get() == &tree) {
        run->prefetch_cell(cell);
        stretches_.push_back({.run = run, .cell = cell, .home = cell == cells.front(), .query = query});
      }
    }
  }
}

void ListSearch::locate_cells() {
  compared_ = 0;
  size_t kept = 0;
  for (Stretch& stretch : stretches_) {
    stretch.contents = stretch.run->cell(stretch.cell);
    const uint32_t count = stretch.contents.count;
    if (count == 0) {
      stretch.run->check_cell(stretch.cell, 0);
    } else if (stretch.home || compared_ + count <= kMaxBudgetsSpent * budget_) {
      const char* start = reinterpret_cast<const char*>(stretch.contents.signatures);
      const size_t bytes = std::min(count * sizeof(Signature), kPrefetchedLines * kCacheLineBytes);
      for (size_t offset = 0; offset < bytes; offset += kCacheLineBytes) {
        __builtin_prefetch(start + offset);
      }
      stretch.position = compared_;
      compared_ += count;
      stretches_[kept++] = stretch;
    }
  }
  stretches_.resize(kept);
}

void ListSearch::compare_signatures() {
  differences_.resize(std::max(differences_.size(), whole_blocks(compared_) + kDifferenceBlock));
  const auto compare = signature_kernels().compare;
  for (const Stretch& stretch : stretches_) {
    const CellContents& contents = stretch.contents;
    stretch.run->check_cell(
        stretch.cell, compare(stretch.query, contents.signatures, contents.count, &differences_[stretch.position]));
  }
  std::fill_n(&differences_[compared_], kDifferenceBlock, kTaken);
  pick_candidates(wanted_hits_ == 0 ? 0 : wanted_hits_ + kSpareCandidates);

  std::array<uint32_t, kBystanders> spread;
  for (size_t i = 0; i < spread.size(); ++i) {
    spread[i] = static_cast<uint32_t>(((2 * i) + 1) * compared_ / (2 * spread.size()));
  }
  bystanders_.clear();
  append_candidates(std::span(spread).first(compared_ == 0 ? 0 : spread.size()), bystanders_);
}

void ListSearch::pick_candidates(size_t count) {
  positions_.resize(count);
  positions_.resize(signature_kernels().pick_least(differences_.data(), whole_blocks(compared_), count,
                                                   static_cast<uint32_t>(draw_), positions_.data()));
  worst_difference_ = 0;
  for (const uint32_t position : positions_) {
    worst_difference_ = std::max(worst_difference_, std::exchange(differences_[position], kTaken));
  }
  candidates_.clear();
  append_candidates(positions_, candidates_);
}

void ListSearch::append_candidates(std::span<const uint32_t> positions, std::vector<Candidate>& out) const {
  const Stretch* stretch = stretches_.data();
  for (const uint32_t position : positions) {
    while (position >= stretch->position + stretch->contents.count) {
      ++stretch;
    }
    const uint32_t slot = position - stretch->position;
    __builtin_prefetch(&stretch->contents.row_indexes[slot]);
    out.push_back({.stretch = stretch, .slot = slot});
  }
}

void ListSearch::locate_candidates() {
  for (std::vector<Candidate>* group : {&candidates_, &bystanders_}) {
    for (Candidate& candidate : *group) {
      const Run& run = *candidate.stretch->run;
      candidate.row_index = candidate.stretch->contents.row_indexes[candidate.slot];
      if (candidate.row_index < run.row_count(RowKind::posting)) {
        const char* row = reinterpret_cast<const char*>(&run.unchecked_row({RowKind::posting, candidate.row_index}));
        __builtin_prefetch(row);
        __builtin_prefetch(row + kCacheLineBytes);
        __builtin_prefetch(row + sizeof(PostingRow) - 1);
      }
    }
  }
}

size_t ListSearch::finish(Nearest& answer) {
  answer.list_length = list_->length();
  answer.background = answer.list_length == 0 ? 0 : background();
  answer.hit_count = 0;
  rank_candidates(answer);
  for (size_t examined = candidates_.size(); needs_more(answer, examined); examined += candidates_.size()) {
    pick_candidates(examined);
    locate_candidates();
    rank_candidates(answer);
  }
  list_->wear().excess_scanned += compared_ - std::min<size_t>(compared_, kMaxBudgetsSpent * budget_);
  return compared_;
}

void ListSearch::rank_candidates(Nearest& answer) const {
  const auto sign = signature_kernels().sign;
  for (const Candidate& candidate : candidates_) {
    const Stretch& stretch = *candidate.stretch;
    const Run& run = *stretch.run;
    const PostingRow* row = run.posting_row(candidate.row_index);
    // A damaged index leads to a row that is intact, but has another signature.
    if (row == nullptr ||
        sign(row->value.code, run.tree()->centre(stretch.cell)) != stretch.contents.signatures[candidate.slot]) {
      run.mark_damaged();
    } else if (!run.superseded().contains({RowKind::posting, candidate.row_index})) {
      const auto distance = static_cast<uint16_t>(vision::distance(lookup_->code, row->value.code));
      add_hit(answer, {row->image, row->version, row->ordinal, distance, row->value.keypoint}, wanted_hits_, draw_);
    }
  }
}

bool ListSearch::needs_more(const Nearest& answer, size_t examined) const {
  if (candidates_.empty() || examined == compared_) {
    return false;
  }
  const bool full = answer.hit_count == wanted_hits_;
  const bool same_code_may_remain = worst_difference_ == 0 && !(full && answer.hits().back().distance == 0);
  return same_code_may_remain || (!full && examined < kMaxExamined);
}

uint16_t ListSearch::background() const {
  uint32_t sum = 0;
  for (const Candidate& bystander : bystanders_) {
    if (const PostingRow* row = bystander.stretch->run->posting_row(bystander.row_index)) {
      sum += vision::distance(lookup_->code, row->value.code);
    }
  }
  return static_cast<uint16_t>(sum / kBystanders);
}

}  // namespace mosaic::index
