#include "search/prospects.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "vision/near_pairs.h"

namespace mosaic::search {
namespace {

constexpr uint16_t kRepeatDistance = 40;
constexpr uint16_t kTextureDistance = 120;

// The weights of a descriptor's promise are a logistic fit to whether descriptors of heavy edits voted for their
// originals. See journal/pruning.md.
constexpr float kInnerLevelWeight = 0.028F;
constexpr float kOuterLevelWeight = -0.0075F;
constexpr float kBlankPatchWeight = -1.25F;
// A patch whose levels add up to less is blank.
constexpr int kLeastDetail = 6;
// Codes this near show the same kind of detail, and tend to share their fate. So that no texture takes the whole
// budget, a code loses promise for each such one that has more.
constexpr uint16_t kKindredDistance = 700;
constexpr float kKindredWeight = -0.12F;
constexpr uint16_t kMostKindred = 12;
// Even the best of a large group may be what an edit has added. It loses this for each kindred between those counts.
constexpr float kGroupWeight = -0.14F;
constexpr int kSmallGroup = 3;
constexpr int kLargeGroup = 7;
// Stored images were anchored by an order that has these two weights instead, so they cannot change.
constexpr float kBlankPatchWeightInOrder = -0.75F;
constexpr float kKindredWeightInOrder = -0.3F;

struct Patches {
  // The logarithm of a code's chance, give or take a constant.
  float promise(float blank_weight) const {
    return (kInnerLevelWeight * static_cast<float>(inner)) + (kOuterLevelWeight * static_cast<float>(outer)) +
           (blank_weight * static_cast<float>(blank));
  }

  // Sums of levels.
  int inner = 0;
  int outer = 0;
  // A count.
  int blank = 0;
};

// SIFT describes 4 x 4 patches around a keypoint, with 8 directions each. A descriptor whose gradients lie in the inner
// patches survives cropping, tilting and a misplaced keypoint. One with blank patches describes a border or a
// backdrop, which many pictures share and edits add.
Patches patches_of(const vision::Code& code) {
  constexpr uint16_t kInnerPatches = 0b0000'0110'0110'0000;
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  // Eight bytes hold one patch in their low halves, and another in their high halves.
  const auto patch_pairs = std::bit_cast<std::array<uint64_t, 8>>(code);
  Patches patches;
#pragma unroll
  for (size_t patch = 0; patch < 2 * patch_pairs.size(); ++patch) {
    const uint64_t levels = (patch_pairs[patch % 8] >> (patch / 8 * 4)) & (0x0f * kEachByte);
    const auto sum = static_cast<int>((levels * kEachByte) >> 56);
    (((kInnerPatches >> patch) & 1U) != 0 ? patches.inner : patches.outer) += sum;
    patches.blank += sum < kLeastDetail ? 1 : 0;
  }
  return patches;
}

}  // namespace

std::vector<Prospect> prospects_of(std::span<const vision::Code> codes) {
  std::vector<Patches> patches(codes.size());
  std::ranges::transform(codes, patches.begin(), patches_of);
  std::vector<float> promises(codes.size());
  std::ranges::transform(patches, promises.begin(),
                         [](const Patches& one) { return one.promise(kBlankPatchWeightInOrder); });
  std::vector<Prospect> prospects(codes.size());
  std::vector<uint16_t> kindred(codes.size());
  std::vector<uint16_t> better_kindred(codes.size());
  vision::for_each_near_pair<vision::Pairs::later_with_earlier>(
      codes, codes, kKindredDistance, [&](size_t later, size_t earlier, uint16_t distance) {
        const size_t worse = promises[later] > promises[earlier] ? earlier : later;
        ++kindred[later];
        ++kindred[earlier];
        ++better_kindred[worse];
        prospects[worse].repeat |= distance < kRepeatDistance;
        prospects[worse].is_redundant |= distance < kTextureDistance;
      });
  std::vector<uint64_t> ranks(codes.size());
  for (size_t i = 0; i < codes.size(); ++i) {
    const auto better = static_cast<float>(std::min(better_kindred[i], kMostKindred));
    const auto group = static_cast<float>(std::clamp<int>(kindred[i], kSmallGroup, kLargeGroup) - kSmallGroup);
    prospects[i].position = static_cast<uint16_t>(i);
    prospects[i].chance =
        std::exp(patches[i].promise(kBlankPatchWeight) + (kKindredWeight * better) + (kGroupWeight * group));
    // Floats that are not negative compare as their bits do.
    ranks[i] = (uint64_t{~std::bit_cast<uint32_t>(std::exp(promises[i] + (kKindredWeightInOrder * better)))} << 16) | i;
  }
  boost::sort::pdqsort_branchless(ranks.begin(), ranks.end());
  std::vector<Prospect> ordered(codes.size());
  std::ranges::transform(ranks, ordered.begin(), [&](uint64_t rank) { return prospects[static_cast<uint16_t>(rank)]; });
  return ordered;
}

}  // namespace mosaic::search
