#include "vision/geometry.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cmath>
#include <iterator>
#include <optional>
#include <vector>

#include "runtime/check.h"
#include "vision/differences.h"
#include "vision/doubt.h"
#include "vision/near_pairs.h"
#include "vision/placement.h"
#include "vision/spread.h"

namespace mosaic::vision {
namespace {

// journal/copy-verdict.md has the evidence for copies and for shared overlays on either side of these.
constexpr uint32_t kCopyInliers = 8;
// Between these two, the signs must speak for a copy all the more.
constexpr double kLeastSpread = 0.25;
constexpr double kAmpleSpread = 0.37;
constexpr double kMostSpareSpread = 0.15;
constexpr double kInliersForHalfStrength = 5;
// Enough to put the whole of a picture before a larger one that contains it.
constexpr double kWeightOfShare = 0.05;
// Doubt takes up to this share off a score, and half as much at kHalfDoubt.
constexpr double kWeightOfDoubt = 0.3;
constexpr double kHalfDoubt = 5;

// Squared distances between codes: to suggest a placement, and to confirm one.
constexpr uint16_t kMaxSuggestingDistance = 450;
constexpr uint16_t kMaxConfirmingDistance = 700;
constexpr size_t kMaxSuggestions = 64;
constexpr size_t kMaxSeeds = 16;
constexpr size_t kMinConsensus = 3;
// The commonest placement may be an overlay's.
constexpr int kMaxPlacements = 2;
// In a picture with so little detail, such as flat stripes, each descriptor may be like any other. Chance then gives
// more inliers, so they need more spread. See journal/closer-look.md.
constexpr size_t kMostPlainFeatures = 150;
constexpr double kLeastPlainSpread = 0.7;
// The slack is multiplied by each in turn, as the placement is refined.
constexpr std::array kLoosenesses = {3.0F, 2.0F, 1.0F, 1.0F};

// How far a placed keypoint may lie from its partner: in the larger picture's longer side, plus in diameters.
constexpr float kSlack = 0.008;
constexpr float kSlackPerDiameter = 0.25;
constexpr float kMaxSlack = 0.1;
// One pair gives only a rough placement, whose error grows with the distance from it.
constexpr float kSlackPerDistance = 0.25;
// A pair so alike, and so unlike the rest, that fits only so loosely has moved against the rest of the picture.
constexpr uint16_t kMaxStrayDistance = 300;
constexpr uint16_t kMostStrayKin = 4;
constexpr float kStrayLooseness = 8;
constexpr float kMaxSizeRatio = 1.45;
constexpr float kMinCosine = 0.9;

// Few inliers measure spread only roughly, so they need more of it.
double ample_spread(uint32_t inliers) { return kAmpleSpread + (1.0 / inliers); }

bool arrows_agree(Point a, Point b) {
  const float a_squared = a.squared_length();
  const float b_squared = b.squared_length();
  const float product = a.dot(b);
  return product > 0 && product * product > kMinCosine * kMinCosine * a_squared * b_squared &&
         std::max(a_squared, b_squared) < kMaxSizeRatio * kMaxSizeRatio * std::min(a_squared, b_squared);
}

// The pairs that agree with the placement that one of them gives.
std::vector<SpotPair> largest_consensus(std::span<const SpotPair> pairs) {
  std::vector<SpotPair> largest;
  std::vector<SpotPair> agreeing;
  for (const SpotPair& seed : pairs.first(std::min(pairs.size(), kMaxSeeds))) {
    for (const bool mirrored : {false, true}) {
      const Placement placement = Placement::from_pair(seed, mirrored);
      agreeing = {seed};
      for (const SpotPair& pair : pairs) {
        const Spot placed = placement.apply(pair.query);
        const float from_seed = (pair.stored.centre - seed.stored.centre).squared_length();
        // Strictly less, which leaves out the seed and other keypoints at its very place.
        if ((placed.centre - pair.stored.centre).squared_length() < kSlackPerDistance * kSlackPerDistance * from_seed &&
            arrows_agree(placed.arrow, pair.stored.arrow)) {
          agreeing.push_back(pair);
        }
      }
      if (agreeing.size() > largest.size()) {
        largest.swap(agreeing);
      }
    }
    if (2 * largest.size() > pairs.size()) {
      break;
    }
  }
  return largest;
}

ComparedPicture ready_to_compare(const CodedPicture& picture) {
  Layout layout{.spots = std::vector<Spot>(picture.keypoints.size())};
  std::ranges::transform(picture.keypoints, layout.spots.begin(), Spot::of);
  layout.extent = Box::around(layout.spots);
  if (picture.width > 0 && picture.height > 0) {
    const auto longer = static_cast<float>(std::max(picture.width, picture.height));
    layout.extent = {.low = {0, 0}, .high = {picture.width / longer, picture.height / longer}};
  }
  return {.codes = picture.codes,
          .layout = std::move(layout),
          .insets = picture.insets,
          .kin = std::vector<uint16_t>(picture.codes.size())};
}

Area area_of(const Box& box) {
  if (box.area() == 0) {
    return {};
  }
  const auto units = [](float fraction) { return static_cast<uint16_t>(std::min(fraction * 65536, 65535.0F)); };
  return {units(box.low.x), units(box.low.y), units(box.high.x - box.low.x), units(box.high.y - box.low.y)};
}

class Comparison {
 public:
  // Those of a query code that are kept. In a repeated texture the true partner need not be the nearest.
  enum class Partners : uint8_t { three_nearest, all };

