#include "vision/spread.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace mosaic::vision {
namespace {

// A keypoint smaller than this share of either picture is often noise, and counts in proportion to its area.
constexpr float kReliableDiameter = 0.02;
// The grid is as fine as leaves this many possible inliers for each cell.
constexpr float kSpotsPerCell = 2.5;
constexpr int kMinGridSide = 3;
constexpr int kMaxGridSide = 9;
// Detail in only one of the pictures speaks against a copy too, nearly as much as unmatched detail in both.
constexpr float kOneSidedShare = 0.85;
// A cell agrees fully when this share of its possible inliers are found. Hard edits keep over twice as many.
constexpr float kAgreeingShare = 0.15;
// A cell has its full say from this share of the mean cell's keypoints: lettering gets no more say for being dense.
constexpr float kFullSayShare = 0.5;
// The middle is looked at through bell-shaped windows. These are in sides of the box whose middle it is.
constexpr float kWindowDeviation = 0.15;
constexpr std::array<Point, 4> kWindowOffsets = {{{0.09, 0}, {-0.09, 0}, {0, 0.09}, {0, -0.09}}};
// The inliers' box is taken to be at least this share of the overlap wide and high, so that a window spans a cell.
constexpr float kLeastInlierBox = 0.4;
// A window holds few cells, so the worst one reads low even for a copy.
constexpr float kWindowAllowance = 1.35;
// An overlap that is a smaller share than this of both pictures counts in proportion.
constexpr float kFullOverlap = 0.7;

struct Mark {
  Point at;
  float weight = 0;
};

// The overlap as it lies in one of the pictures.
struct Side {
  std::vector<Mark> own;
  std::vector<Mark> other;
  std::vector<Mark> inliers;
  Box box;
};

// Adds the keypoints of one picture that fall within the other to the views of both.
void add_shared(const Layout& picture, const Placement& to_other, const Box& other_extent, Side& here, Side& there) {
  for (const Spot& spot : picture.spots) {
    if (const Spot placed = to_other.apply(spot); other_extent.contains(placed.centre)) {
      const float weight = reliability(spot, placed);
      here.own.push_back({spot.centre, weight});
      here.box.include(spot.centre);
      there.other.push_back({placed.centre, weight});
      there.box.include(placed.centre);
    }
  }
}

// The weight of the marks in each cell of a square grid over the box.
struct Cells {
  Cells(std::span<const Mark> marks, const Box& box, int side) : weights(side * side) {
    const auto step = [&](float share) { return static_cast<int>(std::clamp(share * side, 0.0F, side - 1.0F)); };
    for (const Mark& mark : marks) {
      const Point inside = mark.at - box.low;
      weights[(step(inside.y / box.size().y) * side) + step(inside.x / box.size().x)] += mark.weight;
      total += mark.weight;
    }
  }

