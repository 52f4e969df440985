// The private cells of one posting list: the leaves of a shallow tree of k-means centres.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "index/store/store_files.h"
#include "vision/code.h"

namespace mosaic::index {

using Cell = uint16_t;

inline constexpr size_t kMaxProbedCells = 256;

// Immutable, and so usable from any thread.
class CellTree {
 public:
  // One cell, for a list that is too short to train on.
  static std::shared_ptr<const CellTree> untrained();
  // How many codes `train` wants from a list of this length.
  static size_t sample_size(uint64_t list_length);
  // The body of a cells file. The result depends only on the arguments. REQUIRES: the sample is not empty.
  static std::string train(std::vector<const vision::Code*> sample, uint64_t list_length, uint64_t seed);
  // Null if the file is damaged.
  static std::shared_ptr<const CellTree> load(std::shared_ptr<const StoredFile> file);

  // Where a posting with this code belongs.
  Cell home_of(const vision::Code& code) const;
  // Fills `cells` with the code's home and then other near cells, nearest first, and returns how many it found.
  // REQUIRES: room for 1 to kMaxProbedCells.
  size_t cells_near(const vision::Code& code, std::span<Cell> cells) const;

  size_t cell_count() const { return centres_.size() - first_leaf(); }
  const vision::Code& centre(Cell cell) const { return centres_[first_leaf() + cell]; }
  // Both are zero for the untrained tree.
  uint64_t trained_length() const { return trained_length_; }
  FileNumber file_number() const { return file_ ? file_->number : 0; }
  // Whether the file would still load. The tree itself lives in memory.
  bool file_intact() const;

 private:
  uint32_t first_leaf() const { return static_cast<uint32_t>(first_child_.size() - 1); }
  std::span<const vision::Code> children(uint32_t node) const {
    return std::span(centres_).subspan(first_child_[node], first_child_[node + 1] - first_child_[node]);
  }

  // Nodes are numbered level by level from the root, and all leaves are on the last level.
  std::vector<vision::Code> centres_;
  // For each inner node, and one more to end the last.
  std::vector<uint32_t> first_child_;
  uint64_t trained_length_ = 0;
  std::shared_ptr<const StoredFile> file_;
};

}  // namespace mosaic::index
