#include "storage/cell_training.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>

#include "runtime/check.h"
#include "vision/centres.h"

namespace mosaic::storage {
namespace {

using vision::CentreBlock;
using vision::Code;
using Sample = std::span<const Code*>;

// Leaves room below 65,536 for rounding, which can add up to half a block to each twig.
constexpr uint64_t kMaxLeaves = 44'000;
// With fewer, the leaves come out so uneven that a lookup scans a third more for the same recall.
constexpr size_t kSamplesPerLeaf = 32;
constexpr size_t kSamplesPerInnerCentre = 64;
constexpr size_t kMaxLeavesOfOneLevel = 48;
constexpr size_t kMaxLeavesOfTwoLevels = 20'000;
// The root is read by every lookup and so stays in the cache, which makes its centres cheaper than the others.
constexpr double kRootWidening = 2;
// Three greedy steps often end far from a code. This is worth scanning half as much again, and a wider one little more.
constexpr Beam kPlacingOfThreeLevels{.branches = 4, .twigs = 8};
constexpr int kRandomBits = std::bit_width(std::minstd_rand::max());

size_t child_count(size_t samples, size_t levels_left, bool is_root) {
  const double leaves = static_cast<double>(samples) / kSamplesPerLeaf;
  const double even = std::pow(leaves, 1 / static_cast<double>(levels_left));
  const double count = is_root && levels_left > 1 ? kRootWidening * even : even;
  // A partly filled block costs as much as a full one.
  const double unit = count > CentreBlock::kCentres ? CentreBlock::kCentres : 1;
  return std::clamp<size_t>(std::lround(std::round(count / unit) * unit), 1, kMaxChildren);
}

// The sample is shuffled, since the rows of one image lie together and are alike.
vision::Centres train_children(Sample sample, size_t count, std::minstd_rand& random) {
  const size_t used = std::min(sample.size(), count * kSamplesPerInnerCentre);
  for (size_t i = 0; i < used; ++i) {
    std::swap(sample[i], sample[i + ((random() * (sample.size() - i)) >> kRandomBits)]);
  }
  // Side by side, the codes stay in the cache for all rounds.
  std::vector<Code> codes(used);
  std::vector<const Code*> addresses(used);
  for (size_t i = 0; i < used; ++i) {
    codes[i] = *sample[i];
    addresses[i] = &codes[i];
  }
  return vision::Centres::train_roughly(addresses, std::min(count, used));
}

// Reorders the sample by nearest centre, and appends each centre's part to `parts`.
void divide(Sample sample, const vision::Centres& centres, std::vector<Sample>& parts) {
  std::vector<CentreBlock> blocks;
  CentreBlock::append(blocks, centres.codes());
  std::vector<uint16_t> nearest(sample.size());
  vision::block_kernels().nearest_each(sample, blocks, nearest.data());
  std::vector<size_t> starts(centres.size() + 1);
  for (const uint16_t centre : nearest) {
    ++starts[centre + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (size_t centre = 0; centre < centres.size(); ++centre) {
    parts.push_back(sample.subspan(starts[centre], starts[centre + 1] - starts[centre]));
  }

  // In place, since the sample of a long list is the largest thing that the store ever holds in memory.
  std::vector<size_t> next(starts.begin(), starts.end() - 1);
  for (size_t centre = 0; centre < centres.size(); ++centre) {
    while (next[centre] < starts[centre + 1]) {
      const size_t from = next[centre];
      const size_t to = next[nearest[from]]++;
      std::swap(sample[from], sample[to]);
      std::swap(nearest[from], nearest[to]);
    }
  }
}

uint16_t spread_of(Sample sample, const Code& centre) {
  const size_t count = std::min(sample.size(), kSamplesPerInnerCentre);
  uint32_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    sum += vision::distance(*sample[i * sample.size() / count], centre);
  }
  return static_cast<uint16_t>(sum / std::max<size_t>(count, 1));
}

}  // namespace

size_t tree_sample_size(uint64_t list_length) {
  return std::clamp<uint64_t>(list_length / kPostingsPerLeaf, 1, kMaxLeaves) * kSamplesPerLeaf;
}

TreeShape train_tree(std::vector<const Code*> sample, uint64_t list_length, uint64_t seed) {
  const size_t leaves = sample.size() / kSamplesPerLeaf;
  size_t levels = 1 + (leaves > kMaxLeavesOfOneLevel ? 1 : 0) + (leaves > kMaxLeavesOfTwoLevels ? 1 : 0);
  std::minstd_rand random(seed);
  TreeShape shape{.trained_length = list_length,
                  .centres = {train_children(sample, 1, random)[0]},
                  .placing = levels == 3 ? kPlacingOfThreeLevels : Beam{}};
  for (std::vector<Sample> level{sample}; levels > 0; --levels) {
    shape.first_twig = static_cast<uint32_t>(shape.first_child.size());
    std::vector<Sample> next_level;
    for (const Sample part : level) {
      const size_t node = shape.first_child.size();
      // A centre may be the nearest of no code.
      const vision::Centres children = part.empty()
                                           ? vision::Centres({shape.centres[node]})
                                           : train_children(part, child_count(part.size(), levels, node == 0), random);
      shape.first_child.push_back(static_cast<uint32_t>(shape.centres.size()));
      shape.centres.insert(shape.centres.end(), children.codes().begin(), children.codes().end());
      if (levels > 1) {
        divide(part, children, next_level);
      } else {
        shape.spreads.push_back(spread_of(part, shape.centres[node]));
      }
    }
    level = std::move(next_level);
  }
  check(shape.centres.size() - shape.first_child.size() < std::numeric_limits<Cell>::max(), "leaves can be numbered");
  shape.first_child.push_back(static_cast<uint32_t>(shape.centres.size()));
  return shape;
}

}  // namespace mosaic::storage
