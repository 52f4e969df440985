// Finds the postings nearest to a code: picks cells, compares their signatures, and ranks the best by their codes.
#pragma once

#include <vector>

#include "index/store/lookup.h"
#include "index/store/posting_list.h"

namespace mosaic::index {

// One lookup. Each stage asks for the memory that the next will read, so a caller that takes several searches through
// the stages side by side waits for memory far less. The list must not change meanwhile. An object can be reused.
class ListSearch {
 public:
  void choose_cells(PostingList& list, const Lookup& lookup);
  void locate_cells();
  void compare_signatures();
  void locate_candidates();
  // Returns how many signatures were compared.
  size_t finish(Nearest& answer);

 private:
  // One cell of one run.
  struct Stretch {
    const Run* run = nullptr;
    Cell cell = 0;
    bool home = false;
    Signature query{};
    CellContents contents;
    // Of its first signature in `differences_`.
    uint32_t position = 0;
  };
  struct Candidate {
    const Stretch* stretch = nullptr;
    uint32_t slot = 0;
    uint32_t row_index = 0;
  };

  void choose_cells_of(const CellTree& tree, uint64_t list_length);
  void pick_candidates(size_t count);
  // REQUIRES: positions are in order.
  void append_candidates(std::span<const uint32_t> positions, std::vector<Candidate>& out) const;
  void rank_candidates(Nearest& answer) const;
  bool needs_more(const Nearest& answer, size_t examined) const;
  uint16_t background() const;

  PostingList* list_ = nullptr;
  const Lookup* lookup_ = nullptr;
  size_t wanted_hits_ = 0;
  size_t budget_ = 0;
  // Decides ties.
  uint64_t draw_ = 0;
  std::vector<Stretch> stretches_;
  uint32_t compared_ = 0;
  std::vector<uint8_t> differences_;
  std::vector<uint32_t> positions_;
  std::vector<Candidate> candidates_;
  // The greatest difference among the candidates picked last.
  uint8_t worst_difference_ = 0;
  std::vector<Candidate> bystanders_;
};

}  // namespace mosaic::index
