// Fills the places that a search's verdicts have left free with related images.
#pragma once

#include "dht/reads/reads.h"
#include "runtime/runtime.h"
#include "search/query/relatives.h"
#include "search/query/verdicts.h"

namespace mosaic::search {

class RelatedResults {
 public:
  // All must outlive this. `proof` is null if the reads are to be confirmed.
  RelatedResults(Runtime& runtime, dht::Reads& reads, dht::ReadProof* proof, const QueryImage& query,
                 const SearchOptions& options)
      : runtime_(runtime), reads_(reads), proof_(proof), query_(query), options_(options) {}

  // Replaces the answer's faint results with the best of `hits` that have a listing to show. That takes one round of
  // reads, or a few if some are removed or excluded. Each that could not be read makes the answer partial.
  Task<> add_to(SearchAnswer* answer, Neighbourhoods hits, Time deadline);

 private:
  // Returns how many of them are withheld.
  Task<size_t> add_listed(SearchAnswer* answer, std::span<const Relative> relatives, Time deadline);
  SearchResult result_of(const Relative& relative, Record record) const;

  Runtime& runtime_;
  dht::Reads& reads_;
  dht::ReadProof* const proof_;
  const QueryImage& query_;
  const SearchOptions& options_;
};

}  // namespace mosaic::search
