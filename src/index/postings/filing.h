#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "index/vocabulary/word.h"

namespace mosaic::index {

// The word under which each of an image's postings is filed. From there a posting follows its code through every
// retirement, so a filing finds it for good, with any part of the vocabulary. A posting that is filed under the first
// word lies in its code's own word, and all do until they are moved.
class Filing {
 public:
  // Nothing unless `bytes()` wrote them.
  static std::optional<Filing> parse(std::string_view bytes);
  // Never empty.
  std::string bytes() const;

  void move(uint16_t ordinal, Word word) { moved_[ordinal] = word; }
  Word word_of(uint16_t ordinal) const;
  size_t moved() const { return moved_.size(); }

  bool operator==(const Filing&) const = default;

 private:
  boost::container::flat_map<uint16_t, Word> moved_;
};

}  // namespace mosaic::index
