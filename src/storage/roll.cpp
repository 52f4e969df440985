#include "storage/roll.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cmath>
#include <numeric>

namespace mosaic::storage {
namespace {

// A crowd lies in the twigs nearest to the code, and has ended once so many in a row have none of it.
constexpr size_t kMostBarrenTwigs = 3;
constexpr size_t kFollowedBranches = 16;
// Within a twig it has the likest signatures, and has ended once so many samples in a row are too far.
constexpr size_t kMostMisses = 3;
constexpr size_t kNearSamplesForFurtherMiss = 4;
constexpr size_t kLongestStride = 48;
constexpr size_t kRowsAhead = 12;
constexpr int kBitsSorted = 11;

thread_local ColdReads cold_rows;

// A posting as its cell has it.
struct Filed {
  const Signature* signature = nullptr;
  uint32_t row_index = 0;
  Cell twig = 0;
  uint8_t difference = 0;
};

// A counting sort. REQUIRES: the keys are below Keys.
template <size_t Keys>
void sort_by(std::span<const Filed> all, std::vector<Filed>& sorted, auto key_of) {
  std::array<uint32_t, Keys> starts{};
  for (const Filed& filed : all) {
    ++starts[key_of(filed)];
  }
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  sorted.resize(all.size());
  for (const Filed& filed : all) {
    sorted[starts[key_of(filed)]++] = filed;
  }
}

// Rows are scattered, and reading one takes far longer than all else. So it samples them to find where the crowd ends,
// and then reads them in the order in which they lie.
class Caller {
 public:
  Caller(std::span<Run* const> runs, const vision::Code& code, const RollCall& call, bool takes_superseded)
      : runs_(runs), code_(code), call_(call), takes_superseded_(takes_superseded), chosen_(runs.size()) {
    for (const Initials initials : call.among) {
      may_be_wanted_.set(static_cast<size_t>(initials) % may_be_wanted_.size());
    }
  }

  uint32_t compared() const { return compared_; }

  Roll call() {
    for (size_t i = 0; i < runs_.size(); ++i) {
      if (std::ranges::count(runs_.first(i), runs_[i]->tree(), &Run::tree) == 0) {
        choose_in(*runs_[i]->tree());
      }
    }
    Roll roll{.is_full = room_ == 0};
    roll.members.reserve(call_.among.empty() ? call_.most - room_ : call_.among.size());
    for (size_t i = 0; i < runs_.size(); ++i) {
      list_members(*runs_[i], chosen_[i], roll.members);
    }
    return roll;
  }

 private:
  void choose_in(const CellTree& tree) {
    std::array<Cell, kMaxFollowedTwigs> twigs;
    for (size_t barren = 0; const Cell twig : tree.twigs_near(code_, kFollowedBranches, twigs)) {
      if (barren++ == kMostBarrenTwigs || room_ == 0) {
        return;
      }
      for (size_t i = 0; i < runs_.size(); ++i) {
        if (runs_[i]->tree().get() == &tree && choose_in_twig(*runs_[i], twig, chosen_[i])) {
          barren = 0;
        }
      }
    }
  }

  // Returns whether the crowd reaches into it. Deleted postings show that too.
  bool choose_in_twig(const Run& run, Cell twig, std::vector<Filed>& chosen) {
    sort_by_likeness(run, twig);
    size_t near = 0;
    size_t end = 0;
    for (size_t misses = 0; end < sorted_.size() && misses < kMostMisses + (near / kNearSamplesForFurtherMiss);
         end += std::clamp<size_t>(end / 2, 1, kLongestStride)) {
      const PostingRow* row = row_of(run, sorted_[end]);
      const bool is_near = row != nullptr && vision::distance(code_, row->value.code) < call_.limit;
      near += is_near ? 1 : 0;
      misses = is_near ? 0 : misses + 1;
    }
    for (const Filed& filed : std::span(sorted_).first(near == 0 ? 0 : std::min(end, sorted_.size()))) {
      if (room_ > 0 && (takes_superseded_ || !run.superseded().contains({RowKind::posting, filed.row_index}))) {
        --room_;
        chosen.push_back(filed);
      }
    }
    return near > 0;
  }

