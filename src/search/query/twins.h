// Finds the images that differ from the query in one descriptor, however many others have those descriptors too.
//
// An ordinary lookup returns a few of the images that have its very code, by lot. But a posting's ordinal is its
// descriptor's place among its image's sorted descriptors, so a twin has each code within one place of where the query
// has it. A few lookups ask for only such postings, page by page, and a twin is in all of them but one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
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
  // Takes the answer to one of them, or null if it failed.
  void add(const storage::Nearest* answer);
  // Call it when each of them has ended.
  void turn_page();

  bool complete() const { return page_.empty() && !failed_; }
  // Only their records can tell which are twins: a rival may have further descriptors, or lack some.
  std::span<const dht::Key> candidates() const { return candidates_; }

 private:
  std::vector<storage::Lookup> page_;
  bool failed_ = false;
  // How many of the page's lookups have returned each image.
  std::map<dht::Key, size_t> on_page_;
  // Where the first of this page's answers was cut off.
  std::optional<dht::Key> page_end_;
  std::vector<dht::Key> candidates_;
};

}  // namespace mosaic::search
