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

}  // namespace

std::string TreeShape::bytes() const {
  std::string body;
  append(body, trained_length);
  append(body, first_twig);
  append_array(body, first_child);
  append_array(body, centres);
  append_array(body, spreads);
  seal(body, 0, 0);
  return body;
}

std::shared_ptr<const CellTree> CellTree::untrained() {
  Code mean;
  mean.fill(kMeanCodeByte);
  return std::make_shared<CellTree>(TreeShape{.first_child = {1, 2}, .centres = {mean, mean}, .spreads = {0}}, nullptr);
}

std::shared_ptr<const CellTree> CellTree::load(std::shared_ptr<const StoredFile> file) {
  const std::optional<std::string_view> body = file ? unseal(file->body, 0) : std::nullopt;
  if (!body) {
    return nullptr;
  }
  ByteReader reader(*body);
  const TreeShape shape{.trained_length = reader.read<uint64_t>(),
                        .first_twig = reader.read<uint32_t>(),
                        .first_child = read_array<uint32_t>(reader),
                        .centres = read_array<Code>(reader),
                        .spreads = read_array<uint16_t>(reader)};
  return std::make_shared<CellTree>(shape, std::move(file));
}

CellTree::CellTree(const TreeShape& shape, std::shared_ptr<const StoredFile> file)
    : first_twig_(shape.first_twig),
      first_leaf_(static_cast<uint32_t>(shape.first_child.size() - 1)),
      trained_length_(shape.trained_length),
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

bool CellTree::file_intact() const { return !file_ || unseal(file_->body, 0); }

std::span<const CentreBlock> CellTree::children(uint32_t node) const {
  return std::span(blocks_).subspan(nodes_[node].first_block, nodes_[node + 1].first_block - nodes_[node].first_block);
}

void CellTree::twigs_of(std::span<const Code* const> codes, std::span<Cell> twigs) const {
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
  __builtin_prefetch(&twigs_[twig]);
  prefetch_all(children(first_twig_ + twig));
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

std::span<Cell> CellTree::twigs_near(const Code& code, std::span<Cell> twigs) const {
  std::array<uint32_t, kMaxFollowedTwigs> nodes;
  nodes.front() = 0;
  size_t count = 1;
  while (nodes.front() < first_twig_) {
    const std::array<uint32_t, kMaxFollowedTwigs> parents = nodes;
    for (const uint32_t parent : std::span(parents).first(count)) {
      prefetch_all(children(parent));
    }
    nearest_children(code, std::span(parents).first(std::exchange(count, 0)), twigs.size(),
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
    leaves[count++] = {static_cast<Cell>(child - first_leaf_), static_cast<uint8_t>(place)};
  });
  return leaves.first(count);
}

}  // namespace mosaic::storage