  void sort_by_likeness(const Run& run, Cell twig) {
    const CellTree& tree = *run.tree();
    const SignatureKernels& kernels = signature_kernels();
    const Bearing query = kernels.bearing(code_, tree.centre(twig));
    unsorted_.clear();
    for (Cell cell = tree.first_cell(twig, run.grain()); cell < tree.first_cell(twig + 1, run.grain()); ++cell) {
      const CellContents contents = run.cell(cell);
      differences_.resize(std::max(differences_.size(), contents.count + kDifferenceBlock));
      run.check_cell(cell, kernels.compare(query, contents.signatures, contents.count, differences_.data()));
      const size_t first = unsorted_.size();
      unsorted_.resize(first + contents.count);
      for (uint32_t slot = 0; slot < contents.count; ++slot) {
        unsorted_[first + slot] = {&contents.signatures[slot], contents.row_indexes[slot], twig, differences_[slot]};
      }
    }
    compared_ += unsorted_.size();
    sort_by<UINT8_MAX + 1>(unsorted_, sorted_, [](const Filed& filed) { return filed.difference; });
  }

  void list_members(const Run& run, std::span<const Filed> chosen, std::vector<Member>& members) {
    if (chosen.empty()) {
      return;
    }
    const uint32_t rows = run.row_count(RowKind::posting);
    const int shift = std::max(static_cast<int>(std::bit_width(rows)) - kBitsSorted, 0);
    sort_by<size_t{1} << kBitsSorted>(chosen, sorted_,
                                      [&](const Filed& filed) { return std::min(filed.row_index, rows) >> shift; });
    for (size_t i = 0, fetched = 0; i < sorted_.size(); ++i) {
      for (; fetched < std::min(i + kRowsAhead, sorted_.size()) && sorted_[fetched].row_index < rows; ++fetched) {
        const Place place(RowKind::posting, sorted_[fetched].row_index);
        run.prefetch_row(place);
        run.announce({reinterpret_cast<const char*>(&run.unchecked_row(place)), sizeof(PostingRow)}, cold_rows);
      }
      const PostingRow* row = row_of(run, sorted_[i]);
      if (row == nullptr || !is_wanted(initials_of(row->image))) {
        continue;
      }
      if (const uint32_t distance = vision::distance(code_, row->value.code); distance < call_.limit) {
        members.emplace_back(dht::Key{row->image}, distance, scale_of(*row));
      }
    }
  }

  bool is_wanted(Initials initials) const {
    return call_.among.empty() || (may_be_wanted_[static_cast<size_t>(initials) % may_be_wanted_.size()] &&
                                   std::ranges::binary_search(call_.among, initials));
  }

  static const PostingRow* row_of(const Run& run, const Filed& filed) {
    const PostingRow* row = run.posting_row(filed.row_index);
    // A damaged index leads to a row that is intact, but has another signature.
    if (row != nullptr &&
        signature_kernels().sign(row->value.code, run.tree()->centre(filed.twig)) != *filed.signature) {
      run.mark_damaged();
      return nullptr;
    }
    return row;
  }

  uint8_t scale_of(const PostingRow& row) const {
    const float of_ordinal = Member::kScaleForRootOfOrdinal * std::sqrt(static_cast<float>(row.ordinal));
    return call_.by_keypoints ? row.value.keypoint.log_size
                              : static_cast<uint8_t>(std::min<float>(of_ordinal, UINT8_MAX));
  }

  std::span<Run* const> runs_;
  const vision::Code& code_;
  const RollCall& call_;
  bool takes_superseded_;
  std::bitset<size_t{1} << 15> may_be_wanted_;
  size_t room_ = call_.most;
  uint32_t compared_ = 0;
  // For each run.
  std::vector<std::vector<Filed>> chosen_;
  std::vector<uint8_t> differences_;
  std::vector<Filed> unsorted_;
  std::vector<Filed> sorted_;
};

}  // namespace

uint32_t call_roll(const PostingList& list, const vision::Code& code, const RollCall& call, Roll& roll) {
  Caller caller(list.runs(), code, call, false);
  roll = caller.call();
  return caller.compared();
}

void fetch_roll(std::span<Run* const> segments, const vision::Code& code, const RollCall& call) {
  Caller(segments, code, call, true).call();
}

}  // namespace mosaic::storage