  Comparison(const CodedPicture& query, const CodedPicture& stored, Partners partners)
      : query_(ready_to_compare(query)), stored_(ready_to_compare(stored)) {
    find_likenesses(query.codes, stored.codes, partners);
  }

  Evidence best_evidence() const {
    std::vector<SpotPair> suggestions = suggest();
    Evidence best;
    for (int attempt = 0; attempt < kMaxPlacements && !best.is_copy(); ++attempt) {
      const std::vector<SpotPair> consensus = largest_consensus(suggestions);
      if (consensus.size() < kMinConsensus) {
        break;
      }
      if (const Evidence evidence = follow_up(consensus); evidence.score() > best.score()) {
        best = evidence;
      }
      std::erase_if(suggestions,
                    [&](const SpotPair& pair) { return std::ranges::find(consensus, pair) != consensus.end(); });
    }
    return best;
  }

  // For a copy that was only scaled or saved again, which needs no descriptors to suggest a placement.
  Evidence evidence_if_unmoved() const {
    const Spot spot{.arrow = {.x = 1}};
    const Placement unmoved = Placement::from_pair({spot, spot}, /*mirrored=*/false);
    const std::vector<Likeness> pairs = pair_up([&](const Likeness& pair) { return fits(pair, unmoved, 1); });
    return pairs.size() >= kMinConsensus ? follow_up(spots_of(pairs)) : Evidence{};
  }

 private:
  void find_likenesses(std::span<const Code> query, std::span<const Code> stored, Partners kept) {
    constexpr Likeness kNone{.distance = kMaxDistance};
    std::vector<std::array<Likeness, 3>> nearest(query.size(), {kNone, kNone, kNone});
    for_each_near_pair(query, stored, kMaxConfirmingDistance, [&](size_t q, size_t s, uint16_t distance) {
      ++query_.kin[q];
      ++stored_.kin[s];
      const Likeness likeness{distance, static_cast<uint16_t>(q), static_cast<uint16_t>(s)};
      if (kept == Partners::all) {
        likenesses_.push_back(likeness);
      } else {
        Likeness& farthest = *std::ranges::max_element(nearest[q]);
        farthest = std::min(farthest, likeness);
      }
    });
    for (const auto& partners : nearest) {
      std::ranges::remove_copy(partners, std::back_inserter(likenesses_), kNone);
    }
    std::ranges::sort(likenesses_);
  }

  // The acceptable pairs, most alike first, with each keypoint in at most one, and in none of `made`.
  template <typename Accept>
  std::vector<Likeness> pair_up(Accept accept, std::span<const Likeness> made = {}) const {
    std::bitset<kMaxDescriptors> query_taken;
    std::bitset<kMaxDescriptors> stored_taken;
    const auto take = [&](const Likeness& pair) { query_taken[pair.query] = stored_taken[pair.stored] = true; };
    std::ranges::for_each(made, take);
    std::vector<Likeness> pairs;
    for (const Likeness& likeness : likenesses_) {
      if (!query_taken[likeness.query] && !stored_taken[likeness.stored] && accept(likeness)) {
        take(pairs.emplace_back(likeness));
      }
    }
    return pairs;
  }

  std::vector<SpotPair> spots_of(std::span<const Likeness> pairs) const {
    std::vector<SpotPair> spots(pairs.size());
    std::ranges::transform(pairs, spots.begin(), [this](const Likeness& pair) {
      return SpotPair{query_.layout.spots[pair.query], stored_.layout.spots[pair.stored]};
    });
    return spots;
  }

  std::vector<SpotPair> suggest() const {
    std::vector<Likeness> pairs =
        pair_up([](const Likeness& likeness) { return likeness.distance <= kMaxSuggestingDistance; });
    pairs.resize(std::min(pairs.size(), kMaxSuggestions));
    return spots_of(pairs);
  }

