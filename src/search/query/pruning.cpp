#include "search/query/pruning.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "vision/centres.h"

namespace mosaic::search {
namespace {

constexpr size_t kWordBudget = 80;
// A picture may show the original in a small part, beside a wall, a frame or a caption.
constexpr size_t kWordBudgetWithKeypoints = 192;
// Large queries look up at least this share, so that a small image inside them is still met.
constexpr size_t kLeastShareAsked = 4;
// Stop words are asked only to make up this many.
constexpr size_t kFewestWords = 16;
// A code this near to one already chosen would bring back the same hits.
constexpr uint32_t kRepeatDistance = 40;

// The weights of `promise` are a least-squares fit to the votes that descriptors of heavy edits gave their originals.
// See journal/pruning.md.
constexpr int kInnerPatchWeight = 12;
constexpr int kOuterPatchWeight = -4;
constexpr int kBlankPatchWeight = -250;
constexpr int kMarginWeight = 3;
constexpr uint32_t kSafeMargin = 64;
constexpr int kBlankPatchEnergy = 8;

// SIFT describes 4 x 4 patches around a keypoint, with 8 directions each. A descriptor whose gradients lie in the inner
// patches survives cropping, tilting and a misplaced keypoint. One with blank patches describes a border or a
// backdrop, which many pictures share and edits add. And one far from its word's border stays in that word.
int promise(const vision::Code& code, const index::Quantized& word) {
  constexpr size_t kPatches = 16;
  constexpr size_t kDirections = vision::kDimensions / kPatches;
  constexpr uint16_t kInnerPatches = 0b0000'0110'0110'0000;

  std::array<uint8_t, vision::kDimensions> levels;
  for (size_t i = 0; i < code.size(); ++i) {
    levels[i] = code[i] & 0x0fU;
    levels[i + code.size()] = code[i] >> 4;
  }
  int total = kMarginWeight * static_cast<int>(std::min(word.margin, kSafeMargin));
  for (size_t patch = 0; patch < kPatches; ++patch) {
    int sum = 0;
    int energy = 0;
    for (size_t direction = 0; direction < kDirections; ++direction) {
      const int level = levels[(patch * kDirections) + direction];
      sum += level;
      energy += level * level;
    }
    total += sum * (((kInnerPatches >> patch) & 1U) != 0 ? kInnerPatchWeight : kOuterPatchWeight);
    total += energy < kBlankPatchEnergy ? kBlankPatchWeight : 0;
  }
  return total;
}

struct Ranked {
  bool stop_word = false;
  int promise = 0;
  uint16_t position = 0;

  bool operator<(const Ranked& other) const {
    return std::tuple(stop_word, -promise, position) < std::tuple(other.stop_word, -other.promise, other.position);
  }
};

}  // namespace

size_t default_word_budget(const Body& query) {
  return std::max(query.keypoints.empty() ? kWordBudget : kWordBudgetWithKeypoints,
                  query.codes.size() / kLeastShareAsked);
}

std::vector<uint16_t> choose_descriptors(const Body& query, std::span<const index::Quantized> words, size_t budget) {
  std::vector<Ranked> ranked(query.codes.size());
  for (size_t i = 0; i < ranked.size(); ++i) {
    ranked[i] = {.stop_word = words[i].striped,
                 .promise = promise(query.codes[i], words[i]),
                 .position = static_cast<uint16_t>(i)};
  }
  std::sort(ranked.begin(), ranked.end());

  std::vector<uint16_t> chosen;
  std::vector<vision::Code> chosen_codes;
  chosen_codes.reserve(std::min(budget, ranked.size()));
  for (const Ranked& descriptor : ranked) {
    if (chosen.size() == budget || (descriptor.stop_word && chosen.size() >= kFewestWords)) {
      break;
    }
    const vision::Code& code = query.codes[descriptor.position];
    if (chosen.size() < kFewestWords || vision::nearest(code, chosen_codes).distance >= kRepeatDistance) {
      chosen.push_back(descriptor.position);
      chosen_codes.push_back(code);
    }
  }
  return chosen;
}

}  // namespace mosaic::search
