// One search, from its lookups to its answer.
//
// The first round sends the lookups and the read of the query's own record. Later rounds read the candidates' records,
// and ask for more hits where copies or removed images filled a lookup's answer. A candidate that is obvious early is
// read at once, so that a slow lookup and the read overlap.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "dht/routing/reads.h"
#include "index/index.h"
#include "index/lookups.h"
#include "search/outcome.h"
#include "search/query/query.h"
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
  SearchRun(Clock& clock, dht::Reads& reads, index::Index& index, QueryImage query, const SearchOptions& options);

  // Call it once.
  Task<Outcome<SearchAnswer>> answer(Time deadline);
  // Those that the search met.
  std::vector<Leftovers> leftovers() const;

 private:
  // What is known of an image that a search has met.
  enum class Standing : uint8_t { unread, reading, unreadable, unlike, convincing, excluded, removed };

  struct Image {
    Standing standing = Standing::unread;
    uint8_t clear_hits = 0;
    dht::Version cleaned_at = dht::Version::none;
  };

  // One for each element of `findings_`.
  struct Asked {
    index::Quantized place;
    bool failed = false;
  };

  // The reads that a round begins with. `lookups` are positions in `findings_`.
  struct Round {
    std::vector<size_t> lookups;
    std::vector<dht::Key> records;

    bool empty() const { return lookups.empty() && records.empty(); }
  };

  Round first_round();
  Round next_round(std::span<const Candidate> candidates);
  std::vector<dht::Key> shortlist(std::span<const Candidate> candidates) const;
  std::vector<size_t> crowded_lookups() const;

  Task<> run(Round round, Time deadline);
  void read_record(dht::ReadSession& session, dht::Key image);
  void on_hits(dht::ReadSession& session, Findings& findings, const index::Nearest& answer);
  void on_record(dht::Key image, std::optional<Record> record);

  Standing standing_of(dht::Key image) const;
  Outcome<SearchAnswer> conclude(std::span<const Candidate> candidates);

  Clock& clock_;
  dht::Reads& reads_;
  index::Index& index_;
  const QueryImage query_;
  const SearchOptions options_;

  std::vector<Findings> findings_;
  std::vector<Asked> asked_;
  boost::unordered_flat_map<dht::Key, Image, std::hash<dht::Key>> images_;
  // By the tag of their read.
  std::vector<dht::Key> records_read_;
  size_t early_reads_ = 0;
  Verdicts verdicts_{query_};
};

}  // namespace mosaic::search
