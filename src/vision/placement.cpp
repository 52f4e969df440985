#include "vision/placement.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "vision/least_squares.h"

namespace mosaic::vision {
namespace {

// The most that one direction may be scaled over another, and one end of the match over the other.
constexpr float kMaxStretch = 2.5F;
constexpr float kMaxForeshortening = 2.0F;
// An arrow is far less exact than a centre.
constexpr double kArrowWeight = 0.5;
// Of the wish for no perspective, which decides where the pairs are too few or too close together to tell.
constexpr double kFlatnessWeight = 0.003;

}  // namespace

Spot Spot::of(const Keypoint& keypoint) {
  constexpr float kUnit = 1.0F / 65536;
  const float diameter = std::exp2(static_cast<float>(keypoint.log_size) / 16) * kUnit;
  const float angle = static_cast<float>(keypoint.angle) * (std::numbers::pi_v<float> / 128);
  return {.centre = {static_cast<float>(keypoint.x) * kUnit, static_cast<float>(keypoint.y) * kUnit},
          .arrow = {diameter * std::cos(angle), diameter * std::sin(angle)}};
}

Placement Placement::from_pair(const SpotPair& pair, bool mirrored, float widening) {
  const float flip = mirrored ? -1 : 1;
  const Point from = Placement({widening, 0, 0, 0, flip, 0, 0, 0, 1}).arrow_as_detected(pair.query);
  const Point to = pair.stored.arrow;
  const float cosine = from.dot(to) / from.squared_length();
  const float sine = ((from.x * to.y) - (from.y * to.x)) / from.squared_length();
  Placement placement({cosine * widening, -sine * flip, 0, sine * widening, cosine * flip, 0, 0, 0, 1});
  const Point shift = pair.stored.centre - placement.apply(pair.query.centre);
  placement.matrix_[2] = shift.x;
  placement.matrix_[5] = shift.y;
  return placement;
}

std::optional<Placement> Placement::fit(std::span<const SpotPair> pairs, std::span<const float> weights) {
  LeastSquares equations;
  equations.add({0, 0, 0, 0, 0, 0, 1, 0, 0}, kFlatnessWeight);
  equations.add({0, 0, 0, 0, 0, 0, 0, 1, 0}, kFlatnessWeight);
  for (size_t i = 0; i < pairs.size(); ++i) {
    const auto& [query, stored] = pairs[i];
    const double weight = weights.empty() ? 1 : weights[i];
    const double x = query.centre.x;
    const double y = query.centre.y;
    const double u = stored.centre.x;
    const double v = stored.centre.y;
    equations.add({x, y, 1, 0, 0, 0, -u * x, -u * y, u}, weight);
    equations.add({0, 0, 0, x, y, 1, -v * x, -v * y, v}, weight);
    // The same two, differentiated along the arrow.
    const auto [dx, dy] = query.arrow;
    const auto [du, dv] = stored.arrow;
    equations.add({dx, dy, 0, 0, 0, 0, -(u * dx) - (du * x), -(u * dy) - (du * y), du}, kArrowWeight);
    equations.add({0, 0, 0, dx, dy, 0, -(v * dx) - (dv * x), -(v * dy) - (dv * y), dv}, kArrowWeight);
  }
  const auto solution = equations.solve();
  if (!solution) {
    return std::nullopt;
  }
  std::array<float, 9> matrix{};
  std::ranges::copy(*solution, matrix.begin());
  matrix.back() = 1;
  const Placement placement(matrix);

  const auto depth = [&](const SpotPair& pair) { return Point{matrix[6], matrix[7]}.dot(pair.query.centre) + 1; };
  const auto [nearest, farthest] = std::ranges::minmax(pairs, {}, depth);
  const bool keeps_its_shape = placement.stretch_at(pairs.front().query.centre) < kMaxStretch;
  if (depth(nearest) * kMaxForeshortening < depth(farthest) || !keeps_its_shape) {
    return std::nullopt;
  }
  return placement;
}

float Placement::stretch_at(Point point) const {
  constexpr float kStep = 0.01F;
  const Point across = apply(Spot{point, {kStep, 0}}).arrow;
  const Point down = apply(Spot{point, {0, kStep}}).arrow;
  const float area = std::abs((across.x * down.y) - (across.y * down.x));
  // The mean of the stretch and its inverse.
  const float mean = (across.squared_length() + down.squared_length()) / (2 * area);
  return mean + std::sqrt(std::abs((mean * mean) - 1));
}

Point Placement::apply(Point point) const {
  const auto row = [&](size_t at) { return (matrix_[at] * point.x) + (matrix_[at + 1] * point.y) + matrix_[at + 2]; };
  const float scale = 1 / row(6);
  return {row(0) * scale, row(3) * scale};
}

Spot Placement::apply(const Spot& spot) const {
  const Point centre = apply(spot.centre);
  return {centre, apply(Point{spot.centre.x + spot.arrow.x, spot.centre.y + spot.arrow.y}) - centre};
}

// A keypoint points across an edge, and its size follows the area.
Point Placement::arrow_as_detected(const Spot& spot) const {
  const Point edge = apply(Spot{spot.centre, {-spot.arrow.y, spot.arrow.x}}).arrow;
  const Point across{edge.y, -edge.x};
  const float area = across.dot(apply(spot).arrow);
  return across * std::copysign(std::sqrt(std::abs(area) / across.squared_length()), area);
}

// The adjugate: a homography's scale does not matter.
Placement Placement::inverse() const {
  const auto [a, b, c, d, e, f, g, h, i] = matrix_;
  return Placement({(e * i) - (f * h), (c * h) - (b * i), (b * f) - (c * e),  //
                    (f * g) - (d * i), (a * i) - (c * g), (c * d) - (a * f),  //
                    (d * h) - (e * g), (b * g) - (a * h), (a * e) - (b * d)});
}

bool Placement::mirrored() const {
  const std::array<float, 9> adjugate = inverse().matrix_;
  return (matrix_[0] * adjugate[0]) + (matrix_[1] * adjugate[3]) + (matrix_[2] * adjugate[6]) < 0;
}

}  // namespace mosaic::vision
