#include "search/query/pruning.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>

#include "vision/centres.h"

namespace mosaic::search {
namespace {

constexpr size_t kWordBudget = 80;
// Each border loses some descriptors, so a larger vocabulary needs more of them asked for the same recall.
constexpr size_t kSmallVocabulary = 4096;
constexpr size_t kExtraForEachDoubling = 16;
// A picture may show the original in a small part, beside a wall, a frame or a caption.
constexpr size_t kWordBudgetWithKeypoints = 192;
// Large queries look up at least this share, so that a small image inside them is still met.
constexpr size_t kLeastShareAsked = 4;
// Stop words are asked only to make up this many.
constexpr size_t kFewestWords = 16;
// Quantizing walks a vocabulary that may not fit the cache, so only this many percent of the budget are considered.
constexpr size_t kConsideredPercent = 150;
// A code this near to one already chosen would bring back the same hits.
constexpr uint32_t kRepeatDistance = 40;

// The weights of a descriptor's promise are a least-squares fit to the votes that descriptors of heavy edits gave their
// originals. See journal/pruning.md.
constexpr int kInnerPatchWeight = 12;
constexpr int kOuterPatchWeight = -4;
constexpr int kBlankPatchWeight = -250;
constexpr int kMarginWeight = 3;
constexpr uint32_t kSafeMargin = 64;
constexpr int kBlankPatchEnergy = 8;

// SIFT describes 4 x 4 patches around a keypoint, with 8 directions each. A descriptor whose gradients lie in the inner
// patches survives cropping, tilting and a misplaced keypoint. One with blank patches describes a border or a
// backdrop, which many pictures share and edits add.
int promise_of(const vision::Code& code) {
  constexpr size_t kPatches = 16;
  constexpr size_t kDirections = vision::kDimensions / kPatches;
  constexpr uint16_t kInnerPatches = 0b0000'0110'0110'0000;

  std::array<uint8_t, vision::kDimensions> levels;
  for (size_t i = 0; i < code.size(); ++i) {
    levels[i] = code[i] & 0x0fU;
    levels[i + code.size()] = code[i] >> 4;
  }
  int total = 0;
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

struct Considered {
  PlacedDescriptor descriptor;
  int promise = 0;
};

// The best by their codes alone, less the repeats. Their promise then gains by their margin, since a descriptor far
// from its word's border stays in that word.
std::vector<Considered> consider(std::span<const vision::Code> codes, size_t wanted, const Quantizer& quantize) {
  std::vector<std::pair<int, uint16_t>> best_first(codes.size());
  for (size_t i = 0; i < codes.size(); ++i) {
    best_first[i] = {-promise_of(codes[i]), i};
  }
  std::ranges::sort(best_first);

  std::vector<Considered> considered;
  std::vector<vision::Code> taken;
  considered.reserve(wanted);
  taken.reserve(wanted);
  for (const auto& [negated_promise, position] : best_first) {
    const vision::Code& code = codes[position];
    if (taken.size() >= kFewestWords && vision::nearest(code, taken).distance < kRepeatDistance) {
      continue;
    }
    const index::Quantized place = quantize(code);
    const int margin = static_cast<int>(std::min(place.margin, kSafeMargin));
    considered.push_back({{position, place}, (kMarginWeight * margin) - negated_promise});
    if (!place.striped) {
      taken.push_back(code);
    }
    if (taken.size() == wanted) {
      break;
    }
  }
  return considered;
}

}  // namespace

size_t default_word_budget(const Body& query, size_t vocabulary_words) {
  const size_t extra = kExtraForEachDoubling * std::bit_width(vocabulary_words / (2 * kSmallVocabulary));
  return std::max((query.keypoints.empty() ? kWordBudget : kWordBudgetWithKeypoints) + extra,
                  query.codes.size() / kLeastShareAsked);
}

std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, size_t budget,
                                                 const Quantizer& quantize) {
  budget = std::min(budget, codes.size());
  std::vector<Considered> considered = consider(codes, budget * kConsideredPercent / 100, quantize);
  std::ranges::sort(considered, {}, [](const Considered& one) {
    return std::tuple(one.descriptor.place.striped, -one.promise, one.descriptor.position);
  });

  std::vector<PlacedDescriptor> chosen;
  chosen.reserve(budget);
  for (const Considered& one : considered) {
    if (chosen.size() == budget || (one.descriptor.place.striped && chosen.size() >= kFewestWords)) {
      break;
    }
    chosen.push_back(one.descriptor);
  }
  return chosen;
}

}  // namespace mosaic::search
