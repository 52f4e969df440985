// An edit moves a code a little, often across a border between words. This weighs the words in which a code's edited
// copies, or its original, are likely to lie. See journal/one-look.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/vocabulary/vocabulary.h"

namespace mosaic::index {

struct WordGuess {
  // If `striped`, the word that was striped.
  Word word{};
  // One code's weights add up to 1, or less where paths were left out.
  float weight = 0;
  // From the code to the last centre on its path.
  uint16_t distance = 0;
  bool striped = false;
  // It is the word of `Vocabulary::quantize`, which need not be the heaviest.
  bool own = false;
};

// Takes all of an image's codes at once, so that their reads of memory overlap.
class WordGuesses {
 public:
  static constexpr float kLeastShare = 0.04F;

  // A code's path is followed across a border only while its chance is at least the code's `least_chances`. The work
  // for each level of the vocabulary is therefore at most one split for each code, plus the inverse of that chance.
  // Words that weigh less than `least_share` of their code's heaviest are left out.
  WordGuesses(const Vocabulary& vocabulary, std::span<const vision::Code> codes, std::span<const float> least_chances,
              float least_share = kLeastShare);

  // Of the code at this position: distinct words, of which one is its own. The heaviest comes first.
  std::span<const WordGuess> of(size_t position) const {
    return std::span(guesses_).subspan(starts_[position], starts_[position + 1] - starts_[position]);
  }

 private:
  std::vector<WordGuess> guesses_;
  std::vector<uint32_t> starts_;
};

}  // namespace mosaic::index
