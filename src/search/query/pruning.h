// Chooses which of a query's descriptors to look up, and in which words. It looks only at the query and the
// vocabulary, never at load.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/vocabulary/vocabulary.h"
#include "search/query/query.h"

namespace mosaic::search {

// So many of the likeliest descriptors are always looked up in the word that holds their very code. Stop words
// are asked only to make up this many.
inline constexpr size_t kCertainDescriptors = 16;

// For each code, the logarithm of its chance to find an original, give or take a constant. It compares every pair.
std::vector<float> promises_of(std::span<const vision::Code> codes);

struct LookupBudget {
  size_t descriptors = 0;
  // Lookups besides the one that each descriptor gets. What a small query leaves of `descriptors` adds to them.
  size_t further_words = 0;
  // Repeats and stop words are asked too.
  bool exhaustive = false;

  size_t lookups() const { return descriptors + further_words; }
};

// For the first look, which every search takes.
LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words);
// The lookups of a second look, which a search takes if the first finds no copy. Zero if the vocabulary is small, or if
// the options set the budget.
size_t second_look_budget(const Body& query, const SearchOptions& options, size_t vocabulary_words);

struct PlacedDescriptor {
  using Words = boost::container::static_vector<index::Word, 4>;

  // In the query.
  uint16_t position = 0;
  // At least one.
  Words words;
};

// The descriptors and words likeliest to find an original from its edited copy, likeliest first. Repeats are left out,
// and so are stop words if the query has enough others. An unedited descriptor is certain to be found if it is among
// the first kCertainDescriptors, or if the budget is exhaustive.
std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, std::span<const float> promises,
                                                 LookupBudget budget, const index::Vocabulary& vocabulary);
// Extends a choice by the next likeliest lookups, up to `lookups` of them. Descriptors and their words keep their
// places, and new ones follow.
std::vector<PlacedDescriptor> choose_more(std::span<const vision::Code> codes, std::span<const float> promises,
                                          std::vector<PlacedDescriptor> chosen, size_t lookups,
                                          const index::Vocabulary& vocabulary);

}  // namespace mosaic::search
