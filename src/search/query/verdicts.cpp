#include "search/query/verdicts.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace mosaic::search {
namespace {

constexpr double kGreatestSimilarScore = 0.499;
constexpr double kGreatestCopyScore = 0.999;
// Only twins score above those two, by up to this.
constexpr double kLeadOfTwins = 0.0004;
static_assert(kGreatestCopyScore + kLeadOfTwins < kScoreOfIdenticalPart);

constexpr uint32_t kSimilarInliers = 6;

// In summed weights of code matches. journal/scores.md has their distribution for copies and for unrelated images.
constexpr double kSimilarWeight = 1.2;
constexpr double kCopyWeight = 5;
// An image with these votes needs less weight to be similar.
constexpr float kVouchingVotes = 0.55F;
constexpr double kVouchedSimilarWeight = 0.4;
// In a dense collection unrelated images can reach kCopyWeight. So a copy must also stand out in the index, or else
// match this share of the smaller image, as it does when its many fellow copies keep it from standing out.
constexpr float kCopyDistinctVotes = 0.4F;
constexpr double kCopyShare = 0.05;
// Unrelated pictures often carry the same credit line or watermark. Its letters resemble each other, so a match of less
// than this share makes a copy only if its descriptors are unlike the rest of the query.
constexpr double kMostLetteringShare = 0.15;
constexpr float kLeastCopyUniqueness = 420;
// Images too small to reach those weights are alike if they match this share.
constexpr double kTinyImageShare = 0.45;
// A match of less weight is not worth reporting.
constexpr float kCountedWeight = 0.1F;

// A descriptor that this many candidates match may belong to an overlay.
constexpr uint16_t kOverlaySharers = 4;
// A candidate shows the rest of the query if it matches so much of it.
constexpr double kLeastRestWeight = 2 * kCopyWeight;
// A part that outweighs the rest so many times is the picture itself, and the rest is the logo.
constexpr double kMostOverlayOverRest = 10;
// One that matches this share of its own descriptors is a part of the query, and no other picture with its overlay.
constexpr double kLeastShareOfPart = 0.9;

template <typename Predicate>
double weight_where(std::span<const vision::CodeMatch> matches, Predicate counts) {
  return std::accumulate(matches.begin(), matches.end(), 0.0, [&](double sum, const vision::CodeMatch& match) {
    return counts(match) ? sum + match.weight : sum;
  });
}

uint32_t count_matched(std::span<const vision::CodeMatch> matches) {
  return std::ranges::count_if(matches, [](const vision::CodeMatch& match) { return match.weight >= kCountedWeight; });
}

}  // namespace

double total_weight(std::span<const vision::CodeMatch> matches) {
  return weight_where(matches, [](const vision::CodeMatch&) { return true; });
}

Region region_of(vision::Area area, uint32_t width, uint32_t height) {
  constexpr double kUnitsInLongerSide = 65536;
  const bool known = width > 0 && height > 0;
  const double across = kUnitsInLongerSide * (known ? std::min(1.0, static_cast<double>(width) / height) : 1);
  const double down = kUnitsInLongerSide * (known ? std::min(1.0, static_cast<double>(height) / width) : 1);
  const double x = std::min(area.x / across, 1.0);
  const double y = std::min(area.y / down, 1.0);
  return {.x = x, .y = y, .width = std::min(area.width / across, 1 - x), .height = std::min(area.height / down, 1 - y)};
}

std::vector<vision::Likeness> Verdicts::Compared::pairs() const {
  std::vector<vision::Likeness> all = geometry ? geometry->pairs : std::vector<vision::Likeness>();
  for (const vision::CodeMatch& match : matches) {
    if (match.weight >= kCountedWeight) {
      all.push_back({.distance = match.distance, .query = match.query});
    }
  }
  return all;
}