  std::vector<float> weights;
  float total = 0;
};

struct CellVerdict {
  Point centre;
  // From 0 to 1.
  float agreement = 0;
  float say = 0;
};

// Cells without keypoints in either picture, such as a clear sky, say nothing and are left out.
std::vector<CellVerdict> judge_cells(const Side& view) {
  const float spots = std::min(view.own.size(), view.other.size());
  const int side = std::clamp(static_cast<int>(std::sqrt(spots / kSpotsPerCell)), kMinGridSide, kMaxGridSide);
  const Cells found(view.inliers, view.box, side);
  const Cells own(view.own, view.box, side);
  const Cells other(view.other, view.box, side);
  const float possible = std::min(own.total, other.total);
  const auto middle_of = [&](int step) { return (step + 0.5F) / side; };
  std::vector<CellVerdict> verdicts;
  for (int cell = 0; cell < side * side; ++cell) {
    const float in_both = std::min(own.weights[cell], other.weights[cell]);
    const float in_either = possible * std::midpoint(own.weights[cell] / own.total, other.weights[cell] / other.total);
    if (const float expected = std::lerp(in_both, in_either, kOneSidedShare); expected > 0) {
      verdicts.push_back({.centre = {view.box.low.x + (middle_of(cell % side) * view.box.size().x),
                                     view.box.low.y + (middle_of(cell / side) * view.box.size().y)},
                          .agreement = std::min(1.0F, found.weights[cell] / (kAgreeingShare * expected)),
                          .say = std::min(kFullSayShare, expected * side * side / possible)});
    }
  }
  return verdicts;
}

template <typename WeightAt>
float mean_agreement(std::span<const CellVerdict> cells, WeightAt weight_at) {
  float agreeing = 0;
  float all = 0;
  for (const CellVerdict& cell : cells) {
    const float weight = cell.say * weight_at(cell.centre);
    agreeing += weight * cell.agreement;
    all += weight;
  }
  return all > 0 ? agreeing / all : 0;
}

// Through a window on the middle of the box, moved by `offset`. Both are scaled to `size`.
float agreement_in_middle(std::span<const CellVerdict> cells, const Box& box, Point size, Point offset) {
  const Point middle{std::midpoint(box.low.x, box.high.x), std::midpoint(box.low.y, box.high.y)};
  return mean_agreement(cells, [&](Point at) {
    const Point apart = Point{(at.x - middle.x) / size.x, (at.y - middle.y) / size.y} - offset;
    return std::exp(-apart.squared_length() / (2 * kWindowDeviation * kWindowDeviation));
  });
}

// The least of three: agreement over the whole overlap, which a watermark fails; in its middle, which a caption or a
// colour chart fails; and in the middle of the inliers, which a frame fails wherever it hangs.
float agreement(const Side& view) {
  const std::vector<CellVerdict> cells = judge_cells(view);
  Box of_inliers;
  for (const Mark& inlier : view.inliers) {
    of_inliers.include(inlier.at);
  }
  const Point size = view.box.size();
  const Point inliers_size{std::max(of_inliers.size().x, kLeastInlierBox * size.x),
                           std::max(of_inliers.size().y, kLeastInlierBox * size.y)};
  float middle = agreement_in_middle(cells, of_inliers, inliers_size, {});
  for (const Point offset : kWindowOffsets) {
    middle = std::min(middle, agreement_in_middle(cells, view.box, size, offset));
  }
  return std::min(mean_agreement(cells, [](Point) { return 1.0F; }), kWindowAllowance * middle);
}

float share_of_picture(const Side& view, const Layout& picture) {
  const float whole = Box::around(picture.spots).area();
  return whole > 0 ? view.box.area() / whole : 0;
}

}  // namespace

Box Box::around(std::span<const Spot> spots) {
  Box box;
  for (const Spot& spot : spots) {
    box.include(spot.centre);
  }
  return box;
}

void Box::include(Point point) {
  low = {std::min(low.x, point.x), std::min(low.y, point.y)};
  high = {std::max(high.x, point.x), std::max(high.y, point.y)};
}

bool Box::contains(Point point) const {
  return point.x >= low.x && point.x <= high.x && point.y >= low.y && point.y <= high.y;
}

float Box::area() const { return std::max(0.0F, size().x) * std::max(0.0F, size().y); }

float reliability(const Spot& here, const Spot& there) {
  const float diameter_squared = std::min(here.arrow.squared_length(), there.arrow.squared_length());
  return std::min(1.0F, diameter_squared / (kReliableDiameter * kReliableDiameter));
}

Overlap measure_overlap(const Layout& query, const Layout& stored, std::span<const SpotPair> inliers,
                        const Placement& placement) {
  Side in_query;
  Side in_stored;
  add_shared(query, placement, stored.extent, in_query, in_stored);
  add_shared(stored, placement.inverse(), query.extent, in_stored, in_query);
  for (const SpotPair& pair : inliers) {
    const float weight = reliability(pair.query, pair.stored);
    in_query.inliers.push_back({pair.query.centre, weight});
    in_stored.inliers.push_back({pair.stored.centre, weight});
  }
  const float of_query = share_of_picture(in_query, query);
  const float of_stored = share_of_picture(in_stored, stored);
  if (of_query == 0 || of_stored == 0) {
    return {};
  }
  // The grid lies on the picture that is more wholly inside the other, since there the overlap is upright.
  return {.spread = agreement(of_query >= of_stored ? in_query : in_stored) *
                    std::min(1.0F, std::max(of_query, of_stored) / kFullOverlap),
          .query = in_query.box,
          .stored = in_stored.box};
}

}  // namespace mosaic::vision
