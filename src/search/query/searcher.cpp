#include "search/query/searcher.h"

#include <fmt/format.h>

#include <utility>

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"
#include "search/query/search_run.h"
#include "search/records/record_reader.h"

namespace mosaic::search {
namespace {

// Leftovers beyond these wait for the next search that meets them.
constexpr size_t kMaxErasures = 32;
constexpr Duration kErasureTime = 10s;
// For the crowded images among a search's results: some 240 publishers with the longest texts, or 10,000 with usual
// ones.
constexpr size_t kMaxPagesOfPublishers = 16;

std::optional<Failure> check_options(const SearchOptions& options) {
  if (options.k < 1 || options.k > kMaxResults) {
    return bad_request(fmt::format("k must be from 1 to {}", kMaxResults));
  }
  if (options.time_limit <= Duration::zero() || options.time_limit > kMaxSearchTime) {
    return bad_request(fmt::format("deadline_ms must be above 0 and at most {}", kMaxSearchTime / 1ms));
  }
  if (const bool is_score = options.min_score >= 0 && options.min_score <= 1; !is_score) {
    return bad_request("min_score must be from 0 to 1");
  }
  if (options.max_words == 0 || (options.max_words && options.exhaustive)) {
    return bad_request("max_words must be at least 1, and cannot be combined with exhaustive");
  }
  if (options.region && !options.region->lies_within_picture()) {
    return bad_request("region must be x,y,width,height in fractions of the picture, such as 0.25,0,0.5,1");
  }
  return std::nullopt;
}

// Whatever the order of the holders. A word without a route is a team of its own.
uint64_t team_of(index::Word word, const dht::RouteTable& routes) {
  const dht::RouteRow* route = routes.find(word);
  if (route == nullptr) {
    return static_cast<uint64_t>(word);
  }
  uint64_t team = 0;
  for (const dht::PeerId holder : routes.holders(*route)) {
    team += static_cast<uint64_t>(holder);
  }
  return team;
}

}  // namespace

Searcher::Searcher(Runtime& runtime, dht::Admission& admission, const dht::Directory& directory, dht::Reads& reads,
                   index::Index& index, RecordReader& records)
    : runtime_(runtime),
      admission_(admission),
      directory_(directory),
      reads_(reads),
      index_(index),
      records_(records) {}

Task<Outcome<SearchAnswer>> Searcher::search(Query query) {
  if (std::optional<Failure> failure = check_options(query.options)) {
    co_return std::move(*failure);
  }
  const Time deadline = runtime_.clock.now() + query.options.time_limit;
  const dht::Ticket ticket = co_await admission_.admit_search(deadline);
  if (!ticket) {
    co_return Failure{.kind = Failure::Kind::busy, .message = std::string(ticket.reason())};
  }

  std::variant<vision::Features, QueryImage> source;
  if (const ImageId* id = std::get_if<ImageId>(&query.image)) {
    Outcome<QueryImage> stored = co_await read_stored(*id, deadline);
    if (!stored) {
      co_return stored.failure();
    }
    source = std::move(*stored);
  } else {
    source = std::get<vision::Features>(std::move(query.image));
  }
  std::optional<Outcome<PreparedQuery>> in_time =
      co_await prepare_query(runtime_, index_, std::move(source), query.options, deadline);
  if (!in_time) {
    co_return Failure{.kind = Failure::Kind::busy,
                      .message = "this peer could not begin the search in time; try again"};
  }
  Outcome<PreparedQuery>& prepared = *in_time;
  if (!prepared) {
    co_return prepared.failure();
  }
  pack_by_team(prepared->plan, [&routes = directory_.routes()](index::Word word) { return team_of(word, routes); });

  SearchRun run(runtime_, reads_, index_, std::move(*prepared), query.options);
  // Records that have yet to be handed in stand for one candidate that was never seen.
  const bool may_lack_records = !directory_.peers().owing_records().empty();
  Outcome<SearchAnswer> answer = co_await run.answer(deadline);
  if (answer && (may_lack_records || !directory_.peers().owing_records().empty())) {
    ++answer->unverified;
  }
  candidates_read_ += run.records_read() - 1;
  for (Leftovers& leftovers : run.leftovers()) {
    if (erasures_.size() < kMaxErasures) {
      erasures_.spawn(erase(std::move(leftovers)));
    }
  }
  if (answer) {
    co_await show_all_publishers(&*answer, query.options.exclude_publisher, deadline);
  }
  co_return answer;
}

Task<> Searcher::show_all_publishers(SearchAnswer* answer, std::optional<PublisherId> excluded, Time deadline) {
  size_t pages_left = kMaxPagesOfPublishers;
  for (SearchResult& result : answer->results) {
    if (Record& record = result.record; record.has_more_publishers) {
      co_await records_.add_missing_publishers(&record, &pages_left, deadline);
      std::erase_if(record.listings, [&](const Listing& listing) { return listing.publisher == excluded; });
      answer->unverified += record.has_more_publishers ? 1 : 0;
    }
  }
}

Task<Outcome<QueryImage>> Searcher::read_stored(ImageId id, Time deadline) {
  std::optional<Record> record = co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::body), deadline);
  if (!record) {
    co_return Failure{.kind = Failure::Kind::busy,
                      .message = "no peer that holds this image answered in time; try again"};
  }
  if (!record->live() || record->body.codes.empty()) {
    co_return Failure{.kind = Failure::Kind::not_found, .message = fmt::format("no image has the id {}", id.text())};
  }
  co_return QueryImage{.id = id, .body = std::move(record->body), .width = record->width, .height = record->height};
}

Task<> Searcher::erase(Leftovers leftovers) {
  co_await index_.erase_found(leftovers.image, leftovers.cleaned_at, std::move(leftovers.postings),
                              {.deadline = runtime_.clock.now() + kErasureTime, .background = true});
}

}  // namespace mosaic::search
