#include "storage/list_search.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "storage/cell_training.h"
#include "storage/prefetch.h"

namespace mosaic::storage {
namespace {

constexpr size_t kLeavesPerTwoEfforts = 3;
constexpr size_t kHitsPerLeaf = 4;
// Cells shrink as a collection grows, while an edit moves a code as far as ever. So each unit of effort scans at least
// this share of the square root of the images, which tells from about three million on. See journal/density.md.
constexpr double kPostingsPerRootOfImages = 1.0 / 12;
constexpr double kPostingsPerImage = 300;
// Of a run whose cells are twigs. That is a larger share of it than any lookup scans of the others.
constexpr size_t kMostScannedTwigs = 24;
// Cells other than the code's home are skipped once this many signatures for each wanted leaf are to be compared.
constexpr size_t kMaxSignaturesPerLeaf = 5 * kPostingsPerLeaf;
// No tree can divide a code that thousands of images share. A cell of this size in which that many signatures, evenly
// spread, are all the same is sampled first. The code's home is scanned whole unless the sample cannot be bettered.
constexpr uint32_t kLeastSampledCell = 768;
constexpr uint32_t kSignaturesTested = 12;
constexpr uint32_t kSampledSignatures = 256;
// Codes read beyond the hits wanted, since signatures rank only roughly.
constexpr size_t kSpareCandidates = 2;
// Without a trained tree, the background is the mean distance to this many postings of the longest run.
constexpr uint32_t kBystanders = 8;
// Asking for more at once gains nothing: the processor drops the requests that it has no room for.
constexpr uint32_t kSignaturesAhead = 320;
constexpr uint32_t kMostPrefetchedSignatures = 512;

// The smaller the part, the longer it stays cached as a store outgrows memory.
struct ColdParts {
  ColdReads cell_entries;
  ColdReads cells;
  ColdReads rows;
};
thread_local ColdParts cold_parts;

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

bool repeats_one_code(const CellContents& cell) {
  if (cell.count < kLeastSampledCell) {
    return false;
  }
  uint32_t same = 0;
  for (uint64_t i = 0; i < kSignaturesTested; ++i) {
    same += cell.signatures[i * cell.count / kSignaturesTested] == cell.signatures[0] ? 1 : 0;
  }
  return same == kSignaturesTested;
}

size_t leaves_for(const ListView& list, const Lookup& lookup) {
  size_t leaves = lookup.effort * kLeavesPerTwoEfforts / 2;
  // Twins lie in the code's home.
  if (!lookup.twins.is_on()) {
    const auto length = static_cast<double>(std::max<uint64_t>(list.length, 1));
    const double images = length * lookup.vocabulary_words / kPostingsPerImage;
    const double share = lookup.effort * kPostingsPerRootOfImages * std::sqrt(images) / length;
    const auto for_density = static_cast<size_t>(share * static_cast<double>(list.tree->cell_count(Grain::leaves)));
    leaves = std::max({leaves, for_density, lookup.wanted_hits / kHitsPerLeaf});
  }
  return std::clamp<size_t>(leaves, 1, kMaxChildren);
}

size_t whole_blocks(size_t count) { return (count + kDifferenceBlock - 1) / kDifferenceBlock * kDifferenceBlock; }

}  // namespace

bool ListSearch::meets_cold_pages() { return cold_parts.cells.is_cold() || cold_parts.rows.is_cold(); }

void ListSearch::expect_cold_pages() {
  cold_parts.cells.expect_misses();
  cold_parts.rows.expect_misses();
}

void ListSearch::choose_twigs(const ListView& list, const Lookup& lookup) {
  list_ = list;
  lookup_ = &lookup;
  draw_ = lookup.twins.is_on() ? 0 : hash64(bytes_of(lookup.code));
  wanted_leaves_ = leaves_for(list, lookup);

  descents_.clear();
  for (const Run* run : list.runs) {
    const CellTree* tree = run->tree().get();
    if (run->row_count(RowKind::posting) > 0 && std::ranges::find(descents_, tree, &Descent::tree) == descents_.end()) {
      Descent& descent = descents_.emplace_back();
      descent.tree = tree;
      const Beam beam = tree->beam_for(wanted_leaves_);
      for (const Cell twig : tree->twigs_near(lookup.code, beam.branches, std::span(descent.twigs).first(beam.twigs))) {
        tree->prefetch_twig(twig);
        ++descent.twig_count;
      }
    }
  }
}

void ListSearch::choose_cells() {
  stretches_.clear();
  for (const Descent& descent : descents_) {
    choose_cells_of(descent);
  }
}

void ListSearch::choose_cells_of(const Descent& descent) {
  const CellTree& tree = *descent.tree;
  const std::span<const Cell> twigs = std::span(descent.twigs).first(descent.twig_count);
  const auto bearing = signature_kernels().bearing;
  const auto add_stretches = [&](Grain grain, Cell cell, Cell twig, bool home) {
    const Bearing query = bearing(lookup_->code, tree.centre(twig));
    for (const Run* run : list_.runs) {
      if (run->tree().get() == &tree && run->grain() == grain) {
        const std::string_view entry = run->cell_entry(cell);
        __builtin_prefetch(entry.data());
        run->announce(entry, cold_parts.cell_entries);
        stretches_.emplace_back(run, &tree.centre(twig), query, cell, home);
      }
    }
  };

  const auto uses_leaves = [&](const Run* run) { return run->tree().get() == &tree && run->grain() == Grain::leaves; };
  if (std::ranges::any_of(list_.runs, uses_leaves)) {
    std::array<CellTree::Leaf, kMaxChildren> leaves;
    for (const CellTree::Leaf& leaf : tree.leaves_near(lookup_->code, twigs, std::span(leaves).first(wanted_leaves_))) {
      add_stretches(Grain::leaves, leaf.cell, leaf.twig, &leaf == leaves.data());
    }
  }
  for (const Cell twig : twigs.first(std::min(twigs.size(), kMostScannedTwigs))) {
    add_stretches(Grain::twigs, twig, twig, twig == twigs.front());
  }
}

// A deep lookup has hundreds of stretches. They are set field by field and never moved, since copying what has just
// been written makes the processor wait.
void ListSearch::locate_cells() {
  compared_ = 0;
  for (Stretch& stretch : stretches_) {
    const CellContents cell = stretch.run->cell(stretch.cell);
    const bool is_sampled =
        repeats_one_code(cell) && !lookup_->twins.is_on() && stretch.run->tree()->trained_length() > 0;
    const uint32_t start = is_sampled ? (draw_ >> 32) % (cell.count - kSampledSignatures + 1) : 0;
    uint32_t count = is_sampled ? kSampledSignatures : cell.count;
    if (!stretch.home && compared_ + count > wanted_leaves_ * kMaxSignaturesPerLeaf) {
      count = 0;
    }
    stretch.is_whole = count == cell.count;
    stretch.contents = {cell.signatures + start, cell.row_indexes + start, count};
    stretch.position = std::exchange(compared_, compared_ + count);
    if (count > 0) {
      // A whole cell's row indexes follow its signatures.
      stretch.run->announce({reinterpret_cast<const char*>(cell.signatures + start),
                             count * (is_sampled ? sizeof(Signature) : kCellBytesPerPosting)},
                            cold_parts.cells);
    }
  }
  prefetched_stretches_ = 0;
  prefetch_until(kSignaturesAhead);
}

void ListSearch::prefetch_until(uint32_t position) {
  while (prefetched_stretches_ < stretches_.size() && stretches_[prefetched_stretches_].position < position) {
    const CellContents& contents = stretches_[prefetched_stretches_++].contents;
    prefetch_all(std::span(contents.signatures, std::min(contents.count, kMostPrefetchedSignatures)));
  }
}

void ListSearch::compare_signatures() {
  differences_.resize(std::max(differences_.size(), whole_blocks(compared_) + kDifferenceBlock));
  const auto compare = signature_kernels().compare;
  for (const Stretch& stretch : stretches_) {
    const CellContents& contents = stretch.contents;
    prefetch_until(stretch.position + contents.count + kSignaturesAhead);
    const uint64_t sum = compare(stretch.query, contents.signatures, contents.count, &differences_[stretch.position]);
    if (stretch.is_whole) {
      stretch.run->check_cell(stretch.cell, sum);
    }
  }
  std::fill_n(&differences_[compared_], kDifferenceBlock, kTaken);
  pick_candidates(lookup_->wanted_hits == 0 ? 0 : lookup_->wanted_hits + kSpareCandidates);
}

void ListSearch::pick_candidates(size_t count) {
  positions_.resize(count);
  positions_.resize(signature_kernels().pick_least(differences_.data(), whole_blocks(compared_), count,
                                                   static_cast<uint32_t>(draw_), positions_.data()));
  worst_difference_ = 0;
  candidates_.clear();
  const Stretch* stretch = stretches_.data();
  for (const uint32_t position : positions_) {
    worst_difference_ = std::max(worst_difference_, std::exchange(differences_[position], kTaken));
    while (position >= stretch->position + stretch->contents.count) {
      ++stretch;
    }
    const uint32_t slot = position - stretch->position;
    __builtin_prefetch(&stretch->contents.row_indexes[slot]);
    candidates_.push_back({.stretch = stretch, .slot = slot});
  }
}

void ListSearch::locate_candidates() {
  for (Candidate& candidate : candidates_) {
    const Run& run = *candidate.stretch->run;
    candidate.row_index = candidate.stretch->contents.row_indexes[candidate.slot];
    if (candidate.row_index < run.row_count(RowKind::posting)) {
      const Place place(RowKind::posting, candidate.row_index);
      run.prefetch_row(place);
      run.announce({reinterpret_cast<const char*>(&run.unchecked_row(place)), sizeof(PostingRow)}, cold_parts.rows);
    }
  }
}

void ListSearch::fetch_candidates() const {
  for (const Candidate& candidate : candidates_) {
    candidate.stretch->run->posting_row(candidate.row_index);
  }
}

ListSearch::Scanned ListSearch::finish(Nearest& answer) {
  answer.list_length = list_.length;
  answer.background = static_cast<uint16_t>(answer.list_length == 0 ? 0 : std::min(background(), vision::kMaxDistance));
  examine_candidates(answer);
  if (!is_full_of_the_code(answer) && take_whole_homes()) {
    compare_signatures();
    locate_candidates();
    examine_candidates(answer);
  }
  return {compared_, compared_ - std::min<uint32_t>(compared_, wanted_leaves_ * kMaxSignaturesPerLeaf)};
}

bool ListSearch::take_whole_homes() {
  const auto is_sampled_home = [](const Stretch& stretch) { return !stretch.is_whole && stretch.home; };
  if (std::ranges::none_of(stretches_, is_sampled_home)) {
    return false;
  }
  compared_ = 0;
  for (Stretch& stretch : stretches_) {
    if (is_sampled_home(stretch)) {
      stretch.contents = stretch.run->cell(stretch.cell);
      stretch.is_whole = true;
    }
    stretch.position = compared_;
    compared_ += stretch.contents.count;
  }
  return true;
}

void ListSearch::examine_candidates(Nearest& answer) {
  answer.hit_count = 0;
  answer.is_cut_short = false;
  rank_candidates(answer);
  for (size_t examined = candidates_.size(); needs_more(answer, examined); examined += candidates_.size()) {
    if (examined >= kMostExaminedPostings) {
      answer.is_cut_short = true;
      return;
    }
    pick_candidates(std::min(examined, kMostExaminedPostings - examined));
    locate_candidates();
    rank_candidates(answer);
  }
}

void ListSearch::rank_candidates(Nearest& answer) const {
  const auto sign = signature_kernels().sign;
  for (const Candidate& candidate : candidates_) {
    const Stretch& stretch = *candidate.stretch;
    const Run& run = *stretch.run;
    const PostingRow* row = run.posting_row(candidate.row_index);
    // A damaged index leads to a row that is intact, but has another signature.
    if (row == nullptr || sign(row->value.code, *stretch.centre) != stretch.contents.signatures[candidate.slot]) {
      run.mark_damaged();
    } else if (!run.superseded().contains({RowKind::posting, candidate.row_index})) {
      const auto distance = static_cast<uint16_t>(vision::distance(lookup_->code, row->value.code));
      const Hit hit{row->image, row->version, row->ordinal, distance, row->value.keypoint};
      if (lookup_->admits(hit)) {
        add_hit(answer, hit, lookup_->wanted_hits, draw_);
      }
    }
  }
}

bool ListSearch::needs_more(const Nearest& answer, size_t examined) const {
  if (candidates_.empty() || examined == compared_) {
    return false;
  }
  if (lookup_->twins.is_on()) {
    return worst_difference_ == 0;
  }
  // Candidates may be superseded, or all of a few images.
  return answer.hit_count < lookup_->wanted_hits || (worst_difference_ == 0 && !is_full_of_the_code(answer));
}

bool ListSearch::is_full_of_the_code(const Nearest& answer) const {
  return answer.hit_count == lookup_->wanted_hits && (answer.hit_count == 0 || answer.hits().back().distance == 0);
}

uint32_t ListSearch::background() const {
  for (const Descent& descent : descents_) {
    if (descent.tree->trained_length() > 0) {
      return descent.tree->mean_distance(lookup_->code, descent.twigs.front());
    }
  }
  const Run& longest =
      **std::ranges::max_element(list_.runs, {}, [](const Run* run) { return run->row_count(RowKind::posting); });
  uint32_t sum = 0;
  for (uint64_t i = 0; i < kBystanders; ++i) {
    if (const PostingRow* row = longest.posting_row(i * longest.row_count(RowKind::posting) / kBystanders)) {
      sum += vision::distance(lookup_->code, row->value.code);
    }
  }
  return sum / kBystanders;
}

}  // namespace mosaic::storage
