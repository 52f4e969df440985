#include "search/query/searcher.h"

#include <fmt/format.h>

#include <utility>

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"
#include "search/query/closer_look.h"
#include "search/query/related_results.h"
#include "search/query/search_run.h"
#include "search/records/record_reader.h"
#include "search/records/write_failures.h"
#include "vision/missing_views.h"

namespace mosaic::search {
namespace {

// Leftovers beyond these wait for the next search that meets them.
constexpr size_t kMaxErasures = 32;
constexpr Duration kErasureTime = 10s;
constexpr Duration kTimeToAnswer = 10us;
// For the crowded images among a search's results: some 240 publishers with the longest texts, or 10,000 with usual
// ones.
constexpr size_t kMaxPagesOfPublishers = 16;

// For a view that the door has refused. It doubles with each further refusal.
constexpr Duration kFirstPause = 50ms;

bool is_busy(const Outcome<SearchAnswer>& found) { return !found && found.failure().kind == Failure::Kind::busy; }

vision::Features without_views(const vision::Features& picture) {
  return {.descriptors = picture.descriptors,
          .keypoints = picture.keypoints,
          .insets = picture.insets,
          .width = picture.width,
          .height = picture.height};
}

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

// A lookup that may be old can only have missed images, but such a record may be of one that has been removed.
Outcome<SearchAnswer> without_doubts(Outcome<SearchAnswer> answer, const Query& query,
                                     std::span<const dht::Key> doubts) {
  const auto is_doubtful = [&](ImageId id) { return std::ranges::count(doubts, id.key) > 0; };
  const ImageId* stored = std::get_if<ImageId>(&query.image);
  if ((stored != nullptr && is_doubtful(*stored)) || (answer && doubts.size() >= answer->words.answered)) {
    return Failure{.kind = Failure::Kind::busy,
                   .message =
                       "too few peers answered in time to show that the results are current; try again, or "
                       "allow a longer deadline"};
  }
  if (answer) {
    std::erase_if(answer->results, [&](const SearchResult& result) { return is_doubtful(result.record.id); });
    answer->unverified += doubts.size();
  }
  return answer;
}

}  // namespace

Searcher::Searcher(Runtime& runtime, dht::Admission& admission, const dht::Directory& directory, dht::Reads& reads,
                   index::Index& index, RecordReader& records, const Blocks* blocks)
    : runtime_(runtime),
      admission_(admission),
      directory_(directory),
      reads_(reads),
      index_(index),
      records_(records),
      blocks_(blocks) {}

struct Searcher::Attempt {
  const SearchOptions& options;
  Time deadline;
  double client_share;
  dht::ReadProof* proof;
  std::vector<Leftovers> leftovers;
};

Task<Outcome<SearchAnswer>> Searcher::search(Query query) {
  if (std::optional<Failure> failure = check_options(query.options)) {
    co_return std::move(*failure);
  }
  query.options.blocks = blocks_;
  const Stopwatch& stopwatch = query.options.stopwatch = Stopwatch(runtime_.clock, phase_times_);
  query.options.related = query.options.related && query.options.min_score < kFaintScore;
  const Time deadline = runtime_.clock.now() + query.options.time_limit;
  dht::Ticket ticket = co_await admission_.admit_search(deadline, query.client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  stopwatch.note("admitted");
  if (!query.proof) {
    query.proof = std::make_shared<dht::ReadProof>(reads_);
  }
  Attempt attempt{
      .options = query.options, .deadline = deadline, .client_share = query.client_share, .proof = query.proof.get()};
  Outcome<SearchAnswer> answer = co_await search_all(&query, &attempt, std::move(ticket));
  stopwatch.note("compared");
  // A peer that holds every range waits for nobody else, so its door would never see a search under way.
  const dht::Ticket hearing = admission_.count_further_search();
  if (const std::vector<dht::Key> doubts = co_await query.proof->doubts(deadline - kTimeToAnswer); !doubts.empty()) {
    answer = without_doubts(std::move(answer), query, doubts);
    // Among few peers, each restart unseats every jury and many holders at once, but only for a moment.
    if (2 * (deadline - runtime_.clock.now()) > query.options.time_limit && admission_.pay_for_confirming()) {
      attempt.proof = nullptr;
      Outcome<SearchAnswer> confirmed = co_await search_all(&query, &attempt, dht::Ticket());
      answer = confirmed || !answer ? std::move(confirmed) : std::move(answer);
    }
    attempt.leftovers.clear();
  }
  stopwatch.note("answered");
  for (Leftovers& leftovers : attempt.leftovers) {
    if (erasures_.size() < kMaxErasures) {
      erasures_.spawn(erase(std::move(leftovers)));
    }
  }
  co_return answer;
}

Task<Outcome<SearchAnswer>> Searcher::search_all(const Query* query, Attempt* attempt, dht::Ticket ticket) {
  // Records that have yet to be handed in stand for one candidate that was never seen.
  const bool may_lack_records = directory_.awaits_records();
  std::vector<Task<Outcome<SearchAnswer>>> searches;
  std::span<const vision::View> views;
  bool lacks_views = false;
  Region area = Region::whole();
  if (const auto* picture = std::get_if<vision::Features>(&query->image)) {
    searches.push_back(search_one(without_views(*picture), query->options, attempt, std::move(ticket)));
    // The views are of more than the region.
    if (!query->options.region) {
      lacks_views = vision::has_missing_views(*picture);
      views = std::span(picture->views).first(picture->views.size() - (lacks_views ? 1 : 0));
      area = picture->area;
    }
  } else {
    Outcome<QueryImage> stored = co_await read_stored(std::get<ImageId>(query->image), attempt);
    if (!stored) {
      co_return stored.failure();
    }
    searches.push_back(search_one(std::move(*stored), query->options, attempt, std::move(ticket)));
  }
  for (const vision::View& view : views) {
    searches.push_back(search_view(&view, attempt));
  }
  std::vector<Outcome<SearchAnswer>> found = co_await when_all(runtime_.clock, std::move(searches));
  Outcome<SearchAnswer> answer = std::move(found.front());
  if (!answer) {
    co_return answer;
  }
  if (area != Region::whole()) {
    place(answer->results, area);
  }
  Duration pause = kFirstPause;
  for (size_t i = 0; i < views.size(); ++i) {
    // The other views may have been all that filled the door, so a refused one tries again alone.
    Outcome<SearchAnswer>& seen = found[i + 1];
    while (is_busy(seen) && runtime_.clock.now() + pause < attempt->deadline) {
      co_await Sleep(runtime_.clock, pause);
      seen = co_await search_view(&views[i], attempt);
      pause *= is_busy(seen) ? 2 : 1;
    }
    add_view(views[i], std::move(seen), *answer);
  }
  keep_best(answer->results, query->options);
  if (lacks_views || may_lack_records || directory_.awaits_records()) {
    ++answer->unverified;
  }
  co_await show_all_publishers(&*answer, &query->options, attempt->deadline);
  co_return answer;
}

Task<Outcome<SearchAnswer>> Searcher::search_view(const vision::View* view, Attempt* attempt) {
  dht::Ticket ticket = co_await admission_.admit_search(attempt->deadline, attempt->client_share);
  if (!ticket) {
    co_return refusal(ticket);
  }
  // A view adds only copies.
  SearchOptions options = attempt->options;
  options.related = false;
  Task<Outcome<SearchAnswer>> searching = search_one(view->features, options, attempt, std::move(ticket));
  co_return co_await searching;
}

Task<Outcome<SearchAnswer>> Searcher::search_one(std::variant<vision::Features, QueryImage> source,
                                                 SearchOptions options, Attempt* attempt, dht::Ticket ticket) {
  // A parameter would live as long as the task does.
  const dht::Ticket held = std::move(ticket);
  const Time deadline = attempt->deadline;
  std::optional<Outcome<PreparedQuery>> in_time =
      co_await prepare_query(runtime_, index_, std::move(source), options, deadline);
  if (!in_time) {
    co_return Failure{.kind = Failure::Kind::busy,
                      .message = "this peer could not begin the search in time; try again"};
  }
  Outcome<PreparedQuery>& prepared = *in_time;
  if (!prepared) {
    co_return prepared.failure();
  }
  pack_by_team(prepared->plan, [&routes = directory_.routes()](index::Word word) { return team_of(word, routes); });
  attempt->options.stopwatch.note("planned");

  SearchRun run(runtime_, admission_, reads_, index_, std::move(*prepared), options, attempt->proof);
  Outcome<SearchAnswer> answer = co_await run.answer(deadline);
  candidates_read_ += run.records_read() - 1;
  std::ranges::move(run.leftovers(), std::back_inserter(attempt->leftovers));
  if (answer && options.related) {
    RelatedResults related(runtime_, reads_, attempt->proof, run.query(), options);
    Task<> adding = related.add_to(&*answer, run.take_hits(), deadline);
    co_await adding;
  }
  co_return answer;
}

Task<> Searcher::show_all_publishers(SearchAnswer* answer, const SearchOptions* options, Time deadline) {
  size_t pages_left = kMaxPagesOfPublishers;
  for (SearchResult& result : answer->results) {
    if (Record& record = result.record; record.has_more_publishers) {
      // One listing of each further publisher would not settle it.
      if (!options->filter.looks_at_each_listing()) {
        co_await records_.add_missing_publishers(&record, &pages_left, deadline);
      }
      options->drop_excluded_listings(record);
      answer->unverified += record.has_more_publishers ? 1 : 0;
    }
  }
  std::erase_if(answer->results, [](const SearchResult& result) { return !result.record.live(); });
}

Task<Outcome<QueryImage>> Searcher::read_stored(ImageId id, const Attempt* attempt) {
  std::optional<Record> record =
      co_await records_.read(RecordQuery::of(id, RecordQuery::Extra::body), attempt->deadline, attempt->proof);
  if (!record) {
    co_return Failure{.kind = Failure::Kind::busy,
                      .message = "no peer that holds this image answered in time; try again"};
  }
  SearchOptions{.blocks = blocks_}.drop_excluded_listings(*record);
  if ((!record->live() && !record->has_more_publishers) || record->body.codes.empty()) {
    co_return Failure{.kind = Failure::Kind::not_found, .message = fmt::format("no image has the id {}", id.text())};
  }
  co_return QueryImage{.id = id, .body = std::move(record->body), .width = record->width, .height = record->height};
}

Task<> Searcher::erase(Leftovers leftovers) {
  co_await index_.erase_found(leftovers.image, leftovers.cleaned_at, std::move(leftovers.postings),
                              {.deadline = runtime_.clock.now() + kErasureTime, .background = true});
}

}  // namespace mosaic::search
