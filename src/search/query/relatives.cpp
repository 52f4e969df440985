#include "search/query/relatives.h"

#include <algorithm>
#include <bitset>
#include <boost/container/static_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>
#include <tuple>

#include "search/query/query.h"

namespace mosaic::search {
namespace {

// With few words, replies are full and further hits cost datagrams. With many, most replies have room.
constexpr uint8_t kHitsAmongFewWords = 8;
constexpr uint8_t kHitsAmongManyWords = 12;
constexpr size_t kManyWords = 256;
// A neighbour weighs by how much nearer it is than this many times the last that was asked for,
constexpr float kHorizonOverLast = 1.23F;
// or than this.
constexpr float kFarthestHorizon = 700;
// No score rounds to kFaintScore.
constexpr double kGreatestScore = kFaintScore - 0.01;
constexpr double kStrengthOfHalfScore = 2;
// Even among a few pictures, where chance gives most.
constexpr double kMostScoreByChance = 0.1;

struct Vote {
  uint16_t descriptor = 0;
  uint16_t ordinal = 0;
  float weight = 0;
  vision::Keypoint keypoint;
  // Images are numbered as they are met.
  uint32_t image = 0;
};

// Each descriptor of either picture counts once, so that a repeated texture does.
Relative relative_of(dht::Key image, std::span<Vote> votes, std::span<const vision::Keypoint> keypoints) {
  std::ranges::sort(votes, {},
                    [](const Vote& vote) { return std::tuple(-vote.weight, vote.descriptor, vote.ordinal); });
  std::bitset<vision::kMaxDescriptors> of_query;
  std::bitset<vision::kMaxDescriptors> of_stored;
  boost::container::static_vector<vision::WeakMatch, vision::kMostWeakMatches> matches;
  uint32_t matched = 0;
  for (const Vote& vote : votes) {
    if (of_query[vote.descriptor] || of_stored[vote.ordinal]) {
      continue;
    }
    of_query[vote.descriptor] = of_stored[vote.ordinal] = true;
    if (++matched <= vision::kMostWeakMatches) {
      matches.push_back(
          {{keypoints.empty() ? vision::Keypoint() : keypoints[vote.descriptor], vote.keypoint}, vote.weight});
    }
  }
  return {
      .image = image, .matched_descriptors = matched, .kinship = vision::kinship_of({matches.data(), matches.size()})};
}

}  // namespace

double Relative::score() const { return kGreatestScore * kinship.strength / (kinship.strength + kStrengthOfHalfScore); }

bool Relative::is_beyond_chance() const { return score() >= kMostScoreByChance; }

Neighbourhoods::Neighbourhoods(size_t descriptors, size_t vocabulary_words)
    : wanted_hits_(vocabulary_words < kManyWords ? kHitsAmongFewWords : kHitsAmongManyWords),
      neighbourhoods_(descriptors) {}

void Neighbourhoods::add(uint16_t descriptor, std::span<const storage::Hit> hits) {
  Neighbourhood& around = neighbourhoods_[descriptor];
  around.is_full = around.is_full || hits.size() >= wanted_hits_;
  around.neighbours.reserve(hits.size());
  for (const storage::Hit& hit : hits) {
    if (hit.ordinal < vision::kMaxDescriptors) {
      around.neighbours.push_back({hit.image, hit.ordinal, hit.distance, hit.keypoint});
    }
  }
}

void Neighbourhoods::leave_out(const std::function<bool(dht::Key)>& is_left_out) {
  for (Neighbourhood& around : neighbourhoods_) {
    std::erase_if(around.neighbours, [&](const Neighbour& neighbour) { return is_left_out(neighbour.image); });
  }
}

float Neighbourhoods::horizon_of(Neighbourhood& around) const {
  std::vector<Neighbour>& neighbours = around.neighbours;
  const auto rank = [](const Neighbour& one) { return std::tuple(one.distance, one.image, one.ordinal); };
  std::ranges::sort(neighbours, {}, rank);
  neighbours.erase(std::ranges::unique(neighbours, {}, rank).begin(), neighbours.end());
  if (neighbours.empty() || (neighbours.size() < wanted_hits_ && !around.is_full)) {
    return kFarthestHorizon;
  }
  const Neighbour& last = neighbours[std::min<size_t>(neighbours.size(), wanted_hits_) - 1];
  return std::min(kFarthestHorizon, kHorizonOverLast * static_cast<float>(last.distance + 1));
}

std::vector<Relative> Neighbourhoods::relatives(std::span<const vision::Keypoint> keypoints, size_t most) && {
  const size_t usual_votes = neighbourhoods_.size() * wanted_hits_;
  boost::unordered_flat_map<dht::Key, uint32_t, std::hash<dht::Key>> numbers(usual_votes);
  std::vector<dht::Key> images;
  std::vector<Vote> votes;
  votes.reserve(usual_votes);
  for (size_t descriptor = 0; descriptor < neighbourhoods_.size(); ++descriptor) {
    const float horizon = horizon_of(neighbourhoods_[descriptor]);
    for (const Neighbour& neighbour : neighbourhoods_[descriptor].neighbours) {
      if (const float weight = 1 - (static_cast<float>(neighbour.distance) / horizon); weight > 0) {
        const auto [number, is_new] = numbers.try_emplace(neighbour.image, images.size());
        if (is_new) {
          images.push_back(neighbour.image);
        }
        votes.push_back(
            {static_cast<uint16_t>(descriptor), neighbour.ordinal, weight, neighbour.keypoint, number->second});
      }
    }
  }
  boost::sort::pdqsort_branchless(votes.begin(), votes.end(),
                                  [](const Vote& a, const Vote& b) { return a.image < b.image; });

  // Every descriptor has some neighbour, so one match says nothing, unless the query has no more.
  const size_t least_matches = std::min<size_t>(2, neighbourhoods_.size());
  std::vector<Relative> relatives;
  for (auto first = votes.begin(), end = first; first != votes.end(); first = end) {
    end = std::find_if(first, votes.end(), [&](const Vote& vote) { return vote.image != first->image; });
    if (const std::span<Vote> own(first, end); own.size() >= least_matches) {
      if (const Relative one = relative_of(images[first->image], own, keypoints);
          one.matched_descriptors >= least_matches) {
        relatives.push_back(one);
      }
    }
  }
  std::vector<Relative> best(std::min(most, relatives.size()));
  const auto rank = [](const Relative& one) { return std::pair(-one.kinship.strength, one.image); };
  std::ranges::partial_sort_copy(relatives, best, {}, rank, rank);
  return best;
}

}  // namespace mosaic::search
