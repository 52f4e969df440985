#include "search/query/closer_look.h"

#include <algorithm>
#include <utility>

#include "runtime/future.h"

namespace mosaic::search {
namespace {

using Kind = vision::View::Kind;

// So that one request cannot fill the door.
constexpr size_t kViewsAtOnce = 9;
// It doubles with each further refusal.
constexpr Duration kFirstPause = 50ms;
// Of the picture found. journal/closer-look.md has the false copies that these prevent.
constexpr double kLeastAreaForPart = 0.4;
constexpr double kMostAreaFromAfar = 0.2;

bool is_copy(const SearchResult& result) { return result.match != Match::similar; }

// A view sees less than the picture, so it may only answer the question that it was made for. The banner of a page is
// in every such page, and from afar all documents on one form are alike.
bool counts(const SearchResult& result, Kind kind) {
  if (!is_copy(result) || !result.placement) {
    return false;
  }
  const double area = result.placement->in_result.area();
  return (kind != Kind::part || area >= kLeastAreaForPart) && (kind != Kind::from_afar || area <= kMostAreaFromAfar);
}

// Restates results in terms of the whole picture, of which `area` was searched by.
void place(std::vector<SearchResult>& results, const Region& area) {
  for (SearchResult& result : results) {
    if (result.match == Match::identical) {
      result.match = Match::copy;
      result.score = kScoreOfIdenticalPart;
      result.placement = {.in_query = Region::whole(), .in_result = Region::whole()};
    }
    if (result.placement) {
      result.placement->in_query = area.part(result.placement->in_query);
    }
  }
}

void add_result(SearchResult result, std::vector<SearchResult>& results) {
  const auto known = std::ranges::find(results, result.record.id, [](const auto& each) { return each.record.id; });
  if (known == results.end()) {
    results.push_back(std::move(result));
  } else if (known->score < result.score) {
    *known = std::move(result);
  }
}

void add_view(const vision::View& view, Outcome<SearchAnswer> found, SearchAnswer& answer) {
  ++answer.views;
  if (!found) {
    answer.words.failed += view.features.descriptors.size();
    return;
  }
  answer.words.answered += found->words.answered;
  answer.words.pruned += found->words.pruned;
  answer.words.failed += found->words.failed;
  answer.unverified += found->unverified;
  place(found->results, view.features.area);
  for (SearchResult& result : found->results) {
    if (counts(result, view.kind)) {
      add_result(std::move(result), answer.results);
    }
  }
}

bool is_busy(const Outcome<SearchAnswer>& found) { return !found && found.failure().kind == Failure::Kind::busy; }

Task<Outcome<SearchAnswer>> search_with(Clock* clock, Searcher* searcher, Query query, std::vector<vision::View> views,
                                        Region area) {
  SearchOptions options = query.options;
  const Time deadline = clock->now() + options.time_limit;
  Outcome<SearchAnswer> answer = co_await searcher->search(std::move(query));
  if (!answer) {
    co_return answer;
  }
  if (area != Region::whole()) {
    place(answer->results, area);
  }
  Duration pause = kFirstPause;
  for (size_t first = 0; first < views.size(); first += kViewsAtOnce) {
    // A search without time is refused, which counts as a failure.
    options.time_limit = deadline - clock->now();
    std::vector<Task<Outcome<SearchAnswer>>> searches;
    for (size_t i = first; i < std::min(first + kViewsAtOnce, views.size()); ++i) {
      searches.push_back(searcher->search({views[i].features, options}));
    }
    std::vector<Outcome<SearchAnswer>> found = co_await when_all(*clock, std::move(searches));
    for (size_t i = 0; i < found.size(); ++i) {
      // The other views may have been all that filled the door, so a refused one tries again alone.
      while (is_busy(found[i]) && clock->now() + pause < deadline) {
        co_await Sleep(*clock, pause);
        options.time_limit = deadline - clock->now();
        Task<Outcome<SearchAnswer>> again = searcher->search({views[first + i].features, options});
        found[i] = co_await again;
        pause *= is_busy(found[i]) ? 2 : 1;
      }
      add_view(views[first + i], std::move(found[i]), *answer);
    }
  }
  // Placing may have lowered a score.
  std::erase_if(answer->results, [&](const SearchResult& result) { return result.score < options.min_score; });
  std::ranges::sort(answer->results, {},
                    [](const SearchResult& each) { return std::pair(-each.score, each.record.id); });
  answer->results.resize(std::min(answer->results.size(), options.k));
  co_return answer;
}

}  // namespace

Task<Outcome<SearchAnswer>> search_with_views(Clock* clock, Searcher* searcher, Query query) {
  auto* features = std::get_if<vision::Features>(&query.image);
  // The views are of more than the region.
  if (features == nullptr || query.options.region || (features->views.empty() && features->area == Region::whole())) {
    return searcher->search(std::move(query));
  }
  std::vector<vision::View> views = std::exchange(features->views, {});
  const Region area = features->area;
  return search_with(clock, searcher, std::move(query), std::move(views), area);
}

}  // namespace mosaic::search
