// One search, from its lookups to its answer.
//
// The first round sends the lookups and the read of the query's own record. Later rounds read the candidates' records,
// and ask for more hits where copies or removed images filled a lookup's answer. A candidate that is obvious early is
// read at once, so that a slow lookup and the read overlap. In a large network so are all that look worth reading when
// only a few lookups are left.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "dht/reads/reads.h"
#include "index/index.h"
#include "index/postings/lookups.h"
#include "search/outcome.h"
#include "search/query/preparation.h"
#include "search/query/query.h"
#include "search/query/shortlist.h"
#include "search/query/twins.h"
#include "search/query/verdicts.h"
#include "search/query/votes.h"

namespace mosaic::search {

// Postings of an image that has been cleaned up. Repairs and handovers can bring some back.
struct Leftovers {
  dht::Key image{};
  dht::Version cleaned_at{};
  std::vector<index::FoundPosting> postings;
};

class SearchRun {
 public:
  SearchRun(Runtime& runtime, dht::Reads& reads, index::Index& index, PreparedQuery query,
            const SearchOptions& options);

  // Call it once.
  Task<Outcome<SearchAnswer>> answer(Time deadline);
  // The query's own included.
  size_t records_read() const { return records_read_.size(); }
  // Those that the search met.
  std::vector<Leftovers> leftovers() const;

 private:
  // One for each element of `findings_`.
  struct Asked {
    PlacedDescriptor::Words words;
    uint8_t effort = 0;
    bool sent = false;
    bool failed = false;
    bool cut_short = false;
  };

  // The reads that a round begins with. `lookups` are positions in `findings_`. Those that were sent before ask for
  // more hits.
  struct Round {
    std::vector<size_t> lookups;
    std::vector<dht::Key> records;
    // The next page of `twins_`.
    bool twins = false;

    bool empty() const { return lookups.empty() && records.empty() && !twins; }
  };

  std::vector<Candidate> count_candidates() const;
  Round first_round() const;
  Round next_round(std::span<const Candidate> candidates);
  void note_distinct_votes(std::span<const Candidate> candidates);
  // Only a copy fills one of the places that were asked for. Returns whether some that seemed to do so do not.
  bool demote_similar(std::span<const Candidate> candidates);
  Round round_for_twins() const;

  Task<> run(Round round, Time deadline);
  void read_record(dht::ReadSession& session, dht::Key image);
  // Returns the new standing, which stays `reading` while a spare core compares the record with the query.
  Standing take_record(dht::Key image, std::optional<Record> record);
  Task<> compare(dht::Key image, Record record, Promise<> done);

  Outcome<SearchAnswer> conclude(std::span<const Candidate> candidates);

  Clock& clock_;
  SpareCores& spare_cores_;
  dht::Reads& reads_;
  index::Index& index_;
  // Shared with the comparisons that spare cores make.
  const std::shared_ptr<const QueryImage> shared_query_;
  const QueryImage& query_ = *shared_query_;
  const SearchOptions options_;
  // Of the whole search, and not of a round.
  Time deadline_;

  std::vector<Findings> findings_;
  std::vector<Asked> asked_;
  Shortlist shortlist_{options_.k, options_.exhaustive};
  // Only if the first round shows the need.
  std::optional<TwinSearch> twins_;
  std::map<dht::Key, dht::Version> cleaned_at_;
  // By the tag of their read.
  std::vector<dht::Key> records_read_;
  Verdicts verdicts_{query_};
  // Those of the current round.
  std::vector<Future<>> comparisons_;
  TaskScope comparing_;
};

}  // namespace mosaic::search
