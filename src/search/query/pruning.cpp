#include "search/query/pruning.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "search/query/word_guesses.h"
#include "vision/centres.h"
#include "vision/near_pairs.h"

namespace mosaic::search {
namespace {

constexpr size_t kWordBudget = 80;
// A picture may show the original in a small part, beside a wall, a frame or a caption.
constexpr size_t kWordBudgetWithKeypoints = 192;
// Large queries look up at least this share, so that a small image inside them is still met.
constexpr size_t kLeastShareAsked = 4;
// Further words for every hundred descriptors, and for each doubling of the vocabulary.
constexpr size_t kFurtherWordsPercent = 2;
constexpr size_t kExhaustiveFurtherWordsPercent = 6;
// Borders and near strangers both hide originals, and the vocabulary grows with both: with the network, and with a
// collection whose lists have reached their limit. See journal/second-look.md.
constexpr size_t kSmallVocabulary = 256;
constexpr size_t kSecondLookForEachDoubling = 60;
constexpr size_t kLargestSecondLook = 250;
// A code this near to one already chosen would bring back the same hits.
constexpr uint32_t kRepeatDistance = 40;

// The weights of a descriptor's promise are a logistic fit to whether descriptors of heavy edits voted for their
// originals. See journal/pruning.md.
constexpr float kInnerLevelWeight = 0.028F;
constexpr float kOuterLevelWeight = -0.0075F;
constexpr float kBlankPatchWeight = -0.75F;
// A patch whose levels add up to less is blank.
constexpr int kLeastDetail = 6;
// Codes this near show the same kind of detail, and tend to share their fate. So that no texture takes the whole
// budget, a code loses promise for each such one that has more.
constexpr uint16_t kKindredDistance = 700;
constexpr float kKindredWeight = -0.3F;
constexpr uint16_t kMostKindred = 12;

// SIFT describes 4 x 4 patches around a keypoint, with 8 directions each. A descriptor whose gradients lie in the inner
// patches survives cropping, tilting and a misplaced keypoint. One with blank patches describes a border or a
// backdrop, which many pictures share and edits add.
float promise_of(const vision::Code& code) {
  constexpr uint16_t kInnerPatches = 0b0000'0110'0110'0000;
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  // Eight bytes hold one patch in their low halves, and another in their high halves.
  const auto patch_pairs = std::bit_cast<std::array<uint64_t, 8>>(code);
  int inner = 0;
  int outer = 0;
  int blank = 0;
#pragma unroll
  for (size_t patch = 0; patch < 2 * patch_pairs.size(); ++patch) {
    const uint64_t levels = (patch_pairs[patch % 8] >> (patch / 8 * 4)) & (0x0f * kEachByte);
    const auto sum = static_cast<int>((levels * kEachByte) >> 56);
    (((kInnerPatches >> patch) & 1U) != 0 ? inner : outer) += sum;
    blank += sum < kLeastDetail ? 1 : 0;
  }
  return (kInnerLevelWeight * static_cast<float>(inner)) + (kOuterLevelWeight * static_cast<float>(outer)) +
         (kBlankPatchWeight * static_cast<float>(blank));
}

// Spends a budget on guesses, which come likeliest first.
class Choice {
 public:
  Choice(std::span<const vision::Code> codes, LookupBudget budget, const index::Vocabulary& vocabulary)
      : codes_(codes), budget_(budget), vocabulary_(vocabulary), places_(codes.size(), kOpen) {
    budget_.descriptors = std::min(budget.descriptors, codes.size());
    budget_.further_words += budget.descriptors - budget_.descriptors;
    chosen_.reserve(budget_.descriptors);
    chosen_codes_.reserve(budget_.descriptors);
  }

  // Goes on from `earlier`, and lets new descriptors and further words compete for `lookups`.
  Choice(std::span<const vision::Code> codes, std::vector<PlacedDescriptor> earlier, size_t lookups,
         const index::Vocabulary& vocabulary)
      : Choice(codes, {.descriptors = codes.size(), .further_words = lookups}, vocabulary) {
    lookups_left_ = lookups;
    for (PlacedDescriptor& descriptor : earlier) {
      add(std::move(descriptor));
    }
  }

  std::vector<PlacedDescriptor> make(std::span<const float> promises) && {
    WordGuesses guesses(vocabulary_, codes_, promises);
    while (!is_complete()) {
      const auto guess = guesses.next([this](uint16_t position) { return wants(position); });
      if (!guess) {
        break;
      }
      take(*guess);
    }
    for (const uint16_t position : stop_words_) {
      if (chosen_.size() < std::min(budget_.descriptors, kCertainDescriptors)) {
        chosen_.push_back({position, {own_word(position)}});
      }
    }
    return std::move(chosen_);
  }

 private:
  static constexpr uint16_t kOpen = UINT16_MAX;
  static constexpr uint16_t kRejected = kOpen - 1;

