// Coordinates searches: prunes, looks up, counts votes and checks the best candidates against their records.
#pragma once

#include "dht/flow/admission.h"
#include "runtime/runtime.h"
#include "search/outcome.h"
#include "search/query/query.h"

namespace mosaic::dht {
class Directory;
class Reads;
}  // namespace mosaic::dht

namespace mosaic::index {
class Index;
}  // namespace mosaic::index

namespace mosaic::search {

class RecordReader;
struct Leftovers;
struct QueryImage;

class Searcher {
 public:
  Searcher(Runtime& runtime, dht::Admission& admission, const dht::Directory& directory, dht::Reads& reads,
           index::Index& index, RecordReader& records, const Blocks* blocks = nullptr);

  // Searches by a picture and by all its views at once. Each passes the door, and a view that fails makes the answer
  // partial. Fails with `busy` if it is refused there or if every lookup fails, `not_found` for an id that is not
  // published, `no_features` for a region without descriptors, and `bad_request` for bad options.
  Task<Outcome<SearchAnswer>> search(Query query);

  // By all searches so far, besides each one's own record.
  uint64_t candidates_read() const { return candidates_read_; }
  const PhaseTimes& phase_times() const { return phase_times_; }

 private:
  // What the searches by a picture and by its views share.
  struct Attempt;

  Task<Outcome<SearchAnswer>> search_all(const Query* query, Attempt* attempt, dht::Ticket ticket);
  Task<Outcome<SearchAnswer>> search_view(const vision::View* view, Attempt* attempt);
  Task<Outcome<SearchAnswer>> search_one(std::variant<vision::Features, QueryImage> source, SearchOptions options,
                                         Attempt* attempt, dht::Ticket ticket);
  Task<Outcome<QueryImage>> read_stored(ImageId id, const Attempt* attempt);
  // Or else makes the answer partial.
  Task<> show_all_publishers(SearchAnswer* answer, const SearchOptions* options, Time deadline);
  Task<> erase(Leftovers leftovers);

  Runtime& runtime_;
  dht::Admission& admission_;
  const dht::Directory& directory_;
  dht::Reads& reads_;
  index::Index& index_;
  RecordReader& records_;
  const Blocks* blocks_;
  uint64_t candidates_read_ = 0;
  PhaseTimes phase_times_;
  TaskScope erasures_;
};

}  // namespace mosaic::search
