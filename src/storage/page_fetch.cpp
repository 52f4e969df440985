#include "storage/page_fetch.h"

#include <algorithm>

#include "storage/roll.h"

namespace mosaic::storage {
namespace {

// They wait for the disk three times together, and ask it for some hundreds of pages at once.
constexpr size_t kAbreast = 32;

}  // namespace

void PageFetch::add(const Lookup& lookup, const PostingList& list) {
  if (const auto [added, is_new] = lists_.try_emplace(lookup.word); is_new) {
    Segments& segments = added->second;
    segments = {
        .owned = {list.segments().begin(), list.segments().end()}, .tree = list.tree(), .list_length = list.length()};
    std::ranges::transform(segments.owned, std::back_inserter(segments.runs), &std::shared_ptr<Segment>::get);
  }
  (lookup.roll ? rolls_ : searches_).push_back(lookup);
}

bool PageFetch::run() const {
  ListSearch::expect_cold_pages();
  std::vector<ListSearch> searches;
  for (size_t first = 0; first < searches_.size(); first += kAbreast) {
    searches.resize(std::min(kAbreast, searches_.size() - first));
    for (size_t i = 0; i < searches.size(); ++i) {
      const Lookup& lookup = searches_[first + i];
      const Segments& list = lists_.at(lookup.word);
      searches[i].choose_twigs({list.runs, list.tree.get(), list.list_length}, lookup);
    }
    for (const auto stage : {&ListSearch::choose_cells, &ListSearch::locate_cells, &ListSearch::compare_signatures,
                             &ListSearch::locate_candidates}) {
      std::ranges::for_each(searches, stage);
    }
    std::ranges::for_each(searches, &ListSearch::fetch_candidates);
  }
  for (const Lookup& lookup : rolls_) {
    fetch_roll(lists_.at(lookup.word).runs, lookup.code, *lookup.roll);
  }
  return ListSearch::meets_cold_pages();
}

}  // namespace mosaic::storage
