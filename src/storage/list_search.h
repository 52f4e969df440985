// Finds the postings nearest to a code: picks cells, compares their signatures, and ranks the best by their codes.
#pragma once

#include <array>
#include <vector>

#include "storage/lookup.h"
#include "storage/posting_list.h"

namespace mosaic::storage {

// What a search reads of a list. Without tails, the stages up to `fetch_candidates` read nothing that ever changes.
struct ListView {
  static ListView of(const PostingList& list) { return {list.runs(), list.tree().get(), list.length()}; }

  std::span<Run* const> runs;
  const CellTree* tree = nullptr;
  uint64_t length = 0;
};

// One lookup. Each stage asks for the memory that the next will read, so a caller that takes several searches through
// the stages side by side waits for memory and for the disk far less. The list must not change meanwhile. An object can
// be reused.
class ListSearch {
 public:
  struct Scanned {
    uint32_t signatures = 0;
    // Those beyond what the lookup's effort called for.
    uint32_t excess = 0;
  };

  // Whether this thread's searches have lately met pages that were not cached.
  static bool meets_cold_pages();
  static void expect_cold_pages();

  void choose_twigs(const ListView& list, const Lookup& lookup);
  void choose_cells();
  void locate_cells();
  void compare_signatures();
  void locate_candidates();
  // In place of `finish`, for a search that only brings its pages into the cache.
  void fetch_candidates() const;
  Scanned finish(Nearest& answer);

 private:
  // The twigs followed in one of the trees that the list's runs use.
  struct Descent {
    const CellTree* tree = nullptr;
    size_t twig_count = 0;
    std::array<Cell, kMaxFollowedTwigs> twigs{};
  };
  // One cell of one run.
  struct Stretch {
    const Run* run = nullptr;
    const vision::Code* centre = nullptr;
    Bearing query;
    Cell cell = 0;
    bool home = false;
    // Otherwise `contents` is a sample of the cell, or none of it.
    bool is_whole = true;
    CellContents contents;
    // Of its first signature in `differences_`.
    uint32_t position = 0;
  };
  struct Candidate {
    const Stretch* stretch = nullptr;
    uint32_t slot = 0;
    uint32_t row_index = 0;
  };

  void choose_cells_of(const Descent& descent);
  // Asks for the stretches that begin before this position, unless it has already.
  void prefetch_until(uint32_t position);
  void pick_candidates(size_t count);
  // Replaces each sample of the code's home by the whole cell. False if there was none.
  bool take_whole_homes();
  // Makes the hits anew from the candidates, and picks further ones for as long as the answer needs them.
  void examine_candidates(Nearest& answer);
  void rank_candidates(Nearest& answer) const;
  bool needs_more(const Nearest& answer, size_t examined) const;
  bool is_full_of_the_code(const Nearest& answer) const;
  uint32_t background() const;

  ListView list_;
  const Lookup* lookup_ = nullptr;
  size_t wanted_leaves_ = 0;
  // Decides ties. Zero puts them in the order of their images.
  uint64_t draw_ = 0;
  std::vector<Descent> descents_;
  std::vector<Stretch> stretches_;
  size_t prefetched_stretches_ = 0;
  uint32_t compared_ = 0;
  std::vector<uint8_t> differences_;
  std::vector<uint32_t> positions_;
  std::vector<Candidate> candidates_;
  // The greatest difference among the candidates picked last.
  uint8_t worst_difference_ = 0;
};

}  // namespace mosaic::storage