  bool fits(const Likeness& pair, const Placement& placement, float looseness) const {
    const Spot& query = query_.layout.spots[pair.query];
    const Spot& stored = stored_.layout.spots[pair.stored];
    const float miss = (placement.apply(query.centre) - stored.centre).squared_length();
    if (miss > kMaxSlack * kMaxSlack) {
      return false;
    }
    const float diameter = std::sqrt(stored.arrow.squared_length());
    const float scale = diameter / std::sqrt(query.arrow.squared_length());
    const float slack = looseness * ((kSlack * std::max(1.0F, scale)) + (kSlackPerDiameter * diameter));
    return miss < slack * slack && arrows_agree(placement.apply(query).arrow, stored.arrow);
  }

  Signs signs_of(std::span<const Likeness> inliers, const Placement& placement, float spread) const {
    const auto has_moved = [&](const Likeness& pair) {
      return pair.distance < kMaxStrayDistance && query_.kin[pair.query] <= kMostStrayKin &&
             arrows_agree(placement.apply(query_.layout.spots[pair.query]).arrow,
                          stored_.layout.spots[pair.stored].arrow);
    };
    const std::vector<Likeness> moved = pair_up(has_moved, inliers);
    const auto is_stray = [&](const Likeness& pair) { return fits(pair, placement, kStrayLooseness); };
    Signs signs = measure_differences(query_, stored_, inliers, placement);
    signs[kStrays] = std::sqrt(std::ranges::count_if(moved, is_stray) / (inliers.size() + 10.0F));
    signs[kMoved] = std::log(3.0F + moved.size());
    signs[kSpareSpread] = std::min<float>(kMostSpareSpread, spread - ample_spread(inliers.size()));
    return signs;
  }

  // Fits a placement to the pairs, looks for all that it explains, and repeats.
  Evidence follow_up(std::vector<SpotPair> spots) const {
    std::optional<Placement> placement;
    std::vector<Likeness> inliers;
    for (const float looseness : kLoosenesses) {
      placement = Placement::fit(spots);
      if (!placement) {
        return {};
      }
      inliers = pair_up([&](const Likeness& pair) { return fits(pair, *placement, looseness); });
      if (inliers.size() < kMinConsensus) {
        return {};
      }
      spots = spots_of(inliers);
    }
    const Overlap overlap = measure_overlap(query_.layout, stored_.layout, spots, *placement);
    Evidence evidence{
        .inliers = static_cast<uint32_t>(inliers.size()),
        .share = inliers.size() / std::sqrt(static_cast<double>(query_.codes.size() * stored_.codes.size())),
        .spread = overlap.spread,
        .mirrored = placement->mirrored(),
        .query_area = area_of(overlap.query),
        .stored_area = area_of(overlap.stored)};
    if (evidence.may_be_copy()) {
      evidence.signs = signs_of(inliers, *placement, overlap.spread);
      evidence.doubt = doubt_from(evidence.signs);
    }
    return evidence;
  }

  ComparedPicture query_;
  ComparedPicture stored_;
  // Most alike first.
  std::vector<Likeness> likenesses_;
};

}  // namespace

uint32_t count_consistent(std::span<const Correspondence> correspondences) {
  std::vector<SpotPair> pairs;
  for (const auto& [query, stored] : correspondences.first(std::min(correspondences.size(), kMaxSuggestions))) {
    pairs.push_back({Spot::of(query), Spot::of(stored)});
  }
  return static_cast<uint32_t>(largest_consensus(pairs).size());
}

bool Evidence::may_be_copy() const { return inliers >= kCopyInliers && spread >= kLeastSpread + (1.0 / inliers); }

double Evidence::score() const {
  if (inliers == 0) {
    return 0;
  }
  const double strength = inliers / (inliers + kInliersForHalfStrength);
  if (is_copy()) {
    return (1 + (strength * spread * std::lerp(1.0, share, kWeightOfShare))) / 2;
  }
  // A near miss scores close to a copy, and a shared overlay far below.
  const double trust = 1 - (kWeightOfDoubt * doubt / (doubt + kHalfDoubt));
  return strength * std::min(trust, spread / ample_spread(inliers)) / 2;
}

Evidence compare(const CodedPicture& query, const CodedPicture& stored) {
  check(query.codes.size() == query.keypoints.size() && stored.codes.size() == stored.keypoints.size(),
        "each code has a keypoint");
  check(query.codes.size() <= kMaxDescriptors && stored.codes.size() <= kMaxDescriptors, "images have a bounded size");
  const Evidence usual = Comparison(query, stored, Comparison::Partners::three_nearest).best_evidence();
  if (usual.is_copy() || std::max(query.codes.size(), stored.codes.size()) > kMostPlainFeatures) {
    return usual;
  }
  const Evidence unmoved = Comparison(query, stored, Comparison::Partners::all).evidence_if_unmoved();
  return unmoved.spread >= kLeastPlainSpread && unmoved.score() > usual.score() ? unmoved : usual;
}

}  // namespace mosaic::vision
