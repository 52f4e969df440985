#include "search/query/probes.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>
#include <ranges>
#include <utility>

namespace mosaic::search {
namespace {

// They fit one datagram.
constexpr size_t kSampledCodes = 14;
// A hit tells by how much nearer it is than the query's other codes, among which a texture repeats, and than this.
constexpr uint16_t kFarthestRival = 500;
// It takes three hits at half that distance, or more and fainter ones.
constexpr float kMostWeightOfHit = 0.25F;
constexpr float kTellingWeight = 3 * kMostWeightOfHit;

// Dozens of copies recur in the lookups that they fill. Thousands do not, but they fill this share of the lookups.
constexpr double kFilledShare = 1.0 / 3;
// Or they are the background of a part's lookups. Fewer than this are more likely a texture's.
constexpr size_t kLeastSwamped = 4;
// Or they tie in a few lookups, and are nearer there than a texture comes.
constexpr float kCrowdingOfPart = 0.7F;

std::vector<Recurrence> suspects_in(std::span<const Findings> findings) {
  return count_recurrences(findings,
                           [](const Findings& found, const storage::Hit&) { return found.may_hide_copies(); });
}

uint16_t end_of(const Findings* found) { return found->hits.back().distance; }

}  // namespace

std::vector<dht::Key> first_suspects(std::span<const Findings> findings, const ImageTest& is_unread,
                                     bool is_last_resort) {
  std::vector<const Findings*> swamped;
  for (const Findings& found : findings) {
    if (found.may_be_swamped()) {
      swamped.push_back(&found);
    }
  }
  const bool is_filled = static_cast<double>(std::ranges::count_if(findings, &Findings::is_all_near)) >=
                         (is_last_resort ? kLeastRecurrence : kFilledShare * static_cast<double>(findings.size()));
  std::vector<dht::Key> images;
  const auto is_of_unknown_part = [&](const Findings& found) {
    return found.crowding() >= kCrowdingOfPart && !found.is_rolled &&
           std::ranges::all_of(found.hits, is_unread, &storage::Hit::image);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(findings, is_of_unknown_part), kLeastRecurrence)) {
    images.push_back(std::ranges::find_if(findings, is_of_unknown_part)->hits.front().image);
  }
  if (swamped.size() >= kLeastSwamped) {
    // The very nearest may be textures, and in a dense collection the farther ones are full of strangers.
    const auto sounded = swamped.begin() + (kLeastSwamped - 1);
    std::ranges::nth_element(swamped, sounded, {}, end_of);
    // Always the same hit, so that a search sounds only once.
    if (const dht::Key image = (*sounded)->hits.back().image; is_unread(image)) {
      images.push_back(image);
    }
  }
  for (const auto [image, lookups] : suspects_in(findings)) {
    if ((lookups >= kLeastRecurrence || is_filled) && is_unread(image)) {
      images.push_back(image);
    }
  }
  return images;
}

std::vector<dht::Key> further_suspects(std::span<const Findings> findings, const ImageTest& is_unread,
                                       const ImageTest& has_paid) {
  boost::unordered_flat_set<dht::Key, std::hash<dht::Key>> neighbours;
  std::vector<uint16_t> ends;
  std::vector<const Findings*> others;
  for (const Findings& found : findings | std::views::filter(&Findings::may_hide_copies)) {
    if (std::ranges::none_of(found.hits, has_paid, &storage::Hit::image)) {
      others.push_back(&found);
      continue;
    }
    ends.push_back(end_of(&found));
    for (const storage::Hit& hit : found.hits) {
      neighbours.insert(hit.image);
    }
  }
  std::vector<dht::Key> images;
  for (const Recurrence& suspect : suspects_in(findings)) {
    if (is_unread(suspect.image)) {
      images.push_back(suspect.image);
    }
  }
  const auto rest = std::ranges::stable_partition(images, [&](dht::Key image) { return neighbours.contains(image); });
  std::vector<dht::Key> as_near;
  const uint16_t usual_end = ends.empty() ? 0 : median_of(std::move(ends));
  for (const Findings* found : others) {
    const auto hit = std::ranges::find_if(found->hits, is_unread, &storage::Hit::image);
    if (hit != found->hits.end() && is_about_as_near(end_of(found), usual_end) &&
        is_about_as_near(usual_end, end_of(found))) {
      as_near.push_back(hit->image);
    }
  }
  images.insert(rest.begin(), as_near.begin(), as_near.end());
  return images;
}

ProbeSamples::ProbeSamples(std::span<const Findings> findings, std::span<const vision::Code> codes) : codes_(codes) {
  constexpr uint16_t kAlone = vision::kMaxDistance;
  std::vector<uint16_t> distances(codes.size());
  for (const Findings& found : findings) {
    if (found.may_hide_copies()) {
      vision::distances(codes[found.descriptor], codes, distances);
      distances[found.descriptor] = kAlone;
      lookups_.push_back({&found, std::reduce(distances.begin(), distances.end(), kAlone,
                                              [](uint16_t a, uint16_t b) { return std::min(a, b); })});
    }
  }
  std::ranges::stable_sort(lookups_, std::greater(), [](const FullLookup& lookup) {
    return static_cast<float>(lookup.isolation) / static_cast<float>(lookup.found->hits.back().distance + 1);
  });
}

CodeSample ProbeSamples::sample_for(dht::Key image) const {
  CodeSample sample;
  boost::container::flat_set<uint16_t> ordinals;
  float weight = 0;
  for (const auto& [found, isolation] : lookups_) {
    if (const auto hit = std::ranges::find(found->hits, image, &storage::Hit::image); hit != found->hits.end()) {
      const float clearance = nearness(hit->distance, std::clamp<uint16_t>(isolation, 1, kFarthestRival));
      weight += ordinals.insert(hit->ordinal).second ? std::min(clearance * clearance, kMostWeightOfHit) : 0;
    } else if (sample.codes.size() < kSampledCodes) {
      sample.codes.push_back(codes_[found->descriptor]);
      sample.limits.push_back(found->limit_of_hidden());
    }
  }
  return weight >= kTellingWeight ? CodeSample() : sample;
}

}  // namespace mosaic::search
