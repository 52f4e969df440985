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

float nearness(uint16_t distance, float limit) {
  const auto own = static_cast<float>(distance);
  return own < limit ? 1 - (own / limit) : 0;
}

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

template <typename Predicate>
std::vector<Recurrence> recurrences_where(std::span<const Findings> findings, Predicate counts) {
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

}  // namespace

void Findings::add(std::span<const storage::Hit> more, uint16_t their_background) {
  if (background == 0) {
    background = their_background;
  }
  const auto rank = [](const storage::Hit& hit) { return std::tuple(hit.distance, hit.image, hit.ordinal); };
  for (const storage::Hit& hit : more) {
    auto place = std::ranges::find(hits, hit.image, &storage::Hit::image);
    if (place == hits.end() && !full()) {
      place = hits.insert(place, hit);
    } else if (place = std::min(place, hits.end() - 1); rank(*place) <= rank(hit)) {
      continue;
    }
    for (; place != hits.begin() && rank(hit) < rank(place[-1]); --place) {
      *place = place[-1];
    }
    *place = hit;
  }
}

bool Findings::may_hide_matches() const { return full() && static_cast<float>(hits.back().distance) < kFarthestMatch; }

uint16_t Findings::limit_of_near() const {
  return static_cast<uint16_t>(std::min(kFarthestMatch, kNearShareOfBackground * static_cast<float>(background + 1)));
}

bool Findings::may_match(const storage::Hit& hit) const {
  return static_cast<float>(hit.distance) < kNeverClose || hit.distance < limit_of_near();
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

std::vector<Recurrence> count_recurrences(std::span<const Findings> findings) {
  return recurrences_where(findings, [](const Findings& found, const storage::Hit&) { return found.is_all_near(); });
}

std::vector<dht::Key> recurring_matches(std::span<const Findings> findings) {
  std::vector<dht::Key> images;
  for (const auto [image, lookups] : recurrences_where(findings, std::mem_fn(&Findings::may_match))) {
    if (lookups >= kLeastRecurrence) {
      images.push_back(image);
    }
  }
  return images;
}

}  // namespace mosaic::search
