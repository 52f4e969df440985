#include "search/query/related_results.h"

#include <algorithm>
#include <utility>

#include "search/records/record_reader.h"

namespace mosaic::search {
namespace {

constexpr Duration kRankingTime = 300us;
// Nearly every query has hundreds of relatives by chance. Only so many removed or excluded ones are read past.
constexpr size_t kMostWithheld = 200;

}  // namespace

Task<> RelatedResults::add_to(SearchAnswer* answer, Neighbourhoods hits, Time deadline) {
  std::erase_if(answer->results, [](const SearchResult& result) { return result.score < kFaintScore; });
  const size_t places = options_.k - answer->results.size();
  if (places == 0) {
    co_return;
  }
  std::vector<dht::Key> shown(answer->results.size());
  std::ranges::transform(answer->results, shown.begin(), [](const SearchResult& one) { return one.record.id.key; });
  std::ranges::sort(shown);
  hits.leave_out([&](dht::Key image) { return std::ranges::binary_search(shown, image); });

  const size_t most_reads = places + kMostWithheld;
  Task<std::optional<std::vector<Relative>>> ranking =
      runtime_.spare_cores.compute(&runtime_.clock, deadline, kRankingTime,
                                   [hits = std::move(hits), keypoints = query_.body.keypoints, most_reads]() mutable {
                                     return std::move(hits).relatives(keypoints, most_reads + 1);
                                   });
  std::optional<std::vector<Relative>> relatives = co_await ranking;
  if (!relatives) {
    ++answer->unverified;
    co_return;
  }
  std::erase_if(*relatives, [this](const Relative& one) { return one.score() < options_.min_score; });

  const size_t readable = std::min(relatives->size(), most_reads);
  size_t read = 0;
  size_t withheld = 0;
  while (read < readable && read < places + withheld) {
    // A long run of withheld images is read in ever larger rounds.
    const size_t count = std::min(readable, places + (4 * withheld)) - read;
    withheld += co_await add_listed(answer, std::span(*relatives).subspan(read, count), deadline);
    read += count;
  }
  if (read < places + withheld && read < relatives->size() && (*relatives)[read].is_beyond_chance()) {
    ++answer->unverified;
  }
}

Task<size_t> RelatedResults::add_listed(SearchAnswer* answer, std::span<const Relative> relatives, Time deadline) {
  size_t withheld = 0;
  const auto take = [&](uint64_t place, std::optional<std::string_view> bytes) {
    std::optional<Record> record = RecordReader::parse(bytes);
    if (!record) {
      ++answer->unverified;
      return;
    }
    const bool is_removed = !record->live();
    options_.drop_excluded_listings(*record);
    if (is_removed || (!record->live() && !record->has_more_publishers)) {
      ++withheld;
    } else {
      answer->results.push_back(result_of(relatives[place], std::move(*record)));
    }
  };
  dht::ReadSession session(reads_, deadline, take, proof_);
  for (size_t place = 0; place < relatives.size(); ++place) {
    RecordReader::add_to(session, {.key = relatives[place].image, .filter = &options_.filter}, place);
  }
  co_await session.finish();
  co_return withheld;
}

SearchResult RelatedResults::result_of(const Relative& relative, Record record) const {
  SearchResult result{.record = std::move(record),
                      .score = relative.score(),
                      .match = Match::related,
                      .matched_descriptors = relative.matched_descriptors};
  if (const auto& outline = relative.kinship.outline; outline && relative.is_beyond_chance()) {
    result.placement = {.mirrored = outline->mirrored,
                        .in_query = region_of(outline->query_area, query_.width, query_.height),
                        .in_result = region_of(outline->stored_area, result.record.width, result.record.height)};
  }
  return result;
}

}  // namespace mosaic::search
