// Writes the cells of a segment whose rows have been written. What an input already knows about a posting, its cell
// and signature, is copied. The rest is found for many postings at once, twig by twig.
#pragma once

#include <limits>
#include <string>
#include <vector>

#include "storage/run.h"
#include "storage/segment_format.h"

namespace mosaic::storage {

// Takes 4 bytes of memory for each posting, and 2 more for one that has no cell in the tree yet.
class CellWriter {
 public:
  CellWriter(const CellTree& tree, Grain grain) : tree_(tree), grain_(grain), new_in_twig_(twig_count()) {}

  // Inputs are numbered in the order of these calls. Without `has_cells` the run's cells are not read.
  void add_input(const Run& run, bool has_cells);
  // Call it for each posting that the segment keeps.
  void place(size_t input, uint32_t old_index, uint32_t new_index) {
    Input& from = inputs_[input];
    from.new_indexes[old_index] = new_index;
    if (!from.copy_cells) {
      if (old_index >= from.twigs.size()) {
        find_twigs(from, old_index);
      }
      ++new_in_twig_[from.twigs[old_index]];
    }
  }

  // Appends the next cells. An input whose cells are damaged is marked, and then they are nonsense.
  void step(std::string& out);
  bool done() const { return next_twig_ == twig_count(); }
  // REQUIRES: it is done.
  std::span<const CellTableEntry> table() const { return table_; }

 private:
  static constexpr uint32_t kLeftOut = std::numeric_limits<uint32_t>::max();
  // Every row is listed in one cell, so a damaged row index shows as one that is listed again.
  static constexpr uint32_t kListed = kLeftOut - 1;

  struct Input {
    const Run* run = nullptr;
    bool copy_cells = false;
    // For each posting row: its index in the segment and, unless cells are copied, its twig.
    std::vector<uint32_t> new_indexes;
    std::vector<Cell> twigs;
  };

  struct Picked {
    uint32_t input = 0;
    uint32_t old_index = 0;
  };

  size_t twig_count() const { return tree_.cell_count(Grain::twigs); }
  void find_twigs(Input& input, uint32_t through);
  void pick_new_postings();
  void take_cell(Input& input, Cell cell, bool needs_leaves);
  void take_new_postings();
  void write_twig(std::string& out);
  void append_cells(std::string& out, Cell first, Cell end);

  const CellTree& tree_;
  Grain grain_;
  std::vector<Input> inputs_;
  // How many postings each twig gets from the inputs whose cells are not copied.
  std::vector<uint32_t> new_in_twig_;
  // Those postings, by twig, from `next_twig_` to just before `picked_end_`.
  std::vector<Picked> picked_;
  size_t next_picked_ = 0;
  size_t picked_end_ = 0;
  size_t next_twig_ = 0;
  std::vector<CellTableEntry> table_{1};

  // The postings of the twig being written. The last of them still need a leaf, and have their codes here.
  std::vector<Signature> signatures_;
  std::vector<uint32_t> indexes_;
  std::vector<Cell> cells_;
  std::vector<const vision::Code*> codes_;
};

}  // namespace mosaic::storage
