#include "search/records/filing_choice.h"

#include <algorithm>
#include <vector>

#include "index/vocabulary/word_guesses.h"
#include "search/anchors.h"
#include "search/prospects.h"

namespace mosaic::search {
namespace {

// It leaves about eight of a code's paths to follow.
constexpr float kLeastChance = 0.04F;
// A changed descriptor shifts the prospects of its kindred, so a copy's likeliest are not quite the original's.
constexpr size_t kLikeliestAnchored = 2 * kCertainDescriptors;

// A changed descriptor moves each of the others by at most one place.
std::vector<bool> asked_by_twins(size_t descriptors) {
  std::vector<bool> asked(descriptors);
  for (const size_t ordinal : twin_ordinals(descriptors)) {
    for (size_t near = std::max<size_t>(ordinal, 1) - 1; near <= ordinal + 1 && near < descriptors; ++near) {
      asked[near] = true;
    }
  }
  return asked;
}

}  // namespace

index::Filing choose_filing(std::span<const vision::Code> codes, const index::Vocabulary& vocabulary) {
  const index::WordGuesses guesses(vocabulary, codes, std::vector(codes.size(), kLeastChance));
  const std::vector<bool> for_twins = asked_by_twins(codes.size());
  index::Filing filing;
  size_t anchored = 0;
  for (const Prospect& prospect : prospects_of(codes)) {
    const std::span<const index::WordGuess> words = guesses.of(prospect.position);
    // Searches pass over stop words, and a common code would make one of each word that it moved to.
    if (std::ranges::find(words, true, &index::WordGuess::own)->striped) {
      continue;
    }
    const index::WordGuess& heaviest = words.front();
    if (anchored < kLikeliestAnchored) {
      // Repeats tend to become stop words together, and a search then goes further down.
      anchored += prospect.repeat ? 0 : 1;
    } else if (!for_twins[prospect.position] && !heaviest.own && !heaviest.striped) {
      filing.move(prospect.position, heaviest.word);
    }
  }
  return filing;
}

}  // namespace mosaic::search