  bool is_complete() const {
    return lookups_left_ == 0 || (chosen_.size() == budget_.descriptors && budget_.further_words == 0);
  }

  bool wants(uint16_t position) const {
    const uint16_t place = places_[position];
    if (place == kOpen) {
      return chosen_.size() < budget_.descriptors;
    }
    return place != kRejected && budget_.further_words > 0 &&
           chosen_[place].words.size() < PlacedDescriptor::Words::capacity();
  }

  // REQUIRES: it `wants` the guess.
  void take(const WordGuesses::Guess& guess) {
    uint16_t& place = places_[guess.position];
    const vision::Code& code = codes_[guess.position];
    if (place != kOpen) {
      if (!guess.striped) {
        add_further(chosen_[place], guess.word);
      }
    } else if (!budget_.exhaustive && guess.striped) {
      place = kRejected;
      stop_words_.push_back(guess.position);
    } else if (!budget_.exhaustive && chosen_.size() >= kCertainDescriptors &&
               vision::nearest(code, chosen_codes_).distance < kRepeatDistance) {
      place = kRejected;
    } else {
      // The likeliest word is not always the code's own.
      const bool asks_own = budget_.exhaustive || chosen_.size() < kCertainDescriptors;
      add({guess.position, {asks_own ? own_word(guess.position) : guess.word}});
      if (--lookups_left_ > 0 && budget_.further_words > 0) {
        add_further(chosen_.back(), guess.word);
      }
    }
  }

  void add(PlacedDescriptor descriptor) {
    places_[descriptor.position] = static_cast<uint16_t>(chosen_.size());
    chosen_codes_.push_back(codes_[descriptor.position]);
    chosen_.push_back(std::move(descriptor));
  }

  index::Word own_word(uint16_t position) const { return vocabulary_.quantize(codes_[position]).word; }

  void add_further(PlacedDescriptor& descriptor, index::Word word) {
    if (std::ranges::find(descriptor.words, word) == descriptor.words.end()) {
      descriptor.words.push_back(word);
      --budget_.further_words;
      --lookups_left_;
    }
  }

  std::span<const vision::Code> codes_;
  LookupBudget budget_;
  size_t lookups_left_ = SIZE_MAX;
  const index::Vocabulary& vocabulary_;
  // For each code: its place in `chosen_`, kOpen or kRejected.
  std::vector<uint16_t> places_;
  std::vector<PlacedDescriptor> chosen_;
  std::vector<vision::Code> chosen_codes_;
  std::vector<uint16_t> stop_words_;
};

size_t default_word_budget(const Body& query) {
  return std::max(query.keypoints.empty() ? kWordBudget : kWordBudgetWithKeypoints,
                  query.codes.size() / kLeastShareAsked);
}

}  // namespace

std::vector<float> promises_of(std::span<const vision::Code> codes) {
  std::vector<float> promises(codes.size());
  std::ranges::transform(codes, promises.begin(), promise_of);
  std::vector<uint16_t> better_kindred(codes.size());
  vision::for_each_near_pair<vision::Pairs::later_with_earlier>(
      codes, codes, kKindredDistance, [&](size_t later, size_t earlier, uint16_t /*distance*/) {
        ++better_kindred[promises[later] > promises[earlier] ? earlier : later];
      });
  for (size_t i = 0; i < codes.size(); ++i) {
    promises[i] += kKindredWeight * static_cast<float>(std::min(better_kindred[i], kMostKindred));
  }
  return promises;
}

LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words) {
  const size_t descriptors =
      options.exhaustive ? query.codes.size() : options.max_words.value_or(default_word_budget(query));
  const size_t percent =
      (options.exhaustive ? kExhaustiveFurtherWordsPercent : kFurtherWordsPercent) * std::bit_width(vocabulary_words);
  return {.descriptors = descriptors, .further_words = descriptors * percent / 100, .exhaustive = options.exhaustive};
}

size_t second_look_budget(const Body& query, const SearchOptions& options, size_t vocabulary_words) {
  if (options.exhaustive || options.max_words) {
    return 0;
  }
  // A small query runs out of useful words, and must not ask more than an exhaustive search would.
  const size_t first = budget_for(query, options, vocabulary_words).lookups();
  const size_t most = budget_for(query, {.exhaustive = true}, vocabulary_words).lookups();
  return std::min({kSecondLookForEachDoubling * std::bit_width(vocabulary_words / kSmallVocabulary), kLargestSecondLook,
                   most - std::min(first, most)});
}

std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, std::span<const float> promises,
                                                 LookupBudget budget, const index::Vocabulary& vocabulary) {
  return Choice(codes, budget, vocabulary).make(promises);
}

std::vector<PlacedDescriptor> choose_more(std::span<const vision::Code> codes, std::span<const float> promises,
                                          std::vector<PlacedDescriptor> chosen, size_t lookups,
                                          const index::Vocabulary& vocabulary) {
  return Choice(codes, std::move(chosen), lookups, vocabulary).make(promises);
}

}  // namespace mosaic::search
