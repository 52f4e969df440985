// What a search for a copy asks, and where its original's postings lie.
#pragma once

#include <optional>

#include "bench/density/collection.h"
#include "index/vocabulary/vocabulary.h"
#include "search/query/pruning.h"

namespace mosaic::bench {

// All that a search uses.
inline constexpr std::array<uint8_t, 4> kEfforts{12, 8, 6, 16};
inline constexpr uint8_t kHits = 4;

// What all stages work on.
struct Setting {
  const Collection& collection;
  const index::Vocabulary& vocabulary;
  size_t threads = 1;
};

struct Question {
  // The original's nearest posting in the word.
  struct Truth {
    uint16_t ordinal = 0;
    uint16_t distance = 0;
  };
  struct Lookup {
    index::Word word{};
    std::optional<Truth> truth;
  };

  // In the query.
  uint16_t position = 0;
  // In kEfforts.
  size_t effort_place = 0;
  std::vector<Lookup> lookups;
};

// The word of each code, as a publisher files them.
std::vector<index::Word> filed_words(const Codes& codes, const index::Vocabulary& vocabulary);
// A query with keypoints asks more than one without.
search::LookupBudget budget_of(const Copy& copy, const search::SearchOptions& options,
                               const index::Vocabulary& vocabulary);
std::vector<Question> questions_of(const Copy& copy, const search::SearchOptions& options,
                                   const index::Vocabulary& vocabulary);

}  // namespace mosaic::bench