Verdicts::Compared Verdicts::compare(const QueryImage& query, Record record) {
  Body body = std::exchange(record.body, {});
  Compared compared{.record = std::move(record)};
  if (compared.record.id == query.id) {
    return compared;
  }
  compared.is_twin = !query.cropped && vision::are_twins(query.body.codes, body.codes);
  if (query.body.keypoints.empty() || body.keypoints.empty()) {
    compared.matches = vision::match_codes(query.body.codes, body.codes);
    if (total_weight(compared.matches) >= kSimilarWeight) {
      compared.codes = std::move(body.codes);
    }
  } else {
    compared.geometry = vision::compare(
        query.coded(), {body.codes, body.keypoints, compared.record.width, compared.record.height, body.insets});
  }
  return compared;
}

Standing Verdicts::add(Compared compared) { return standing_of(compared_.emplace_back(std::move(compared))); }

Standing Verdicts::standing_of(const Compared& compared) const {
  if (compared.record.id == query_.id || compared.is_twin) {
    return Standing::convincing;
  }
  if (!compared.geometry) {
    return total_weight(compared.matches) >= kCopyWeight ? Standing::convincing : Standing::unlike;
  }
  const vision::Evidence& evidence = *compared.geometry;
  if (evidence.is_copy()) {
    return Standing::convincing;
  }
  return evidence.inliers >= kSimilarInliers ? Standing::overlay : Standing::unlike;
}

void Verdicts::set_distinct_votes(dht::Key image, float votes) {
  const auto found = std::ranges::find(compared_, image, [](const Compared& one) { return one.record.id.key; });
  if (found != compared_.end()) {
    found->distinct_votes = std::max(found->distinct_votes, votes);
  }
}

std::vector<uint16_t> Verdicts::count_sharers() const {
  std::vector<uint16_t> sharers(query_.body.codes.size());
  for (const Compared& compared : compared_) {
    for (const vision::CodeMatch& match : compared.matches) {
      sharers[match.query] += match.weight >= kCountedWeight ? 1 : 0;
    }
  }
  return sharers;
}

// Without keypoints, a caption that many pictures carry looks just like a picture with many copies. The difference
// shows when some candidate matches the rest of the query and not that part: then the part is an overlay. But
// that candidate may be the one with the caption, so the others lose only their verdict, and stay in the answer.
void Verdicts::weigh_overlays() {
  if (compared_.size() <= kOverlaySharers) {
    return;
  }
  const std::vector<uint16_t> sharers = count_sharers();
  const auto is_shared = [&](const vision::CodeMatch& match) { return sharers[match.query] >= kOverlaySharers; };
  bool has_overlay = false;
  double best_rest = 0;
  for (const Compared& compared : compared_) {
    const double shared = weight_where(compared.matches, is_shared);
    const double rest = total_weight(compared.matches) - shared;
    has_overlay = has_overlay || (shared < kSimilarWeight && rest >= kLeastRestWeight);
    best_rest = std::max(best_rest, rest);
  }
  for (Compared& compared : compared_) {
    const double shared = weight_where(compared.matches, is_shared);
    if (!has_overlay || shared > kMostOverlayOverRest * best_rest ||
        count_matched(compared.matches) >= kLeastShareOfPart * compared.record.descriptor_count) {
      continue;
    }
    // The whole overlay counts for a likeness, and for more only as far as the rest matches too.
    const double rest = total_weight(compared.matches) - shared;
    const double counted = std::max(kSimilarWeight, rest >= kLeastRestWeight ? shared * rest / best_rest : 0);
    compared.overlay_weight = std::max(shared - counted, 0.0);
  }
}

std::optional<SearchResult> Verdicts::judge_by_geometry(const Compared& compared) const {
  const vision::Evidence& evidence = *compared.geometry;
  if (!evidence.is_copy() && evidence.inliers < kSimilarInliers) {
    return std::nullopt;
  }
  return SearchResult{.score = evidence.score(),
                      .match = evidence.is_copy() ? Match::copy : Match::similar,
                      .matched_descriptors = evidence.inliers,
                      .placement = Placement{
                          .mirrored = evidence.mirrored,
                          .in_query = region_of(evidence.query_area, query_.width, query_.height),
                          .in_result = region_of(evidence.stored_area, compared.record.width, compared.record.height)}};
}

