#include "vision/bend.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace mosaic::vision {
namespace {

// A polynomial runs wild beyond the pairs. In the query's longer side.
constexpr double kMostShift = 0.06;
// Of the wish for no bend.
constexpr double kStraightnessWeight = 0.2;
// So that the wish leaves a lens's own term freer than the rest.
constexpr double kLensScale = 3;

// Large keypoints are less exact, and a pair that lies far off may be false.
double weight_of(const Spot& spot, Point miss) {
  return 1 / (4e-4 + spot.arrow.squared_length() + (50 * miss.squared_length()));
}

}  // namespace

Bend::Bend(std::span<const SpotPair> pairs, const Placement& placement) {
  for (const SpotPair& pair : pairs) {
    middle_ = middle_ + (pair.query.centre * (1.0F / pairs.size()));
  }
  const Placement to_query = placement.inverse();
  for (size_t axis = 0; axis < weights_.size(); ++axis) {
    LeastSquares equations;
    for (size_t term = 0; term < LeastSquares::kUnknowns; ++term) {
      LeastSquares::Row is_zero{};
      is_zero[term] = 1;
      equations.add(is_zero, kStraightnessWeight);
    }
    for (const auto& [query, stored] : pairs) {
      const Point miss = to_query.apply(stored.centre) - query.centre;
      LeastSquares::Row equation = terms_at(query.centre, axis);
      equation.back() = axis == 0 ? miss.x : miss.y;
      equations.add(equation, weight_of(query, miss));
    }
    weights_[axis] = equations.solve().value_or(weights_[axis]);
  }
}

// A lens shifts by the cube of the distance from its axis. The lower terms let that axis lie anywhere, as in a crop.
LeastSquares::Row Bend::terms_at(Point point, size_t axis) const {
  const auto [x, y] = point - middle_;
  return {1, x, y, x * x, x * y, y * y, kLensScale * (axis == 0 ? x : y) * ((x * x) + (y * y))};
}

Point Bend::straightened(Point point) const {
  const auto shift = [&](size_t axis) {
    const double sum =
        std::inner_product(weights_[axis].begin(), weights_[axis].end(), terms_at(point, axis).begin(), 0.0);
    return std::isnan(sum) ? 0 : static_cast<float>(std::clamp(sum, -kMostShift, kMostShift));
  };
  return point + Point{shift(0), shift(1)};
}

}  // namespace mosaic::vision
