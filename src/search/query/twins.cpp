#include "search/query/twins.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "search/anchors.h"

namespace mosaic::search {
namespace {

// Bounds the records that a search reads. If there are more, its answer is partial.
constexpr size_t kMaxTwins = 1024;

// The positions of the query's descriptors, by ordinal.
std::vector<size_t> sorted_positions(const QueryImage& query) {
  std::vector<size_t> positions(query.body.codes.size());
  std::iota(positions.begin(), positions.end(), 0);
  if (!query.descriptors.empty()) {
    std::ranges::sort(positions, {}, [&](size_t position) { return bytes_of(query.descriptors[position]); });
  }
  return positions;
}

}  // namespace

// A twin that at least half of the lookups return has the votes to be read.
bool TwinSearch::is_needed(const QueryImage& query, std::span<const Findings> findings) {
  const std::span<const Findings> certain = findings.first(std::min(findings.size(), kCertainDescriptors));
  const auto lacks_the_code = [](const Findings& found) { return found.hits.empty() || found.hits[0].distance > 0; };
  const auto is_cut_off = [](const Findings& found) { return found.full() && found.hits.back().distance == 0; };
  return !query.cropped && std::ranges::count_if(certain, lacks_the_code) <= 1 &&
         2 * std::ranges::count_if(certain, is_cut_off) >= std::ssize(certain);
}

TwinSearch::TwinSearch(const QueryImage& query, const index::Vocabulary& vocabulary) {
  const std::vector<size_t> positions = sorted_positions(query);
  for (const uint16_t ordinal : twin_ordinals(positions.size())) {
    const vision::Code& code = query.body.codes[positions[ordinal]];
    page_.push_back({.word = vocabulary.quantize(code).word,
                     .code = code,
                     .wanted_hits = storage::kMaxHits,
                     .twins = {.ordinal = ordinal}});
  }
}

void TwinSearch::add(const storage::Nearest* answer) {
  if (answer == nullptr) {
    failed_ = true;
    return;
  }
  failed_ = failed_ || answer->is_cut_short;
  for (const storage::Hit& hit : answer->hits()) {
    ++on_page_[hit.image];
  }
  if (answer->hit_count == storage::kMaxHits) {
    const dht::Key last = answer->hits().back().image;
    page_end_ = std::min(page_end_.value_or(last), last);
  }
}

void TwinSearch::turn_page() {
  const std::optional<dht::Key> end = std::exchange(page_end_, std::nullopt);
  for (const auto& [image, lookups] : std::exchange(on_page_, {})) {
    if ((!end || image < *end) && lookups + 1 >= page_.size()) {
      candidates_.push_back(image);
    }
  }
  failed_ = failed_ || (end && candidates_.size() >= kMaxTwins);
  if (!end || failed_) {
    page_.clear();
    return;
  }
  for (storage::Lookup& lookup : page_) {
    lookup.twins.first_image = *end;
  }
}

}  // namespace mosaic::search