std::optional<SearchResult> Verdicts::judge_by_codes(const Compared& compared) const {
  const double weight = total_weight(compared.matches);
  const auto query_size = static_cast<double>(query_.body.codes.size());
  const double stored_size = std::max(compared.record.descriptor_count, 1U);
  const double share = weight / std::min(query_size, stored_size);
  const bool vouched_for = weight >= kVouchedSimilarWeight && compared.distinct_votes >= kVouchingVotes;
  if (weight < kSimilarWeight && share < kTinyImageShare && !vouched_for) {
    return std::nullopt;
  }
  SearchResult result{.matched_descriptors = count_matched(compared.matches)};
  const double own_weight = weight - compared.overlay_weight;
  const double own_share = own_weight / std::min(query_size, stored_size);
  if (own_weight >= kCopyWeight && (compared.distinct_votes >= kCopyDistinctVotes || own_share >= kCopyShare) &&
      (own_share >= kMostLetteringShare ||
       vision::uniqueness(query_.body.codes, compared.matches) >= kLeastCopyUniqueness)) {
    result.match = Match::copy;
    result.score =
        std::lerp(kLeastCopyScore, kGreatestCopyScore, std::sqrt(own_weight / std::sqrt(query_size * stored_size)));
  } else {
    result.score = kGreatestSimilarScore * weight / (weight + (kCopyWeight / 2));
  }
  return result;
}

SearchResult Verdicts::judge_twin(const Compared& compared, const std::optional<SearchResult>& otherwise) const {
  SearchResult result = otherwise.value_or(SearchResult{});
  const auto equal_codes = static_cast<uint32_t>(query_.body.codes.size() - 1);
  const bool is_copy = equal_codes >= kCopyWeight || result.match == Match::copy;
  result.match = is_copy ? Match::copy : Match::similar;
  result.score = (is_copy ? kGreatestCopyScore : kGreatestSimilarScore) + (kLeadOfTwins * result.score);
  result.matched_descriptors = std::max(result.matched_descriptors, equal_codes);
  if (compared.geometry && !result.placement) {
    result.placement = {.in_query = Region::whole(), .in_result = Region::whole()};
  }
  return result;
}

size_t Verdicts::count_unbeatable() const {
  return std::ranges::count_if(compared_,
                               [this](const Compared& one) { return one.is_twin || one.record.id == query_.id; });
}

size_t Verdicts::count_above_any_part(double share) const {
  return std::ranges::count_if(compared_, [&](const Compared& one) {
    const auto sizes = static_cast<double>(query_.body.codes.size() * one.record.descriptor_count);
    return one.is_twin || one.record.id == query_.id || total_weight(one.matches) > std::sqrt(share * sizes);
  });
}

std::vector<dht::Key> Verdicts::copies() const {
  std::vector<dht::Key> images;
  for (const SearchResult& result : Verdicts(*this).results()) {
    if (result.is_same_picture()) {
      images.push_back(result.record.id.key);
    }
  }
  std::ranges::sort(images);
  return images;
}

std::vector<SearchResult> Verdicts::results() && {
  weigh_overlays();
  std::vector<SearchResult> results;
  for (Compared& compared : compared_) {
    std::optional<SearchResult> result;
    if (compared.record.id == query_.id) {
      result = {.score = 1, .match = Match::identical, .matched_descriptors = compared.record.descriptor_count};
    } else {
      result = compared.geometry ? judge_by_geometry(compared) : judge_by_codes(compared);
    }
    if (compared.is_twin) {
      result = judge_twin(compared, result);
    }
    if (result) {
      result->record = std::move(compared.record);
      results.push_back(std::move(*result));
    }
  }
  std::ranges::sort(results, {}, [](const SearchResult& result) { return std::pair(-result.score, result.record.id); });
  if (!results.empty()) {
    const auto is_faint = [](const SearchResult& result) { return result.score < kFaintScore; };
    results.erase(std::find_if(results.begin() + 1, results.end(), is_faint), results.end());
  }
  return results;
}

}  // namespace mosaic::search
