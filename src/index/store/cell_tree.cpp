#include "index/store/cell_tree.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "index/store/counted_array.h"
#include "index/store/sealed.h"
#include "runtime/check.h"
#include "vision/centres.h"

namespace mosaic::index {
namespace {

using vision::Code;
using Sample = std::span<const Code*>;

// When the tree is trained. The list may then grow severalfold before it is trained again.
constexpr uint64_t kPostingsPerCell = 128;
// Leaves room below 65,536 for nodes that get one cell although their share rounds to none.
constexpr uint64_t kMaxCells = 60'000;
constexpr size_t kSamplesPerCell = 16;
constexpr size_t kSamplesPerInnerCentre = 128;
// A level is added when nodes would have more children than this on average.
constexpr size_t kMaxMeanChildren = 96;
constexpr size_t kMaxChildren = 256;
// A search follows this many nodes of each inner level, and one more for every kCellsPerFollowedNode cells it wants.
constexpr size_t kLeastFollowedNodes = 2;
constexpr size_t kCellsPerFollowedNode = 3;
// Both halves hold the level nearest to the mean of all codes.
constexpr uint8_t kMeanCodeByte = 0x33;

// The least number whose `degree`th power reaches `value`.
size_t root_of(size_t value, size_t degree) {
  for (size_t root = 1;; ++root) {
    size_t power = 1;
    for (size_t i = 0; i < degree; ++i) {
      power *= root;
    }
    if (power >= value) {
      return root;
    }
  }
}

vision::Centres train_children(Sample sample, size_t levels_left, uint64_t seed) {
  const size_t count = std::min(root_of(sample.size() / kSamplesPerCell, levels_left), kMaxChildren);
  std::vector<Code> codes(std::min(sample.size(), count * kSamplesPerInnerCentre));
  for (size_t i = 0; i < codes.size(); ++i) {
    codes[i] = *sample[i * sample.size() / codes.size()];
  }
  return vision::Centres::train(codes, count, seed);
}

// Reorders the sample by nearest centre, and appends each centre's part to `parts`.
void divide(Sample sample, const vision::Centres& centres, std::vector<Sample>& parts) {
  std::vector<uint8_t> nearest(sample.size());
  std::vector<size_t> starts(centres.size() + 1);
  for (size_t i = 0; i < sample.size(); ++i) {
    nearest[i] = static_cast<uint8_t>(centres.nearest(*sample[i]).index);
    ++starts[nearest[i] + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (size_t centre = 0; centre < centres.size(); ++centre) {
    parts.push_back(sample.subspan(starts[centre], starts[centre + 1] - starts[centre]));
  }
  const std::vector<const Code*> unordered(sample.begin(), sample.end());
  for (size_t i = 0; i < unordered.size(); ++i) {
    sample[starts[nearest[i]]++] = unordered[i];
  }
}

// The nearest nodes of one level, as a distance above a node's number. The first is on the way home, whatever its rank.
class Beam {
 public:
  explicit Beam(size_t width) : width_(width) {}

  void offer(uint32_t distance, uint32_t node) {
    const uint64_t rank = (uint64_t{distance} << 32) | node;
    if (size_ == width_ && (size_ == 1 || rank > ranks_[size_ - 1])) {
      return;
    }
    size_ = std::min(size_ + 1, width_);
    size_t place = size_ - 1;
    for (; place > 1 && ranks_[place - 1] > rank; --place) {
      ranks_[place] = ranks_[place - 1];
    }
    ranks_[place] = rank;
  }

  size_t size() const { return size_; }
  uint32_t node(size_t place) const { return static_cast<uint32_t>(ranks_[place]); }

 private:
  size_t width_;
  size_t size_ = 0;
  std::array<uint64_t, kMaxProbedCells> ranks_;
};

}  // namespace

std::shared_ptr<const CellTree> CellTree::untrained() {
  auto tree = std::make_shared<CellTree>();
  tree->centres_.resize(2);
  tree->centres_.back().fill(kMeanCodeByte);
  tree->first_child_ = {1, 2};
  return tree;
}

size_t CellTree::sample_size(uint64_t list_length) {
  return std::clamp<uint64_t>(list_length / kPostingsPerCell, 1, kMaxCells) * kSamplesPerCell;
}

std::string CellTree::train(std::vector<const Code*> sample, uint64_t list_length, uint64_t seed) {
  size_t levels = 1;
  while (root_of(sample.size() / kSamplesPerCell, levels) > kMaxMeanChildren) {
    ++levels;
  }
  std::vector<Code> centres(1);
  std::vector<uint32_t> first_child;
  for (std::vector<Sample> level{sample}; levels > 0; --levels) {
    std::vector<Sample> next_level;
    for (const Sample part : level) {
      const vision::Centres children = train_children(part, levels, seed + centres.size());
      first_child.push_back(static_cast<uint32_t>(centres.size()));
      centres.insert(centres.end(), children.codes().begin(), children.codes().end());
      if (levels > 1) {
        divide(part, children, next_level);
      }
    }
    level = std::move(next_level);
  }
  check(centres.size() - first_child.size() <= std::numeric_limits<Cell>::max(), "cells can be numbered");
  first_child.push_back(static_cast<uint32_t>(centres.size()));

  std::string body;
  append(body, list_length);
  append_array(body, first_child);
  append_array(body, centres);
  seal(body, 0, 0);
  return body;
}

std::shared_ptr<const CellTree> CellTree::load(std::shared_ptr<const StoredFile> file) {
  const std::optional<std::string_view> body = file ? unseal(file->body, 0) : std::nullopt;
  if (!body) {
    return nullptr;
  }
  ByteReader reader(*body);
  auto tree = std::make_shared<CellTree>();
  tree->trained_length_ = reader.read<uint64_t>();
  tree->first_child_ = read_array<uint32_t>(reader);
  tree->centres_ = read_array<Code>(reader);
  tree->file_ = std::move(file);
  return tree;
}

bool CellTree::file_intact() const { return !file_ || unseal(file_->body, 0); }

Cell CellTree::home_of(const Code& code) const {
  uint32_t node = 0;
  while (node < first_leaf()) {
    node = first_child_[node] + vision::nearest(code, children(node)).index;
  }
  return static_cast<Cell>(node - first_leaf());
}

size_t CellTree::cells_near(const Code& code, std::span<Cell> cells) const {
  const size_t followed_nodes = cells.size() == 1 ? 1 : kLeastFollowedNodes + (cells.size() / kCellsPerFollowedNode);
  std::array<Beam, 2> beams{Beam(1), Beam(1)};
  Beam* parents = beams.data();
  Beam* next = &beams[1];
  parents->offer(0, 0);
  while (parents->node(0) < first_leaf()) {
    const size_t width = first_child_[parents->node(0)] < first_leaf() ? followed_nodes : cells.size();
    new (next) Beam(width);
    for (size_t place = 0; place < parents->size(); ++place) {
      const uint32_t parent = parents->node(place);
      std::array<vision::Neighbour, kMaxProbedCells> nearest;
      const size_t found = vision::nearest_few(code, children(parent), std::span(nearest).first(width));
      for (size_t i = 0; i < found; ++i) {
        next->offer(nearest[i].distance, first_child_[parent] + nearest[i].index);
      }
    }
    std::swap(parents, next);
  }
  for (size_t place = 0; place < parents->size(); ++place) {
    cells[place] = static_cast<Cell>(parents->node(place) - first_leaf());
  }
  return parents->size();
}

}  // namespace mosaic::index
