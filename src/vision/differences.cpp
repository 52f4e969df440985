#include "vision/differences.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <cmath>

#include "vision/shared_insets.h"

// The loops over all pairs of keypoints take a quarter of the time if their sums may be made in any order.
#pragma clang fp reassociate(on)

namespace mosaic::vision {
namespace {

// Noise moves a keypoint by about this share of its diameter, for each unit that it moves the code.
constexpr float kShiftPerDistance = 0.005;
// Rounding alone gives two codes this squared distance.
constexpr float kLeastDistance = 10;
// A keypoint lies in a gap if this many unmatched ones of the other picture are nearer to it than any inlier.
constexpr float kLeastGap = 4;
// A code with more kin than this is a repeated shape.
constexpr uint16_t kMostUnrepeatedKin = 2;
// Means count this many more keypoints, of value zero, so that a few say little.
constexpr float kInlierPrior = 10;
constexpr float kGapPrior = 5;
// Of an inset's sides. Keypoints on its outline may match whatever it holds.
constexpr float kInsetMargin = 0.05;
constexpr float kSureLack = 1.5;
constexpr float kShortStep = 0.01;

// By coordinate, so that loops over them use vector instructions.
struct Points {
  std::vector<float> x;
  std::vector<float> y;

  size_t size() const { return x.size(); }
  Point operator[](size_t i) const { return {x[i], y[i]}; }
  void add(Point point) {
    x.push_back(point.x);
    y.push_back(point.y);
  }
  float count_within(const Box& box) const {
    float count = 0;
    for (size_t i = 0; i < size(); ++i) {
      count += x[i] > box.low.x && x[i] < box.high.x && y[i] > box.low.y && y[i] < box.high.y ? 1 : 0;
    }
    return count;
  }
  float squared_distance_to_nearest(Point point) const {
    // Floats that are not negative are ordered like their bits, and only integers have a vector minimum.
    auto least = std::bit_cast<int32_t>(INFINITY);
    for (size_t i = 0; i < size(); ++i) {
      least = std::min(least, std::bit_cast<int32_t>(((*this)[i] - point).squared_length()));
    }
    return std::bit_cast<float>(least);
  }
};

float quantile(std::vector<float>& values, float share) {
  const auto place = values.begin() + std::lround(share * (values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

// At twice the angle, and the square of the length.
Point squared(Point point) { return {(point.x * point.x) - (point.y * point.y), 2 * point.x * point.y}; }

// A unit vector that is the same for arrows at right angles to each other.
Point square_direction(Point arrow) {
  const float length = arrow.squared_length();
  return std::isnormal(length) ? squared(squared(arrow) * (1 / length)) : Point{};
}

// How many times as long the arrow is once placed, if sizes are kept, and at least 1. A picture at half its width would
// otherwise hide half the parallax of a step to the side.
float lengthening(const Placement& placement, Spot spot) {
  spot.arrow = spot.arrow * (kShortStep / spot.arrow.length());
  const Point along = placement.apply(spot).arrow;
  const Point across = placement.apply(Spot{spot.centre, {-spot.arrow.y, spot.arrow.x}}).arrow;
  return std::fmax(1.0F, along.length() / std::sqrt(std::abs((along.x * across.y) - (along.y * across.x))));
}

// How far the corners of one picture lie outside the other on average, in its own sides.
float overhang(const Box& own, const Placement& to_other, const Box& other) {
  const Placement back = to_other.inverse();
  float sum = 0;
  for (const Point corner : {own.low, own.high, {own.low.x, own.high.y}, {own.high.x, own.low.y}}) {
    const auto [x, y] = to_other.apply(corner);
    const Point inside{std::fmin(std::fmax(x, other.low.x), other.high.x),
                       std::fmin(std::fmax(y, other.low.y), other.high.y)};
    const Point out = back.apply(inside) - corner;
    sum += std::fmin(1.0F, Point{out.x / own.size().x, out.y / own.size().y}.length());
  }
  return sum / 4;
}

// The share of its dimensions that are zero.
float blankness(const Code& code) {
  uint8_t zeros = 0;
  for (const uint8_t pair : code) {
    zeros += ((pair & 0x0F) == 0 ? 1 : 0) + ((pair & 0xF0) == 0 ? 1 : 0);
  }
  return static_cast<float>(zeros) / kDimensions;
}

class Differences {
 public:
  Differences(const ComparedPicture& query, const ComparedPicture& stored, std::span<const Likeness> inliers,
              const Placement& placement)
      : query_(query), stored_(stored), inliers_(inliers), placement_(placement), count_(inliers.size()) {
    for (const Likeness& inlier : inliers) {
      pairs_.push_back({query.layout.spots[inlier.query], stored.layout.spots[inlier.stored]});
      places_.add(pairs_.back().stored.centre);
    }
  }

  Signs measure() && {
    signs_[kInliers] = std::log(count_);
    signs_[kLowDistance] = log_distance(inliers_.size() / 10);
    signs_[kHighDistance] = log_distance(inliers_.size() * 85 / 100);
    signs_[kStretch] = std::log(placement_.stretch_at(pairs_.front().query.centre));
    signs_[kOverhang] = std::min(overhang(query_.layout.extent, placement_, stored_.layout.extent),
                                 overhang(stored_.layout.extent, placement_.inverse(), query_.layout.extent));
    compare_neighbours(measure_misfits());
    measure_print();
    const Unmatched in_query = unmatched_in(query_);
    const Unmatched in_stored = unmatched_in(stored_);
    measure_gaps(in_query, in_stored);
    measure_insets(in_query.places, in_stored.places);
    return signs_;
  }

 private:
  // The keypoints of one picture that fall within the other and are no inliers, as they lie in the stored one.
  struct Unmatched {
    Points places;
    std::vector<Point> arrows;
    std::vector<float> reliabilities;
    std::vector<const Code*> codes;
  };

  // As seen from the unmatched keypoints of one picture.
  struct Gaps {
    float largest = 0;
    float largest_sure = 0;
    float keypoints = 0;
    float squareness = 0;
    float blankness = 0;
  };

  float log_distance(size_t inlier) const { return std::log(inliers_[inlier].distance + kLeastDistance); }

  // Returns the direction of each inlier's miss, with a length that nears 1 as noise fails to explain it.
  Points measure_misfits() {
    const auto miss = [this](const Placement& placement, size_t i) {
      return placement.apply(pairs_[i].query.centre) - places_[i];
    };
    std::vector<float> noise(pairs_.size());
    std::vector<float> weights(pairs_.size());
    for (size_t i = 0; i < pairs_.size(); ++i) {
      noise[i] = kShiftPerDistance * pairs_[i].stored.arrow.length() * std::sqrt(inliers_[i].distance + kLeastDistance);
      weights[i] = 0.01F / ((noise[i] * noise[i]) + miss(placement_, i).squared_length());
    }
    const Placement exact = Placement::fit(pairs_, weights).value_or(placement_);
    std::vector<float> misfits(pairs_.size());
    Points directions;
    Point in_line;
    const Placement to_query = exact.inverse();
    for (size_t i = 0; i < pairs_.size(); ++i) {
      const Point off = miss(exact, i) * lengthening(to_query, {places_[i], miss(exact, i)});
      misfits[i] = off.length() / noise[i];
      directions.add(off * (1 / (off.length() + (2 * noise[i]))));
      in_line = in_line + squared(directions[i]);
    }
    signs_[kUsualMisfit] = std::log(quantile(misfits, 0.5F) + 0.2F);
    signs_[kHighMisfit] = std::log(quantile(misfits, 0.9F) + 0.5F);
    signs_[kMisfitInLine] = in_line.length() / (count_ + kInlierPrior);
    return directions;
  }

  // Near inliers count most, but not those that overlap, since they share their noise.
  void compare_neighbours(const Points& misses) {
    std::vector<float> squared_radii(pairs_.size());
    std::vector<float> distances(pairs_.size());
    float mean_distance = 0;
    for (size_t i = 0; i < pairs_.size(); ++i) {
      squared_radii[i] = pairs_[i].stored.arrow.squared_length() / 4;
      distances[i] = log_distance(i);
      mean_distance += distances[i] / count_;
    }
    for (size_t i = 0; i < pairs_.size(); ++i) {
      float weights = 0;
      float drift = 0;
      float distance = 0;
      for (size_t j = 0; j < pairs_.size(); ++j) {
        const float apart = (places_[i] - places_[j]).squared_length();
        const float counts = apart > std::max(+squared_radii[i], +squared_radii[j]) ? 1 : 0;
        const float weight = counts / ((apart * apart) + 1e-12F);
        weights += weight;
        drift += weight * misses[i].dot(misses[j]);
        distance += weight * (distances[j] - mean_distance);
      }
      if (weights > 0) {
        signs_[kDrift] += drift / weights / (count_ + kInlierPrior);
        signs_[kPatchyDistance] += (distances[i] - mean_distance) * distance / weights / (count_ + kInlierPrior);
      }
    }
  }

  void measure_print() {
    Point square;
    for (const Likeness& inlier : inliers_) {
      square = square + square_direction(stored_.layout.spots[inlier.stored].arrow);
      signs_[kKin] += std::log(static_cast<float>(query_.kin[inlier.query])) / count_;
      signs_[kUnrepeated] += query_.kin[inlier.query] <= kMostUnrepeatedKin ? 1 / count_ : 0;
      signs_[kBlankness] +=
          (blankness(query_.codes[inlier.query]) + blankness(stored_.codes[inlier.stored])) / (2 * count_);
    }
    signs_[kSquareness] = square.length() / count_;
  }

  Unmatched unmatched_in(const ComparedPicture& picture) const {
    const bool is_query = &picture == &query_;
    const Placement to_other = is_query ? placement_ : placement_.inverse();
    const Box& other_extent = (is_query ? stored_ : query_).layout.extent;
    std::bitset<kMaxDescriptors> matched;
    for (const Likeness& inlier : inliers_) {
      matched[is_query ? inlier.query : inlier.stored] = true;
    }
    Unmatched unmatched;
    for (size_t i = 0; i < picture.codes.size(); ++i) {
      const Spot& spot = picture.layout.spots[i];
      if (const Spot placed = to_other.apply(spot); !matched[i] && other_extent.contains(placed.centre)) {
        unmatched.places.add((is_query ? placed : spot).centre);
        unmatched.arrows.push_back((is_query ? placed : spot).arrow);
        unmatched.reliabilities.push_back(reliability(spot, placed));
        unmatched.codes.push_back(&picture.codes[i]);
      }
    }
    return unmatched;
  }

  Gaps gaps_around(const Unmatched& own, const Unmatched& other) const {
    Gaps gaps;
    Point square;
    for (size_t i = 0; i < own.places.size(); ++i) {
      const float reach = places_.squared_distance_to_nearest(own.places[i]);
      float inside = 0;
      float sure = 0;
      for (size_t j = 0; j < other.places.size(); ++j) {
        const float counts = (other.places[j] - own.places[i]).squared_length() < reach ? 1 : 0;
        inside += counts;
        sure += counts * other.reliabilities[j];
      }
      gaps.largest = std::max(gaps.largest, inside);
      gaps.largest_sure = std::max(gaps.largest_sure, sure);
      if (inside >= kLeastGap) {
        ++gaps.keypoints;
        square = square + square_direction(own.arrows[i]);
        gaps.blankness += blankness(*own.codes[i]) - signs_[kBlankness];
      }
    }
    gaps.squareness = square.length() / (gaps.keypoints + kGapPrior);
    gaps.blankness /= gaps.keypoints + kGapPrior;
    return gaps;
  }

  // REQUIRES: print has been measured.
  void measure_gaps(const Unmatched& in_query, const Unmatched& in_stored) {
    const Gaps a = gaps_around(in_query, in_stored);
    const Gaps b = gaps_around(in_stored, in_query);
    const float in_gaps = std::min(a.keypoints, b.keypoints);
    const float missed_elsewhere = 1 + std::min(in_query.places.size(), in_stored.places.size()) - in_gaps;
    signs_[kLargestGap] = std::log(kGapPrior + std::min(a.largest, b.largest));
    signs_[kLargestSureGap] = std::log(2 + std::min(a.largest_sure, b.largest_sure));
    signs_[kLostInGaps] = std::log(kGapPrior + (in_gaps * std::log(1 + (count_ / missed_elsewhere))));
    signs_[kGapBlankness] = std::min(a.blankness, b.blankness);
    signs_[kMostGapBlankness] = std::max(a.blankness, b.blankness);
    signs_[kMostGapSquareness] = std::max(a.squareness, b.squareness);
  }

  // The inliers that the box would have if it matched like the rest, against those that it has.
  float lack_within(const Box& box, const Points& in_query, const Points& in_stored) const {
    const Point margin = box.size() * kInsetMargin;
    const Box inner{box.low + margin, box.high - margin};
    const float found = places_.count_within(inner);
    const float missed = (in_query.count_within(inner) + in_stored.count_within(inner)) / 2;
    const float missed_elsewhere = ((in_query.size() + in_stored.size()) / 2.0F) - missed;
    const float rate = (count_ - found) / (1 + count_ - found + missed_elsewhere);
    return std::log((2 + (rate * (found + missed))) / (2 + (3 * found)));
  }

  void measure_insets(const Points& in_query, const Points& in_stored) {
    float pasted_lack = 0;
    for (const PlacedInset& inset : pair_up_insets(query_.insets, stored_.insets, placement_)) {
      const float lack = lack_within(inset.box, in_query, in_stored);
      if (inset.shared_clarity > 0 && lack > signs_[kSwappedLack]) {
        signs_[kSwappedLack] = lack;
        signs_[kSwappedClarity] = std::min(lack, kSureLack) * inset.shared_clarity;
      } else if (inset.shared_clarity == 0 && lack > pasted_lack) {
        pasted_lack = lack;
        signs_[kPasted] = std::min(lack, kSureLack) / (0.5F + inset.in_other_picture);
      }
    }
  }

  const ComparedPicture& query_;
  const ComparedPicture& stored_;
  std::span<const Likeness> inliers_;
  const Placement& placement_;
  float count_;
  std::vector<SpotPair> pairs_;
  // Of the inliers, in the stored picture.
  Points places_;
  Signs signs_{};
};

}  // namespace

Signs measure_differences(const ComparedPicture& query, const ComparedPicture& stored,
                          std::span<const Likeness> inliers, const Placement& placement) {
  return Differences(query, stored, inliers, placement).measure();
}

}  // namespace mosaic::vision
