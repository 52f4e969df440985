#include "vision/spread.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace mosaic::vision {
namespace {

// The grid is as fine as leaves this many inliers for each cell, if they are spread evenly.
constexpr float kInliersPerCell = 4;
constexpr float kMix = 0.7;
constexpr float kRate = 0.3;
constexpr int kMinGridSide = 3;
constexpr int kMaxGridSide = 8;
// Of the bell that weighs the cells, in sides of the grid.
constexpr float kMiddleDeviation = 0.23;
// An overlap that is a smaller share than this of both pictures counts in proportion.
constexpr float kFullOverlap = 0.5;
constexpr float kCellCap = 0.5;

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

// The weighted share of cells that have an inlier. Cells without keypoints, such as a clear sky, say nothing.
float share_of_cells(const Shared& own, const Shared& other, std::span<const Point> inliers) {
  const float possible = std::min(own.here.size(), other.there.size());
  const int side = std::clamp(static_cast<int>(std::sqrt(possible / kInliersPerCell)), kMinGridSide, kMaxGridSide);
  const std::vector<float> matched = count_by_cell(inliers, own.box, side);
  const std::vector<float> own_spots = count_by_cell(own.here, own.box, side);
  const std::vector<float> other_spots = count_by_cell(other.there, own.box, side);
  const float mean_spots = possible / (side * side);
  float agreeing = 0;
  float all = 0;
  for (int cell = 0; cell < side * side; ++cell) {
    const int row = cell / side;
    const Point from_middle{((cell % side) + 0.5F) / side - 0.5F, (row + 0.5F) / side - 0.5F};
    const float both = std::min(own_spots[cell], other_spots[cell]);
    const float either = possible * (own_spots[cell] / own.here.size() + other_spots[cell] / other.there.size()) / 2;
    const float expected = kMix * either + (1 - kMix) * both;
    const float weight = std::exp(-from_middle.squared_length() / (2 * kMiddleDeviation * kMiddleDeviation)) *
                         std::min(kCellCap, expected / mean_spots);
    all += weight;
    agreeing += expected > 0 ? weight * std::min(1.F, matched[cell] / (kRate * expected)) : 0;
  }
  return agreeing / all;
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
  const float cells =
      on_query ? share_of_cells(of_query, of_stored, points) : share_of_cells(of_stored, of_query, points);
  return {.spread = cells * std::min(1.0F, std::max(of_query.share, of_stored.share) / kFullOverlap),
          .query = of_query.box,
          .stored = of_stored.box};
}

}  // namespace mosaic::vision
