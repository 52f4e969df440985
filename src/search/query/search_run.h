// One search, from its lookups to its answer.
//
// Most take two round trips. The first has the lookups and the read of the query's own record. The second begins with
// the last lookup's answer, and has all that the verdicts may well call for: the candidates' records, the probes, and
// more hits for lookups that those fill. Further rounds follow only what the verdicts reveal.
//
// A candidate that is obvious early is read at once, so that a slow lookup and the read overlap. In a large network so
// are the other candidates and the probes, when only a few lookups are left.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "dht/flow/admission.h"
#include "dht/reads/reads.h"
#include "index/index.h"
#include "index/postings/lookups.h"
#include "search/outcome.h"
#include "search/query/crowd.h"
#include "search/query/preparation.h"
#include "search/query/query.h"
#include "search/query/relatives.h"
#include "search/query/shortlist.h"
#include "search/query/twins.h"
#include "search/query/verdicts.h"
#include "search/query/votes.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

// Postings of an image that has been cleaned up. Repairs and handovers can bring some back.
struct Leftovers {
  dht::Key image{};
  dht::Version cleaned_at{};
  std::vector<index::FoundPosting> postings;
};

class SearchRun {
 public:
  SearchRun(Runtime& runtime, dht::Admission& admission, dht::Reads& reads, index::Index& index, PreparedQuery query,
            const SearchOptions& options, dht::ReadProof* proof);

  // Call it once.
  Task<Outcome<SearchAnswer>> answer(Time deadline);
  // The query's own included.
  size_t records_read() const { return records_read_.size(); }
  // The hits of the images that may yet be shown. REQUIRES: it has answered, and was asked for related ones.
  Neighbourhoods take_hits();
  const QueryImage& query() const { return query_; }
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
    std::vector<dht::Key> probes;
    std::vector<Crowd::Call> calls;
    // The next page of `twins_`.
    bool twins = false;

    bool empty() const { return lookups.empty() && records.empty() && probes.empty() && calls.empty() && !twins; }
  };

  // The reads under way. It ends when all are answered, with any that were added meanwhile.
  struct Flight {
    Flight(SearchRun& run, Time deadline);

    dht::ReadSession session;
    // A session awaits one reply from a holder before it asks for what did not fit, so the crowd's records take
    // several.
    std::list<dht::ReadSession> crowd_sessions;
    index::Lookups lookups;
    // For each of those its position in `findings_`, kOfCalls plus a call's number, or kOfTwins. A descriptor
    // may ask several words.
    std::vector<size_t> owners;
    size_t lookups_ended = 0;
    Time deadline;
    // Reads that are added later might not be answered by the deadline.
    Time takes_more_until;
  };
  static constexpr size_t kOfCalls = SIZE_MAX / 2;
  static constexpr size_t kOfTwins = SIZE_MAX;

  // Best first, by all that is known now.
  std::span<const Candidate> candidates();
  Round first_round() const;
  Round next_round();
  void note_distinct_votes();
  // Only a copy fills one of the places that were asked for. Returns whether some that seemed to do so do not.
  bool demote_similar();
  // By all that is known now.
  std::vector<dht::Key> copies();
  Round round_for_twins() const;
  // Empty if none of its images could become a result.
  Round round_for_crowd();
  // For a search that would end without a copy. See Kin.
  Round round_behind_edits();

  Task<> run(Round round, Time deadline);
  void send(const Round& round);
  // Sends what the verdicts on the hits so far may well call for.
  void send_ahead();
  void look_up(size_t position);
  void call_roll(const Crowd::Call& call);
  void read_record(dht::Key image, CodeSample sample = {});
  dht::ReadSession& session_for_record();
  void on_read(uint64_t tag, std::optional<std::string_view> answer);
  void on_lookup(size_t owner, const storage::Nearest* answer);
  // Returns the new standing, which stays `reading` while a spare core compares the record with the query.
  Standing take_record(dht::Key image, std::optional<Record> record);
  Task<> compare(dht::Key image, Record record, Promise<> done);
  Standing take_verdict(Verdicts::Compared compared);

  Outcome<SearchAnswer> conclude(bool has_calls_left);

  Clock& clock_;
  SpareCores& spare_cores_;
  dht::Admission& admission_;
  dht::Reads& reads_;
  // Null if the reads are to be confirmed.
  dht::ReadProof* const proof_;
  index::Index& index_;
  // Shared with the comparisons that spare cores make.
  const std::shared_ptr<const QueryImage> shared_query_;
  const QueryImage& query_ = *shared_query_;
  const SearchOptions options_;
  // Of the whole search, and not of a round.
  Time deadline_;

  std::vector<Findings> findings_;
  std::vector<Asked> asked_;
  // Only for related pictures. They take more hits than `findings_` keeps.
  std::optional<Neighbourhoods> neighbourhoods_;
  // Nothing if hits have come since they were counted.
  std::optional<std::vector<Candidate>> candidates_;
  Shortlist shortlist_;
  // Only if the first round shows the need.
  std::optional<TwinSearch> twins_;
  std::map<dht::Key, dht::Version> cleaned_at_;
  // Those that were compared with the query, and would have been results but for their listings.
  size_t excluded_matches_ = 0;
  size_t bytes_read_ = 0;
  // At the door it counts as several searches once it has read as much.
  std::vector<dht::Ticket> further_tickets_;
  // By the tag of their read.
  std::vector<dht::Key> records_read_;
  // Their flight ended before the search's time did.
  std::vector<dht::Key> overdue_;
  // The latest round does.
  bool reads_many_bodies_ = false;
  Verdicts verdicts_{query_};
  Crowd crowd_{findings_, shortlist_, verdicts_};
  Kin kin_;
  // Those of the current round.
  std::vector<Future<>> comparisons_;
  TaskScope comparing_;
  std::unique_ptr<Flight> flight_;
};

}  // namespace mosaic::search
