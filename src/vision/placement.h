// Where one picture lies in another: a map from points of the query to points of the stored picture.
#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <span>

#include "vision/features.h"

namespace mosaic::vision {

struct Point {
  float x = 0;
  float y = 0;

  Point operator+(Point other) const { return {x + other.x, y + other.y}; }
  Point operator*(float factor) const { return {x * factor, y * factor}; }
  Point operator-(Point other) const { return {x - other.x, y - other.y}; }
  float dot(Point other) const { return (x * other.x) + (y * other.y); }
  float squared_length() const { return dot(*this); }
  float length() const { return std::sqrt(squared_length()); }
  bool operator==(const Point&) const = default;
};

// A keypoint in fractions of its picture's longer side.
struct Spot {
  Point centre;
  // Along the keypoint's direction, and as long as its diameter.
  Point arrow;

  static Spot of(const Keypoint& keypoint);
  bool operator==(const Spot&) const = default;
};

struct SpotPair {
  Spot query;
  Spot stored;

  bool operator==(const SpotPair&) const = default;
};

// A homography.
class Placement {
 public:
  // The shift, turn and scaling that lays one spot on the other, once the query has been made so many times as wide.
  static Placement from_pair(const SpotPair& pair, bool mirrored, float widening = 1);
  // By least squares on the centres. The arrows count a little, so that pairs on one line still fix a placement.
  // Nothing if the result is one that no photograph or edit would give, such as a fold or a squashed strip.
  // `weights` are those of the centres: one for each pair, or none for 1 each.
  static std::optional<Placement> fit(std::span<const SpotPair> pairs, std::span<const float> weights = {});

  Point apply(Point point) const;
  Spot apply(const Spot& spot) const;
  // The arrow that the keypoint would get in the placed picture. Under a stretch that is not its placed arrow.
  Point arrow_as_detected(const Spot& spot) const;
  // By how much one direction is scaled over another there: at least 1.
  float stretch_at(Point point) const;
  Placement inverse() const;
  bool mirrored() const;

 private:
  explicit Placement(const std::array<float, 9>& matrix) : matrix_(matrix) {}

  // By rows.
  std::array<float, 9> matrix_;
};

}  // namespace mosaic::vision
