#include "vision/spread.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

namespace mosaic::vision {
namespace {

// The grid is as fine as leaves this many possible inliers for each cell.
constexpr float kSpotsPerCell = 2.5;
constexpr int kMinGridSide = 3;
constexpr int kMaxGridSide = 9;
// A cell agrees fully when this share of its possible inliers are found. Hard edits keep about twice as many.
constexpr float kAgreeingShare = 0.2;
// A cell has its full say from this share of the mean cell's keypoints: lettering gets no more say for being dense.
constexpr float kFullSayShare = 0.5;
// The middle is looked at through a bell-shaped window, in five places because a frame on a wall need not be centred.
// These are in sides of the grid, from its centre.
constexpr float kWindowDeviation = 0.15;
constexpr std::array<Point, 5> kWindowCentres = {{{0, 0}, {0.15, 0}, {-0.15, 0}, {0, 0.15}, {0, -0.15}}};
// A window holds few cells, so the worst of five reads low even for a copy.
constexpr float kWindowAllowance = 1.35;
// An overlap that is a smaller share than this of both pictures counts in proportion.
constexpr float kFullOverlap = 0.7;

// One picture's keypoints that fall within the other picture.
struct Shared {
  std::vector<Point> here;
  std::vector<Point> there;
  Box box;
  // Of its picture, by area.
  float share = 0;
};

Box box_around(std::span<const Spot> spots) {
  Box box;
  for (const Spot& spot : spots) {
    box.include(spot.centre);
  }
  return box;
}

Shared find_shared(std::span<const Spot> spots, const Placement& to_other, std::span<const Spot> other) {
  const Box other_box = box_around(other);
  Shared shared;
  for (const Spot& spot : spots) {
    if (const Point there = to_other.apply(spot.centre); other_box.contains(there)) {
      shared.here.push_back(spot.centre);
      shared.there.push_back(there);
      shared.box.include(spot.centre);
    }
  }
  shared.share = shared.box.area() > 0 ? shared.box.area() / box_around(spots).area() : 0;
  return shared;
}

// How many points lie in each cell of a square grid over the box.
std::vector<float> count_by_cell(std::span<const Point> points, const Box& box, int side) {
  const auto step = [&](float value, float low, float high) {
    return std::clamp(static_cast<int>((value - low) / (high - low) * side), 0, side - 1);
  };
  std::vector<float> counts(side * side);
  for (const Point point : points) {
    ++counts[(step(point.y, box.low.y, box.high.y) * side) + step(point.x, box.low.x, box.high.x)];
  }
  return counts;
}

class WeightedMean {
 public:
  void add(float value, float weight) {
    sum_ += value * weight;
    weight_ += weight;
  }
  float value() const { return sum_ / weight_; }

 private:
  float sum_ = 0;
  float weight_ = 0;
};

// The share of a grid's cells whose keypoints agree: over the whole grid, which a watermark or caption fails, or in its
// middle, which a frame fails, whichever is less. Cells without keypoints, such as a clear sky, say nothing.
float agreement(const Shared& own, const Shared& other, std::span<const Point> inliers) {
  const float possible = std::min(own.here.size(), other.there.size());
  const int side = std::clamp(static_cast<int>(std::sqrt(possible / kSpotsPerCell)), kMinGridSide, kMaxGridSide);
  const std::vector<float> found = count_by_cell(inliers, own.box, side);
  const std::vector<float> own_spots = count_by_cell(own.here, own.box, side);
  const std::vector<float> other_spots = count_by_cell(other.there, own.box, side);
  const auto from_middle = [&](int step) { return ((step + 0.5F) / side) - 0.5F; };
  WeightedMean whole;
  std::array<WeightedMean, kWindowCentres.size()> windows;
  for (int cell = 0; cell < side * side; ++cell) {
    // Detail in only one of the pictures speaks against a copy too, though less than unmatched detail in both.
    const float in_both = std::min(own_spots[cell], other_spots[cell]);
    const float in_either =
        possible * ((own_spots[cell] / own.here.size()) + (other_spots[cell] / other.there.size())) / 2;
    const float expected = (in_both + (2 * in_either)) / 3;
    if (expected > 0) {
      const float agrees = std::min(1.0F, found[cell] / (kAgreeingShare * expected));
      const float say = std::min(kFullSayShare, expected * side * side / possible);
      const Point offset{from_middle(cell % side), from_middle(cell / side)};
      whole.add(agrees, say);
      for (size_t i = 0; i < windows.size(); ++i) {
        const float apart = (offset - kWindowCentres[i]).squared_length();
        windows[i].add(agrees, say * std::exp(-apart / (2 * kWindowDeviation * kWindowDeviation)));
      }
    }
  }
  return std::min(whole.value(), kWindowAllowance * std::ranges::min(windows, {}, &WeightedMean::value).value());
}

}  // namespace

void Box::include(Point point) {
  low = {std::min(low.x, point.x), std::min(low.y, point.y)};
  high = {std::max(high.x, point.x), std::max(high.y, point.y)};
}

bool Box::contains(Point point) const {
  return point.x >= low.x && point.x <= high.x && point.y >= low.y && point.y <= high.y;
}

float Box::area() const { return std::max(0.0F, high.x - low.x) * std::max(0.0F, high.y - low.y); }

Overlap measure_overlap(std::span<const Spot> query, std::span<const Spot> stored, std::span<const SpotPair> inliers,
                        const Placement& placement) {
  const Shared of_query = find_shared(query, placement, stored);
  const Shared of_stored = find_shared(stored, placement.inverse(), query);
  if (of_query.share == 0 || of_stored.share == 0) {
    return {};
  }
  // The grid lies on the picture that is more wholly inside the other, since there the overlap is upright.
  const bool on_query = of_query.share >= of_stored.share;
  std::vector<Point> points;
  points.reserve(inliers.size());
  for (const SpotPair& pair : inliers) {
    points.push_back(on_query ? pair.query.centre : pair.stored.centre);
  }
  const float cells = on_query ? agreement(of_query, of_stored, points) : agreement(of_stored, of_query, points);
  return {.spread = cells * std::min(1.0F, std::max(of_query.share, of_stored.share) / kFullOverlap),
          .query = of_query.box,
          .stored = of_stored.box};
}

}  // namespace mosaic::vision
