// The private cells of one posting list: a shallow tree of k-means centres. The nodes just above the leaves are twigs.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/store_files.h"
#include "vision/centre_blocks.h"
#include "vision/code.h"

namespace mosaic::storage {

// A twig or a leaf, counted within its level.
using Cell = uint16_t;

// Which level a run uses as its cells. Short runs use twigs: they would leave most leaves empty, and finding a twig
// needs only the few centres that stay in the processor's cache.
enum class Grain : uint8_t { twigs, leaves };

inline constexpr size_t kMaxFollowedTwigs = 64;
inline constexpr size_t kMaxChildren = 256;

// How many of the nearest nodes a descent keeps on each level.
struct Beam {
  // Above the twigs.
  uint8_t branches = 1;
  uint8_t twigs = 1;

  bool operator==(const Beam&) const = default;
};

// A tree as it is trained and stored. Nodes are numbered level by level from the root, and all leaves are on the last.
struct TreeShape {
  uint64_t trained_length = 0;
  uint32_t first_twig = 0;
  // For each node above the leaves, and one more to end the last.
  std::vector<uint32_t> first_child;
  // For each node.
  std::vector<vision::Code> centres;
  // For each twig: the mean squared distance of its codes from its centre.
  std::vector<uint16_t> spreads;
  // A code's home among the leaves is the nearest one of the twigs that this reaches.
  Beam placing;

  // The body of a cells file.
  std::string bytes() const;
};

// Immutable, and so usable from any thread.
class CellTree {
 public:
  struct Leaf {
    Cell cell;
    Cell twig;
  };

  // One twig with one leaf, for a list that is too short to train on.
  static std::shared_ptr<const CellTree> untrained();
  // Null if the file is damaged.
  static std::shared_ptr<const CellTree> load(std::shared_ptr<const StoredFile> file);

  CellTree(const TreeShape& shape, std::shared_ptr<const StoredFile> file);

  // These write where postings with the codes belong in a run of this grain: their homes. `leaves_of` is for codes
  // whose twig is `twig`.
  void twigs_of(std::span<const vision::Code* const> codes, Grain grain, std::span<Cell> twigs) const;
  void leaves_of(std::span<const vision::Code* const> codes, Cell twig, std::span<Cell> leaves) const;
  // Whether a code has the same twig in runs of both grains.
  bool has_same_twigs(Grain one, Grain other) const { return one == other || placing_ == Beam{}; }
  // These write the code's home and then other near cells, nearest first, and return the part that they filled.
  // REQUIRES: room for at least one, and for at most kMaxFollowedTwigs twigs and kMaxChildren leaves.
  std::span<Cell> twigs_near(const vision::Code& code, size_t branches, std::span<Cell> twigs) const;
  std::span<Leaf> leaves_near(const vision::Code& code, std::span<const Cell> twigs, std::span<Leaf> leaves) const;
  void prefetch_twig(Cell twig) const;
  // One that is wide enough to choose so many leaves well.
  Beam beam_for(size_t leaves) const;

  size_t cell_count(Grain grain) const {
    return grain == Grain::twigs ? twigs_.size() : nodes_.back().first_child - first_leaf_;
  }
  // A twig's cells are those from its first to the next twig's first. The twig may be one past the last.
  Cell first_cell(Cell twig, Grain grain) const {
    return grain == Grain::twigs ? twig : static_cast<Cell>(nodes_[first_twig_ + twig].first_child - first_leaf_);
  }
  // Signatures are relative to this, whatever the grain.
  const vision::Code& centre(Cell twig) const { return twigs_[twig].centre; }
  // The mean squared distance from the code to the twig's postings, as they were when the tree was trained.
  uint32_t mean_distance(const vision::Code& code, Cell twig) const {
    return vision::distance(code, centre(twig)) + twigs_[twig].spread;
  }

  // Both are zero for the untrained tree.
  uint64_t trained_length() const { return trained_length_; }
  FileNumber file_number() const { return file_ ? file_->number : 0; }
  // Whether the file would still load. The tree itself lives in memory.
  bool file_intact() const;

 private:
  struct Node {
    uint32_t first_child = 0;
    uint32_t first_block = 0;
  };
  struct Twig {
    vision::Code centre{};
    uint16_t spread = 0;
  };

  std::span<const vision::CentreBlock> children(uint32_t node) const;
  Leaf home_of(const vision::Code& code) const;
  // Calls `take` with the nearest children of `parents` and their parents' places, starting with the home.
  template <typename Take>
  void nearest_children(const vision::Code& code, std::span<const uint32_t> parents, size_t wanted, Take take) const;

  std::vector<Node> nodes_;
  std::vector<vision::CentreBlock> blocks_;
  uint32_t first_twig_;
  uint32_t first_leaf_;
  std::vector<Twig> twigs_;
  uint64_t trained_length_;
  Beam placing_;
  std::shared_ptr<const StoredFile> file_;
};

}  // namespace mosaic::storage
