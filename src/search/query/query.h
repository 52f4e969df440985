// A search as users ask it and as they get it back.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "dht/reads/read_proof.h"
#include "runtime/clock.h"
#include "runtime/stopwatch.h"
#include "search/blocks.h"
#include "search/records/listing_filter.h"
#include "search/records/record.h"
#include "vision/features.h"

namespace mosaic::search {

inline constexpr size_t kMaxResults = 200;
inline constexpr Duration kDefaultSearchTime = 2s;
inline constexpr Duration kMaxSearchTime = 60s;

using vision::Region;

// Values out of range are answered with `bad_request`.
struct SearchOptions {
  // From 1 to kMaxResults.
  size_t k = 10;
  // From the call to the answer. Above zero, and at most kMaxSearchTime.
  Duration time_limit = kDefaultSearchTime;
  // Prunes no word, and searches each more thoroughly.
  bool exhaustive = false;
  // Fills the places that are left with related images.
  bool related = false;
  // How many descriptors to look up, at least 1. Fewer is cheaper, and misses more heavy edits.
  std::optional<size_t> max_words;
  // From 0 to 1.
  double min_score = 0;
  // Only the descriptors inside it count. The picture needs keypoints and a size.
  std::optional<Region> region;
  // Leaves out the listings that fail it, and the images that have no others. It applies before `k`.
  ListingFilter filter{};
  // Left out likewise. The searcher fills it in.
  const Blocks* blocks = nullptr;
  // This too.
  Stopwatch stopwatch{};

  void drop_excluded_listings(Record& record) const {
    if (blocks != nullptr) {
      blocks->apply_to(record);
    }
    filter.apply_to(record);
  }
};

struct Query {
  // 1 to vision::kMaxDescriptors descriptors, or a published image.
  std::variant<vision::Features, ImageId> image;
  SearchOptions options;
  // Optional. One that was made when the request began has had a head start.
  std::shared_ptr<dht::ReadProof> proof{};
  // See dht::Admission.
  double client_share = 1;
};

inline constexpr double kLeastCopyScore = 0.5;
// Of an image that is identical to a part of the query. No other copy scores as much, and it never rounds to 1.
inline constexpr double kScoreOfIdenticalPart = 0.99945;
// One photograph in six has an unrelated one that scores up to this. So a verdict of less is returned only if nothing
// is better, and every related image scores less.
inline constexpr double kFaintScore = 0.2;

enum class Match : uint8_t { identical, copy, similar, related };

// Where two pictures with keypoints agree.
struct Placement {
  bool mirrored = false;
  Region in_query;
  Region in_result;
};

struct SearchResult {
  // Live, and without its body and thumbnail.
  Record record;
  // 1 for the identical image, at least 0.5 for a copy, below 0.5 for a similar one, and below
  // kFaintScore for a related one.
  double score = 0;
  Match match = Match::similar;
  // The query's descriptors that were found in it.
  uint32_t matched_descriptors = 0;
  std::optional<Placement> placement;

  bool is_same_picture() const { return match == Match::identical || match == Match::copy; }
};

// Counted in query descriptors, each of which falls in one word.
struct WordCounts {
  uint32_t answered = 0;
  uint32_t pruned = 0;
  uint32_t failed = 0;

  uint32_t total() const { return answered + pruned + failed; }
};

struct SearchAnswer {
  // Best first.
  std::vector<SearchResult> results;
  // At least one is answered.
  WordCounts words;
  // Candidates left out because their record could not be read, or because a list of them was cut short.
  uint32_t unverified = 0;
  // The picture itself, and the views of it that were searched by. The counts above are their sums.
  uint32_t views = 1;
  // It has read as much as so many ordinary searches more.
  uint32_t further_cost = 0;

  double coverage() const { return static_cast<double>(words.answered) / (words.answered + words.failed); }
  bool partial() const { return words.failed > 0 || unverified > 0; }
};

}  // namespace mosaic::search
