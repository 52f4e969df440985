// Finds the images that differ from the query in one descriptor, however many others have those descriptors too.
//
// An ordinary lookup returns a few of the images that have its very code, by lot. But a posting's ordinal is its
// descriptor's place among its image's sorted descriptors, so a twin has each code within one place of where the query
// has it. A few lookups ask for only such postings, page by page, and a twin is in all of them but one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "index/vocabulary/vocabulary.h"
#include "search/query/verdicts.h"
#include "search/query/votes.h"

namespace mosaic::search {

class TwinSearch {
 public:
  // Whether ties may have kept a twin out of the answers to a search's first lookups, which come likeliest first.
  static bool is_needed(const QueryImage& query, std::span<const Findings> findings);

  TwinSearch(const QueryImage& query, const index::Vocabulary& vocabulary);

  // The lookups for the next page. None once the search has ended.
  std::span<const storage::Lookup> page() const { return page_; }
  // Takes the answer to the one at this position, or null if it failed.
  void add(size_t position, const storage::Nearest* answer);
  // Call it when each of them has ended.
  void turn_page();

  bool complete() const { return page_.empty() && !failed_; }
  // How many of them only their records can tell apart from the likeliest.
  size_t equally_likely() const;
  // Those with the fewest descriptors besides the query's come first.
  std::vector<dht::Key> likeliest_first() const;

 private:
  struct Tally {
    size_t lookups = 0;
    // Higher for lower ordinals. No image that has all of a twin's descriptors has more than the twin.
    int merit = 0;
  };

  std::vector<storage::Lookup> page_;
  bool failed_ = false;
  std::map<dht::Key, Tally> on_page_;
  // Where the first of this page's answers was cut off.
  std::optional<dht::Key> page_end_;
  // The negated merit of each, and its key.
  std::set<std::pair<int, dht::Key>> twins_;
};

}  // namespace mosaic::search
