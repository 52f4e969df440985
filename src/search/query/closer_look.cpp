#include "search/query/closer_look.h"

#include <algorithm>
#include <utility>

namespace mosaic::search {
namespace {

using Kind = vision::View::Kind;

// Of the picture found. journal/closer-look.md has the false copies that these prevent.
constexpr double kLeastAreaForPart = 0.4;
constexpr double kMostAreaFromAfar = 0.2;

// A view sees less than the picture, so it may only answer the question that it was made for. The banner of a page is
// in every such page, and from afar all documents on one form are alike.
bool counts(const SearchResult& result, Kind kind) {
  if (!result.is_same_picture() || !result.placement) {
    return false;
  }
  const double area = result.placement->in_result.area();
  return (kind != Kind::part || area >= kLeastAreaForPart) && (kind != Kind::from_afar || area <= kMostAreaFromAfar);
}

void add_result(SearchResult result, std::vector<SearchResult>& results) {
  const auto known = std::ranges::find(results, result.record.id, [](const auto& each) { return each.record.id; });
  if (known == results.end()) {
    results.push_back(std::move(result));
  } else if (known->score < result.score) {
    *known = std::move(result);
  }
}

}  // namespace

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
  answer.further_cost += found->further_cost;
  place(found->results, view.features.area);
  for (SearchResult& result : found->results) {
    if (counts(result, view.kind)) {
      add_result(std::move(result), answer.results);
    }
  }
}

void keep_best(std::vector<SearchResult>& results, const SearchOptions& options) {
  std::erase_if(results, [&](const SearchResult& result) { return result.score < options.min_score; });
  std::ranges::sort(results, {}, [](const SearchResult& each) { return std::pair(-each.score, each.record.id); });
  results.resize(std::min(results.size(), options.k));
}

}  // namespace mosaic::search
