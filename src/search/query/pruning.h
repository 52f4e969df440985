// Chooses which of a query's descriptors to look up, and in which words. It looks only at the query and the
// vocabulary, never at load, routes or failures.
//
// In a large network nearly every word that a search asks has a team of its own, and costs a datagram each way. A
// further lookup in that word costs only a scan. So words are ranked by all that their lookups promise. See
// journal/one-look.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/vocabulary/vocabulary.h"
#include "search/anchors.h"
#include "search/query/query.h"

namespace mosaic::search {

// So many questions fit one datagram on any path, and so do their first answers.
inline constexpr size_t kLookupsInDatagram = 8;

// The lookups of certain descriptors and of `least_descriptors` are made even beyond its limits.
struct LookupBudget {
  size_t lookups = 0;
  // So many of the likeliest get a lookup, however little they promise.
  size_t least_descriptors = 0;
  // If given, a lookup is kept for each of them.
  std::optional<size_t> descriptors;
  // A word counts as one for every kLookupsInDatagram of its lookups, or part of that.
  std::optional<size_t> datagrams;
  // Every descriptor is certain, repeats and stop words too.
  bool exhaustive = false;
};

// About how many descriptors a search of a small vocabulary looks up. Every budget grows with it.
size_t breadth_of(const Body& query, const SearchOptions& options);
LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words);

struct PlacedDescriptor {
  using Words = boost::container::small_vector<index::Word, 4>;

  // In the query.
  uint16_t position = 0;
  // At least one.
  Words words;
};

// The descriptors and words likeliest to find an original from its edited copy. The certain descriptors come first, and
// then the others, likeliest first and without repeats or stop words. REQUIRES: at least one code.
std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, LookupBudget budget,
                                                 const index::Vocabulary& vocabulary);

}  // namespace mosaic::search
