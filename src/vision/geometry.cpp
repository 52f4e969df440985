#include "vision/geometry.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cmath>
#include <iterator>
#include <optional>
#include <vector>

#include "runtime/check.h"
#include "vision/bend.h"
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
// journal/photographs-of-works.md has that for these. Straightening adds a little spread.
constexpr uint32_t kPhotographInliers = 12;
constexpr double kLeastPhotographSpread = 0.15;
constexpr double kLeastBentSpread = 0.1;
constexpr int kStraightenings = 2;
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
// A picture at half or twice its width suggests a few inliers as it is, and then these are tried.
constexpr uint32_t kLeastSqueezedInliers = 4;
constexpr std::array kWidenings = {0.55F, 1.8F};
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
// A picture occurs twice if this share of the inliers have a second partner, all about equally far off.
constexpr size_t kInliersPerEcho = 10;
constexpr float kLeastEchoDistance = 0.2;
constexpr float kEchoSlackPerDistance = 0.1;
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
std::vector<SpotPair> largest_consensus(std::span<const SpotPair> pairs, float widening = 1) {
  std::vector<SpotPair> largest;
  std::vector<SpotPair> agreeing;
  for (const SpotPair& seed : pairs.first(std::min(pairs.size(), kMaxSeeds))) {
    for (const bool mirrored : {false, true}) {
      const Placement placement = Placement::from_pair(seed, mirrored, widening);
      agreeing = {seed};
      for (const SpotPair& pair : pairs) {
        const Point placed = placement.apply(pair.query.centre);
        const float from_seed = (pair.stored.centre - seed.stored.centre).squared_length();
        // Strictly less, which leaves out the seed and other keypoints at its very place.
        if ((placed - pair.stored.centre).squared_length() < kSlackPerDistance * kSlackPerDistance * from_seed &&
            arrows_agree(placement.arrow_as_detected(pair.query), pair.stored.arrow)) {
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

// The keypoints of some pairs.
class Taken {
 public:
  explicit Taken(std::span<const Likeness> pairs) {
    for (const Likeness& pair : pairs) {
      add(pair);
    }
  }

  void add(const Likeness& pair) { query_[pair.query] = stored_[pair.stored] = true; }
  bool has_either(const Likeness& pair) const { return query_[pair.query] || stored_[pair.stored]; }

 private:
  std::bitset<kMaxDescriptors> query_;
  std::bitset<kMaxDescriptors> stored_;
};

struct Match {
  Placement placement;
  // Most alike first.
  std::vector<Likeness> inliers;
};

struct Finding {
  std::optional<Match> match;
  Evidence evidence;
};

class Comparison {
 public:
  // Those of a query code that are kept. In a repeated texture the true partner need not be the nearest.
  enum class Partners : uint8_t { three_nearest, all };

  Comparison(const CodedPicture& query, const CodedPicture& stored, Partners partners)
      : query_(ready_to_compare(query)), stored_(ready_to_compare(stored)) {
    find_likenesses(query.codes, stored.codes, partners);
  }

  Finding best_finding() const {
    Finding best;
    const auto follow_up = [&](const std::vector<SpotPair>& consensus) {
      std::optional<Match> match = match_from(consensus);
      if (Evidence evidence = evidence_of(match); evidence.score() > best.evidence.score()) {
        best = {std::move(match), std::move(evidence)};
      }
    };
    const std::vector<SpotPair> suggestions = suggest();
    std::vector<SpotPair> unused = suggestions;
    size_t largest = 0;
    for (int attempt = 0; attempt < kMaxPlacements && !best.evidence.is_copy(); ++attempt) {
      const std::vector<SpotPair> consensus = largest_consensus(unused);
      if (consensus.size() < kMinConsensus) {
        break;
      }
      follow_up(consensus);
      largest = std::max(largest, consensus.size());
      std::erase_if(unused,
                    [&](const SpotPair& pair) { return std::ranges::find(consensus, pair) != consensus.end(); });
    }
    for (const float widening : kWidenings) {
      if (best.evidence.is_copy() || best.evidence.inliers < kLeastSqueezedInliers) {
        break;
      }
      if (const std::vector<SpotPair> consensus = largest_consensus(suggestions, widening);
          consensus.size() > largest) {
        follow_up(consensus);
      }
    }
    return best;
  }

  // Moves the query's keypoints.
  Evidence evidence_as_photograph(const Finding& finding) && {
    if (finding.evidence.inliers < kPhotographInliers || finding.evidence.spread < kLeastBentSpread) {
      return {};
    }
    std::optional<Match> match = finding.match;
    for (int round = 0; round < kStraightenings && match; ++round) {
      const Bend bend(spots_of(match->inliers), match->placement);
      for (Spot& spot : query_.layout.spots) {
        spot.centre = bend.straightened(spot.centre);
      }
      match = match_from(spots_of(match->inliers));
    }
    return evidence_of(match, /*as_photograph=*/true);
  }

  // For a copy that was only scaled or saved again, which needs no descriptors to suggest a placement.
  Evidence evidence_if_unmoved() const {
    const Spot spot{.arrow = {.x = 1}};
    const Placement unmoved = Placement::from_pair({spot, spot}, /*mirrored=*/false);
    const std::vector<Likeness> pairs = pair_up([&](const Likeness& pair) { return fits(pair, unmoved, 1); });
    return pairs.size() >= kMinConsensus ? evidence_of(match_from(spots_of(pairs))) : Evidence{};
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
    Taken taken(made);
    std::vector<Likeness> pairs;
    for (const Likeness& likeness : likenesses_) {
      if (!taken.has_either(likeness) && accept(likeness)) {
        taken.add(pairs.emplace_back(likeness));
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
    return miss < slack * slack && arrows_agree(placement.arrow_as_detected(query), stored.arrow);
  }

  // Unmistakable pairs that lie elsewhere. Where a picture occurs twice, as on a stereo card, nothing has moved.
  std::vector<Likeness> moved_pairs(std::span<const Likeness> inliers, const Placement& placement) const {
    const auto is_unmistakable = [&](const Likeness& pair) {
      return pair.distance < kMaxStrayDistance && query_.kin[pair.query] <= kMostStrayKin &&
             arrows_agree(placement.arrow_as_detected(query_.layout.spots[pair.query]),
                          stored_.layout.spots[pair.stored].arrow);
    };
    const auto offset_of = [&](const Likeness& pair) {
      return stored_.layout.spots[pair.stored].centre - placement.apply(query_.layout.spots[pair.query].centre);
    };
    const Taken of_inliers(inliers);
    std::vector<Point> echoes;
    for (const Likeness& pair : likenesses_) {
      if (of_inliers.has_either(pair) && offset_of(pair).length() > kLeastEchoDistance && is_unmistakable(pair)) {
        echoes.push_back(offset_of(pair));
      }
    }
    std::vector<Likeness> moved = pair_up(is_unmistakable, inliers);
    std::erase_if(moved, [&](const Likeness& pair) {
      const Point offset = offset_of(pair);
      const size_t alike = std::ranges::count_if(
          echoes, [&](Point echo) { return (echo - offset).length() < kEchoSlackPerDistance * offset.length(); });
      return alike >= kMinConsensus && alike * kInliersPerEcho >= inliers.size();
    });
    return moved;
  }

  Signs signs_of(std::span<const Likeness> inliers, const Placement& placement, float spread) const {
    const std::vector<Likeness> moved = moved_pairs(inliers, placement);
    const auto is_stray = [&](const Likeness& pair) { return fits(pair, placement, kStrayLooseness); };
    Signs signs = measure_differences(query_, stored_, inliers, placement);
    signs[kStrays] = std::sqrt(std::ranges::count_if(moved, is_stray) / (inliers.size() + 10.0F));
    signs[kMoved] = std::log(3.0F + moved.size());
    signs[kSpareSpread] = std::min<float>(kMostSpareSpread, spread - ample_spread(inliers.size()));
    return signs;
  }

  // Fits a placement to the pairs, looks for all that it explains, and repeats.
  std::optional<Match> match_from(std::vector<SpotPair> spots) const {
    std::optional<Match> match;
    for (const float looseness : kLoosenesses) {
      const std::optional<Placement> placement = Placement::fit(spots);
      if (!placement) {
        return std::nullopt;
      }
      match = {*placement, pair_up([&](const Likeness& pair) { return fits(pair, *placement, looseness); })};
      if (match->inliers.size() < kMinConsensus) {
        return std::nullopt;
      }
      spots = spots_of(match->inliers);
    }
    return match;
  }

  Evidence evidence_of(const std::optional<Match>& match, bool as_photograph = false) const {
    if (!match) {
      return {};
    }
    const auto& [placement, inliers] = *match;
    const Overlap overlap = measure_overlap(query_.layout, stored_.layout, spots_of(inliers), placement);
    Evidence evidence{
        .inliers = static_cast<uint32_t>(inliers.size()),
        .pairs = inliers,
        .share = inliers.size() / std::sqrt(static_cast<double>(query_.codes.size() * stored_.codes.size())),
        .spread = overlap.spread,
        .mirrored = placement.mirrored(),
        .as_photograph = as_photograph,
        .query_area = area_of(overlap.query),
        .stored_area = area_of(overlap.stored)};
    if (evidence.may_be_copy()) {
      evidence.signs = signs_of(inliers, placement, overlap.spread);
      evidence.doubt = (as_photograph ? doubt_of_photograph : doubt_from)(evidence.signs);
    }
    return evidence;
  }

  ComparedPicture query_;
  ComparedPicture stored_;
  // Most alike first.
  std::vector<Likeness> likenesses_;
};

}  // namespace

Area area_of(const Box& box) {
  if (box.area() == 0) {
    return {};
  }
  const auto units = [](float fraction) { return static_cast<uint16_t>(std::clamp(fraction * 65536, 0.0F, 65535.0F)); };
  // Straightening a photograph can move its keypoints over the edge.
  const Point low{std::max(box.low.x, 0.0F), std::max(box.low.y, 0.0F)};
  return {units(low.x), units(low.y), units(box.high.x - low.x), units(box.high.y - low.y)};
}

uint32_t count_consistent(std::span<const Correspondence> correspondences) {
  std::vector<SpotPair> pairs;
  for (const auto& [query, stored] : correspondences.first(std::min(correspondences.size(), kMaxSuggestions))) {
    pairs.push_back({Spot::of(query), Spot::of(stored)});
  }
  return static_cast<uint32_t>(largest_consensus(pairs).size());
}

bool Evidence::may_be_copy() const {
  return inliers >= (as_photograph ? kPhotographInliers : kCopyInliers) &&
         spread >= (as_photograph ? kLeastPhotographSpread : kLeastSpread) + (1.0 / inliers);
}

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
  Comparison comparison(query, stored, Comparison::Partners::three_nearest);
  const Finding finding = comparison.best_finding();
  const Evidence& usual = finding.evidence;
  if (usual.is_copy()) {
    return usual;
  }
  if (const Evidence photograph = std::move(comparison).evidence_as_photograph(finding); photograph.is_copy()) {
    return photograph;
  }
  if (std::max(query.codes.size(), stored.codes.size()) > kMostPlainFeatures) {
    return usual;
  }
  const Evidence unmoved = Comparison(query, stored, Comparison::Partners::all).evidence_if_unmoved();
  return unmoved.spread >= kLeastPlainSpread && unmoved.score() > usual.score() ? unmoved : usual;
}

Evidence compare_as_photograph(const CodedPicture& query, const CodedPicture& stored) {
  Comparison comparison(query, stored, Comparison::Partners::three_nearest);
  const Finding finding = comparison.best_finding();
  return std::move(comparison).evidence_as_photograph(finding);
}

}  // namespace mosaic::vision
