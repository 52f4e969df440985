// An edit moves a code a little, often across a border between words. This guesses in which words the originals of a
// query's codes lie, likeliest first over all the codes, and walks no more of the vocabulary than those guesses need.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/vocabulary/vocabulary.h"

namespace mosaic::search {

class WordGuesses {
 public:
  struct Guess {
    // Of the code.
    uint16_t position = 0;
    index::Word word{};
    bool striped = false;
  };

  // `promises` has the logarithm of each code's chance to have an original at all, give or take a constant. The codes
  // and the vocabulary must outlive this.
  WordGuesses(const index::Vocabulary& vocabulary, std::span<const vision::Code> codes,
              std::span<const float> promises);

  // Drops for good the guesses that it passes over because `is_wanted(position)` is false. A word that several others
  // have merged into may be guessed again.
  template <typename IsWanted>
  std::optional<Guess> next(IsWanted is_wanted) {
    while (!paths_.empty()) {
      const Path path = take_likeliest();
      if (is_wanted(path.position)) {
        if (const std::optional<Guess> guess = follow(path)) {
          return guess;
        }
      }
    }
    return std::nullopt;
  }

 private:
  // How far one code has come from the first word.
  struct Path {
    float log_chance = 0;
    // What has been taken off `log_chance` for the splits still to come.
    float doubt = 0;
    uint16_t position = 0;
    index::Word word{};
  };

  Path take_likeliest();
  // Ends the path at a word, or else queues its branches at the next split.
  std::optional<Guess> follow(const Path& path);

  const index::Vocabulary& vocabulary_;
  std::span<const vision::Code> codes_;
  // A heap.
  std::vector<Path> paths_;
};

}  // namespace mosaic::search
