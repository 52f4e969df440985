#include "search/query/votes.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <numeric>
#include <ranges>
#include <tuple>

#include "vision/geometry.h"

namespace mosaic::search {
namespace {

// No hit farther than this says anything, however empty the index is.
constexpr float kFarthestMatch = 500;
// With too few images to fill the answer, this share of the background stands in for the last hit.
constexpr float kLastShareOfBackground = 0.7F;
// A hit nearer than this share of the background is a match, even if all the lookup's hits are as near.
constexpr float kCloseShareOfBackground = 0.4F;
// So is one nearer than this: among thousands of copies, the background itself is made of copies.
constexpr float kAlwaysClose = 120;
// In a small collection the background is far, and chance hits must not count.
constexpr float kNeverClose = 240;
// Without that bound, and a little farther, hits earn no votes but are worth a look if a lookup has no others.
constexpr float kNearShareOfBackground = 0.5F;
// The nearest of thousands of copies are nearer than this, unless they are so faint that hardly any is a copy.
constexpr uint16_t kFarthestOfSwarm = 300;
// Most of the others are within this share of the background. Farther matches than that weigh too little for a copy.
constexpr float kHiddenShareOfBackground = 1.25F;
constexpr float kFarthestHidden = 360;
// The first hits of one crowd's lookups differ by less.
constexpr float kSpreadOfCrowd = 1.5F;
// Such hits are either many copies or something that unrelated images share. Records tell which.
constexpr float kSharedVote = 0.5F;
// Up to three hits agree on a placement by chance.
constexpr uint32_t kChanceAgreement = 3;
constexpr float kAgreeingVote = 0.5F;
// The images with several votes share this. Among millions, chance seldom brings one back twice, however faintly.
constexpr float kVoteForRecurring = 0.3F;

struct Vote {
  dht::Key image{};
  uint16_t ordinal = 0;
  uint16_t descriptor = 0;
  float distinct_weight = 0;
  float weight = 0;
  vision::Keypoint keypoint;
};

// A counting sort, by each image's first vote.
std::vector<Vote> grouped_by_image(std::span<const Vote> votes) {
  boost::unordered_flat_map<dht::Key, uint32_t, std::hash<dht::Key>> group_of(votes.size());
  std::vector<uint32_t> groups(votes.size());
  std::vector<uint32_t> ends(votes.size());
  for (size_t i = 0; i < votes.size(); ++i) {
    groups[i] = group_of.try_emplace(votes[i].image, i).first->second;
    ++ends[groups[i]];
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  std::vector<Vote> grouped(votes.size());
  for (size_t i = 0; i < votes.size(); ++i) {
    grouped[--ends[groups[i]]] = votes[i];
  }
  return grouped;
}

// Those of one image lie together.
std::vector<Vote> collect_votes(std::span<const Findings> findings) {
  std::vector<Vote> votes;
  votes.reserve(findings.size() * 4);
  for (const Findings& found : findings) {
    if (found.on_overlay) {
      continue;
    }
    for (const storage::Hit& hit : found.hits) {
      const float distinction = found.distinction(hit);
      const float strength = std::max(distinction, kSharedVote * found.closeness(hit));
      if (strength == 0 && !hit.keypoint.known()) {
        continue;
      }
      votes.push_back({.image = hit.image,
                       .ordinal = hit.ordinal,
                       .descriptor = found.descriptor,
                       .distinct_weight = distinction * distinction,
                       .weight = strength * strength,
                       .keypoint = hit.keypoint});
    }
  }
  return grouped_by_image(votes);
}

// Of one image's votes, the strongest for each stored descriptor, so that a repeated texture counts once.
std::span<Vote> without_repeats(std::span<Vote> votes) {
  if (votes.size() == 1) {
    return votes;
  }
  std::ranges::sort(votes, {},
                    [](const Vote& vote) { return std::tuple(vote.ordinal, -vote.weight, vote.descriptor); });
  return {votes.begin(), std::ranges::unique(votes, {}, &Vote::ordinal).begin()};
}

float votes_for_agreement(std::span<Vote> votes, std::span<const vision::Keypoint> keypoints) {
  if (keypoints.empty() || votes.size() <= kChanceAgreement) {
    return 0;
  }
  std::ranges::sort(votes, {}, [](const Vote& vote) { return std::pair(-vote.weight, vote.ordinal); });
  std::vector<vision::Correspondence> pairs;
  for (const Vote& vote : votes) {
    if (vote.keypoint.known()) {
      pairs.push_back({.query = keypoints[vote.descriptor], .stored = vote.keypoint});
    }
  }
  const uint32_t agreeing = vision::count_consistent(pairs);
  return agreeing > kChanceAgreement ? kAgreeingVote * static_cast<float>(agreeing - kChanceAgreement) : 0;
}

}  // namespace

float nearness(uint16_t distance, float limit) {
  const auto own = static_cast<float>(distance);
  return own < limit ? 1 - (own / limit) : 0;
}

void Findings::add(std::span<const storage::Hit> more, uint16_t their_background) {
  if (background == 0) {
    background = their_background;
  }
  hits.insert(hits.end(), more.begin(), more.end());
  std::ranges::sort(hits, {}, [](const storage::Hit& hit) { return std::tuple(hit.image, hit.distance, hit.ordinal); });
  hits.erase(std::ranges::unique(hits, {}, &storage::Hit::image).begin(), hits.end());
  std::ranges::sort(hits, {}, [](const storage::Hit& hit) { return std::pair(hit.distance, hit.image); });
  hits.resize(std::min<size_t>(hits.size(), wanted_hits));
}

bool Findings::may_hide_matches() const {
  return full() && (!is_rolled || seeks_relatives) && static_cast<float>(hits.back().distance) < kFarthestMatch;
}

uint16_t Findings::limit_of_near() const {
  return static_cast<uint16_t>(std::min(kFarthestMatch, kNearShareOfBackground * static_cast<float>(background + 1)));
}

bool Findings::is_packed() const { return is_all_near() && static_cast<float>(hits.back().distance) < kAlwaysClose; }

bool Findings::may_be_swamped() const {
  return full() && !on_overlay && hits.back().distance >= limit_of_near() && hits.back().distance < kFarthestOfSwarm;
}

uint16_t Findings::limit_of_hidden() const {
  const float limit = may_be_swamped() ? kHiddenShareOfBackground * static_cast<float>(background) : limit_of_near();
  return static_cast<uint16_t>(std::min(limit, kFarthestHidden));
}

float Findings::distinction(const storage::Hit& hit) const {
  const float last = full() ? static_cast<float>(hits.back().distance)
                            : std::max(kLastShareOfBackground * static_cast<float>(background), kNeverClose);
  return nearness(hit.distance, std::min(last, kFarthestMatch));
}

float Findings::closeness(const storage::Hit& hit) const {
  return nearness(hit.distance,
                  std::clamp(kCloseShareOfBackground * static_cast<float>(background), kAlwaysClose, kNeverClose));
}

uint16_t farthest_beside(uint16_t distance) {
  return static_cast<uint16_t>(kSpreadOfCrowd * static_cast<float>(distance));
}

bool is_about_as_near(uint16_t distance, uint16_t other) { return distance <= farthest_beside(other); }

uint16_t median_of(std::vector<uint16_t> distances) {
  const auto middle = distances.begin() + (std::ssize(distances) / 2);
  std::ranges::nth_element(distances, middle);
  return *middle;
}

std::vector<Candidate> count_votes(std::span<const Findings> findings, std::span<const vision::Keypoint> keypoints,
                                   float least_votes) {
  std::vector<Vote> votes = collect_votes(findings);
  std::vector<Candidate> candidates;
  candidates.reserve(votes.size());
  std::vector<Candidate> recurring;
  for (auto first = votes.begin(), end = first; first != votes.end(); first = end) {
    Candidate candidate{.image = first->image};
    end = std::find_if(first, votes.end(), [&](const Vote& vote) { return vote.image != candidate.image; });
    const std::span<Vote> counted = without_repeats({first, end});
    for (const Vote& vote : counted) {
      candidate.distinct_votes += vote.distinct_weight;
      candidate.votes += vote.weight;
    }
    candidate.votes += votes_for_agreement(counted, keypoints);
    (counted.size() > 1 ? recurring : candidates).push_back(candidate);
  }
  for (const Candidate& candidate : recurring) {
    candidates.emplace_back(candidate).votes += kVoteForRecurring / static_cast<float>(recurring.size());
  }
  std::erase_if(candidates, [least_votes](const Candidate& candidate) { return candidate.votes < least_votes; });
  boost::sort::pdqsort_branchless(candidates.begin(), candidates.end(), [](const Candidate& a, const Candidate& b) {
    return a.votes == b.votes ? a.image < b.image : a.votes > b.votes;
  });
  return candidates;
}

std::vector<Recurrence> count_recurrences(std::span<const Findings> findings,
                                          const std::function<bool(const Findings&, const storage::Hit&)>& counts) {
  boost::unordered_flat_map<dht::Key, size_t, std::hash<dht::Key>> lookups(kFirstHits * findings.size());
  for (const Findings& found : findings) {
    for (const storage::Hit& hit : found.hits) {
      if (counts(found, hit)) {
        ++lookups[hit.image];
      }
    }
  }
  std::vector<Recurrence> recurrences;
  recurrences.reserve(lookups.size());
  for (const auto& [image, count] : lookups) {
    recurrences.push_back({image, count});
  }
  boost::sort::pdqsort_branchless(recurrences.begin(), recurrences.end(), [](const Recurrence& a, const Recurrence& b) {
    return a.lookups == b.lookups ? a.image > b.image : a.lookups > b.lookups;
  });
  return recurrences;
}

}  // namespace mosaic::search
