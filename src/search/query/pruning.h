// Chooses which of a query's descriptors to look up, and in which words. It looks only at the query and the
// vocabulary, never at load, routes or failures.
//
// In a large network most words that a search asks cost a datagram each way. A further lookup in such a word costs only
// a scan. So words are ranked by all that their lookups promise. See journal/one-look.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/vocabulary/vocabulary.h"
#include "search/anchors.h"
#include "search/query/packing.h"
#include "search/query/query.h"

namespace mosaic::search {

// The lookups of certain descriptors and of `least_descriptors` are made even beyond its limits.
struct LookupBudget {
  // Of the descriptor at this place among so many chosen ones.
  uint8_t effort_at(size_t place, size_t chosen) const;

  // About how many descriptors a search of a small vocabulary looks up. All else grows with it.
  size_t breadth = 1;
  size_t lookups = 0;
  // So many descriptors get a lookup, however little they promise.
  size_t least_descriptors = 0;
  // If given, a lookup is kept for each of them.
  std::optional<size_t> descriptors;
  // A word counts as one for every kLookupsInDatagram of its lookups, or part of that.
  std::optional<size_t> datagrams;
  // Further lookups of the chosen descriptors, which may go where datagrams have room.
  size_t spares = 0;
  // With these a search makes up for asking few of very many words. Holders scan more cells for each lookup,
  // descriptors from dense places count for less, and more weak candidates are read.
  bool is_deep = false;
  bool prefers_room = false;
  bool reads_widely = false;
  // Every descriptor is certain, repeats and stop words too.
  bool exhaustive = false;
};

LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words);

// The descriptors and words likeliest to find an original from its edited copy. Only certain lookups are of repeats,
// and stop words only make up the least number of descriptors. REQUIRES: at least one code.
LookupPlan plan_lookups(std::span<const vision::Code> codes, LookupBudget budget, const index::Vocabulary& vocabulary);

struct PlacedDescriptor {
  using Words = boost::container::small_vector<index::Word, 4>;

  // In the query.
  uint16_t position = 0;
  // At least one.
  Words words;
};

// In the order of their first lookups.
std::vector<PlacedDescriptor> descriptors_of(const LookupPlan& plan);

}  // namespace mosaic::search
