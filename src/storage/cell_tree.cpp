#include "storage/cell_tree.h"

#include <algorithm>
#include <array>

#include "storage/counted_array.h"
#include "storage/prefetch.h"
#include "storage/sealed.h"

namespace mosaic::storage {
namespace {

using vision::CentreBlock;
using vision::Code;
using vision::Rank;

// Both halves hold the level nearest to the mean of all codes.
constexpr uint8_t kMeanCodeByte = 0x33;

// A file that names a beam has another seal. So a release that knows no beams trains a new tree, instead of looking for
// postings in the wrong homes.
constexpr uint64_t kPlainSeal = 0;
constexpr uint64_t kSealWithBeam = 1;

// Only postings that a beam has placed are found in much farther twigs.
constexpr size_t kLeavesPerGreedyTwig = 3;
constexpr size_t kTwigsPerBranch = 5;
// A centre costs as much as four signatures, so where twigs have many leaves a deep lookup follows fewer of them.
constexpr size_t kMostRankedPerLeaf = 18;
// No limit narrows a beam to less.
constexpr size_t kNarrowBeam = 8;

std::optional<std::string_view> unseal_tree(std::string_view sealed) {
  const std::optional<std::string_view> plain = unseal(sealed, kPlainSeal);
  return plain ? plain : unseal(sealed, kSealWithBeam);
}

}  // namespace

std::string TreeShape::bytes() const {
  std::string body;
  append(body, trained_length);
  append(body, first_twig);
  append_array(body, first_child);
  append_array(body, centres);
  append_array(body, spreads);
  if (placing != Beam{}) {
    append(body, placing);
  }
  seal(body, 0, placing == Beam{} ? kPlainSeal : kSealWithBeam);
  return body;
}

std::shared_ptr<const CellTree> CellTree::untrained() {
  Code mean;
  mean.fill(kMeanCodeByte);
  return std::make_shared<CellTree>(TreeShape{.first_child = {1, 2}, .centres = {mean, mean}, .spreads = {0}}, nullptr);
}

std::shared_ptr<const CellTree> CellTree::load(std::shared_ptr<const StoredFile> file) {
  const std::optional<std::string_view> body = file ? unseal_tree(file->body) : std::nullopt;
  if (!body) {
    return nullptr;
  }
  ByteReader reader(*body);
  const TreeShape shape{.trained_length = reader.read<uint64_t>(),
                        .first_twig = reader.read<uint32_t>(),
                        .first_child = read_array<uint32_t>(reader),
                        .centres = read_array<Code>(reader),
                        .spreads = read_array<uint16_t>(reader),
                        .placing = reader.done() ? Beam{} : reader.read<Beam>()};
  return std::make_shared<CellTree>(shape, std::move(file));
}

CellTree::CellTree(const TreeShape& shape, std::shared_ptr<const StoredFile> file)
    : first_twig_(shape.first_twig),
      first_leaf_(static_cast<uint32_t>(shape.first_child.size() - 1)),
      trained_length_(shape.trained_length),
      placing_(shape.placing),
      file_(std::move(file)) {
  const auto child_count = [&](uint32_t node) { return shape.first_child[node + 1] - shape.first_child[node]; };
  uint32_t block_count = 0;
  for (uint32_t node = 0; node <= first_leaf_; ++node) {
    nodes_.push_back({shape.first_child[node], block_count});
    block_count += node < first_leaf_ ? CentreBlock::blocks_for(child_count(node)) : 0;
  }
  blocks_.reserve(block_count);
  for (uint32_t node = 0; node < first_leaf_; ++node) {
    CentreBlock::append(blocks_, std::span(shape.centres).subspan(shape.first_child[node], child_count(node)));
    if (node >= first_twig_) {
      twigs_.push_back({shape.centres[node], shape.spreads[node - first_twig_]});
    }
  }
}

bool CellTree::file_intact() const { return !file_ || unseal_tree(file_->body); }

std::span<const CentreBlock> CellTree::children(uint32_t node) const {
  return std::span(blocks_).subspan(nodes_[node].first_block, nodes_[node + 1].first_block - nodes_[node].first_block);
}

CellTree::Leaf CellTree::home_of(const Code& code) const {
  std::array<Cell, kMaxFollowedTwigs> room;
  const std::span<const Cell> twigs = twigs_near(code, placing_.branches, std::span(room).first(placing_.twigs));
  const auto nearest = vision::block_kernels().nearest;
  std::pair<Rank, Cell> best{vision::kNoRank, 0};
  for (const Cell twig : twigs) {
    best = std::min(best, {nearest(code, children(first_twig_ + twig)), twig});
  }
  return {static_cast<Cell>(first_cell(best.second, Grain::leaves) + vision::index_of(best.first)), best.second};
}

void CellTree::twigs_of(std::span<const Code* const> codes, Grain grain, std::span<Cell> twigs) const {
  if (!has_same_twigs(grain, Grain::twigs)) {
    std::ranges::transform(codes, twigs.begin(), [this](const Code* code) { return home_of(*code).twig; });
    return;
  }
  if (first_twig_ == 0) {
    std::ranges::fill(twigs, 0);
    return;
  }
  const vision::BlockKernels& kernels = vision::block_kernels();
  kernels.nearest_each(codes, children(0), twigs.data());
  for (size_t i = 0; i < codes.size(); ++i) {
    uint32_t node = nodes_.front().first_child + twigs[i];
    while (node < first_twig_) {
      node = nodes_[node].first_child + vision::index_of(kernels.nearest(*codes[i], children(node)));
    }
    twigs[i] = static_cast<Cell>(node - first_twig_);
  }
}

void CellTree::leaves_of(std::span<const Code* const> codes, Cell twig, std::span<Cell> leaves) const {
  vision::block_kernels().nearest_each(codes, children(first_twig_ + twig), leaves.data());
  const Cell first = first_cell(twig, Grain::leaves);
  for (Cell& leaf : leaves) {
    leaf += first;
  }
}

void CellTree::prefetch_twig(Cell twig) const {
  prefetch_all(std::span(twigs_).subspan(twig, 1));
  prefetch_all(children(first_twig_ + twig));
}

Beam CellTree::beam_for(size_t leaves) const {
  const size_t affordable = kMostRankedPerLeaf * leaves * cell_count(Grain::twigs) / cell_count(Grain::leaves);
  const size_t useful = placing_ == Beam{} ? 1 + (leaves / kLeavesPerGreedyTwig) : placing_.twigs + leaves;
  const size_t twigs = std::min({useful, std::max(affordable, kNarrowBeam), kMaxFollowedTwigs});
  const size_t branches = std::min(twigs, std::max(twigs / kTwigsPerBranch, kNarrowBeam));
  return {static_cast<uint8_t>(branches), static_cast<uint8_t>(twigs)};
}

template <typename Take>
void CellTree::nearest_children(const Code& code, std::span<const uint32_t> parents, size_t wanted, Take take) const {
  const vision::BlockKernels& kernels = vision::block_kernels();
  // A rank's index is its parent's place times kMaxChildren, plus its place among its siblings.
  alignas(CentreBlock) std::array<Rank, kMaxFollowedTwigs * kMaxChildren> ranks;
  size_t count = 0;
  for (size_t place = 0; place < parents.size(); ++place) {
    const std::span<const CentreBlock> blocks = children(parents[place]);
    kernels.rank(code, blocks, place * kMaxChildren, &ranks[count]);
    count += blocks.size() * CentreBlock::kCentres;
  }
  const auto take_rank = [&](Rank rank) {
    const uint32_t place = vision::index_of(rank) / kMaxChildren;
    take(nodes_[parents[place]].first_child + (vision::index_of(rank) % kMaxChildren), place);
  };

  Rank home = 0;
  kernels.pick(std::span(ranks).first(children(parents.front()).size() * CentreBlock::kCentres), {&home, 1});
  take_rank(home);
  std::array<Rank, kMaxChildren> least;
  const size_t found = kernels.pick(std::span(ranks).first(count), std::span(least).first(wanted));
  for (size_t i = 0, taken = 1; i < found && taken < wanted; ++i) {
    if (least[i] != home) {
      take_rank(least[i]);
      ++taken;
    }
  }
}

std::span<Cell> CellTree::twigs_near(const Code& code, size_t branches, std::span<Cell> twigs) const {
  std::array<uint32_t, kMaxFollowedTwigs> nodes;
  nodes.front() = 0;
  size_t count = 1;
  while (nodes.front() < first_twig_) {
    const std::array<uint32_t, kMaxFollowedTwigs> parents = nodes;
    for (const uint32_t parent : std::span(parents).first(count)) {
      prefetch_all(children(parent));
    }
    const size_t wanted = nodes_[parents.front()].first_child < first_twig_ ? branches : twigs.size();
    nearest_children(code, std::span(parents).first(std::exchange(count, 0)), wanted,
                     [&](uint32_t child, uint32_t /*place*/) { nodes[count++] = child; });
  }
  for (size_t i = 0; i < count; ++i) {
    twigs[i] = static_cast<Cell>(nodes[i] - first_twig_);
  }
  return twigs.first(count);
}

std::span<CellTree::Leaf> CellTree::leaves_near(const Code& code, std::span<const Cell> twigs,
                                                std::span<Leaf> leaves) const {
  std::array<uint32_t, kMaxFollowedTwigs> parents;
  std::ranges::transform(twigs, parents.begin(), [this](Cell twig) { return first_twig_ + twig; });
  size_t count = 0;
  nearest_children(code, std::span(parents).first(twigs.size()), leaves.size(), [&](uint32_t child, uint32_t place) {
    leaves[count++] = {static_cast<Cell>(child - first_leaf_), twigs[place]};
  });
  leaves = leaves.first(count);
  if (placing_ != Beam{}) {
    const Leaf home = home_of(code);
    const auto place = std::ranges::find(leaves.first(count - 1), home.cell, &Leaf::cell);
    std::shift_right(leaves.begin(), place + 1, 1);
    leaves.front() = home;
  }
  return leaves;
}

}  // namespace mosaic::storage
