#include "vision/likeness.h"

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/check.h"
#include "vision/centres.h"
#include "vision/near_pairs.h"

namespace mosaic::vision {
namespace {

constexpr uint16_t kFarthestMatch = 500;
constexpr size_t kSampledMatches = 24;

// The two nearest codes of the other image, each as a distance above a position.
class TwoNearest {
 public:
  void offer(uint32_t distance, size_t position) {
    const auto rank = static_cast<uint32_t>((distance << 16) | position);
    second_ = std::min(second_, std::max(first_, rank));
    first_ = std::min(first_, rank);
  }

  uint16_t position() const { return static_cast<uint16_t>(first_); }
  uint16_t distance() const { return first_ >> 16; }
  uint16_t second_distance() const { return second_ >> 16; }

 private:
  uint32_t first_ = kFarthestMatch << 16;
  uint32_t second_ = first_;
};

}  // namespace

std::vector<CodeMatch> match_codes(std::span<const Code> query, std::span<const Code> stored) {
  check(query.size() <= kMaxDescriptors && stored.size() <= kMaxDescriptors, "images have a bounded size");
  std::vector<TwoNearest> of_query(query.size());
  std::vector<TwoNearest> of_stored(stored.size());
  for_each_near_pair(query, stored, kFarthestMatch, [&](size_t q, size_t s, uint16_t distance) {
    of_query[q].offer(distance, s);
    of_stored[s].offer(distance, q);
  });

  std::vector<CodeMatch> matches;
  for (size_t q = 0; q < query.size(); ++q) {
    const TwoNearest& forward = of_query[q];
    if (forward.distance() == kFarthestMatch || of_stored[forward.position()].position() != q) {
      continue;
    }
    const uint16_t rival = std::min(forward.second_distance(), of_stored[forward.position()].second_distance());
    if (forward.distance() == 0 || forward.distance() < rival) {
      const float clearance = 1 - (static_cast<float>(forward.distance()) / std::max<float>(rival, 1));
      matches.push_back(
          {.query = static_cast<uint16_t>(q), .distance = forward.distance(), .weight = clearance * clearance});
    }
  }
  return matches;
}

bool are_twins(std::span<const Code> query, std::span<const Code> stored) {
  if (query.size() != stored.size() || query.size() < 2) {
    return false;
  }
  std::vector<const Code*> unpaired(stored.size());
  std::ranges::transform(stored, unpaired.begin(), [](const Code& code) { return &code; });
  for (size_t changed = 0; const Code& code : query) {
    const auto equal = std::ranges::find_if(unpaired, [&](const Code* other) { return *other == code; });
    if (equal != unpaired.end()) {
      *equal = unpaired.back();
      unpaired.pop_back();
    } else if (++changed > 1) {
      return false;
    }
  }
  return true;
}

float uniqueness(std::span<const Code> query, std::span<const CodeMatch> matches) {
  std::array<CodeMatch, kSampledMatches> best;
  const auto rank = [](const CodeMatch& match) { return std::pair(-match.weight, match.query); };
  const auto best_end = std::ranges::partial_sort_copy(matches, best, {}, rank, rank).out;
  float distances = 0;
  float weights = 0;
  for (const CodeMatch& match : std::span(best.begin(), best_end)) {
    distances += match.weight * static_cast<float>(nearest_two(query[match.query], query).second.distance);
    weights += match.weight;
  }
  return distances / weights;
}

}  // namespace mosaic::vision
