#include "vision/shared_insets.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace mosaic::vision {
namespace {

// The box around a picture that lies square is at most so many times as large as the picture.
constexpr float kMostSlant = 1.04;
// In the stored picture's longer side.
constexpr float kSideSlack = 0.012;
constexpr float kLeastOverlap = 0.6;

// Clockwise.
using Corners = std::array<Point, 4>;

Corners corners_of(const Inset& inset) {
  const auto at = [](float x, float y) { return Point{x / 255, y / 255}; };
  return {at(inset.left, inset.top), at(inset.right, inset.top), at(inset.right, inset.bottom),
          at(inset.left, inset.bottom)};
}

Corners corners_of(const Inset& inset, const Placement& placement) {
  Corners corners = corners_of(inset);
  std::ranges::transform(corners, corners.begin(), [&](Point corner) { return placement.apply(corner); });
  return corners;
}

Box box_around(const Corners& corners) {
  Box box{corners[0], corners[0]};
  for (const Point corner : corners) {
    box.include(corner);
  }
  return box;
}

bool lies_square(const Corners& corners) {
  const float area = (corners[1] - corners[0]).length() * (corners[2] - corners[1]).length();
  return box_around(corners).area() <= kMostSlant * area;
}

// One side may differ: where a photograph is as dark as its page, another line is taken for its edge.
bool coincide(const Box& a, const Box& b) {
  const Point low = a.low - b.low;
  const Point high = a.high - b.high;
  const auto is_small = [](float apart) { return std::abs(apart) < kSideSlack; };
  const Box both{{std::max(a.low.x, b.low.x), std::max(a.low.y, b.low.y)},
                 {std::min(a.high.x, b.high.x), std::min(a.high.y, b.high.y)}};
  return std::ranges::count_if(std::array{low.x, low.y, high.x, high.y}, is_small) >= 3 &&
         both.area() > kLeastOverlap * std::max(a.area(), b.area());
}

}  // namespace

std::vector<PlacedInset> pair_up_insets(std::span<const Inset> query, std::span<const Inset> stored,
                                        const Placement& placement) {
  if (query.empty() || stored.empty() || !lies_square(corners_of(query.front(), placement))) {
    return {};
  }
  query = query.subspan(1);
  stored = stored.subspan(1);
  std::vector<PlacedInset> all;
  for (const Inset& inset : query) {
    all.push_back({.box = box_around(corners_of(inset, placement)), .in_other_picture = stored.size()});
  }
  for (const Inset& inset : stored) {
    PlacedInset& own =
        all.emplace_back(PlacedInset{.box = box_around(corners_of(inset)), .in_other_picture = query.size()});
    for (size_t i = 0; i < query.size(); ++i) {
      if (coincide(all[i].box, own.box)) {
        const float clarity = std::min(query[i].clarity, inset.clarity) / 255.0F;
        all[i].shared_clarity = std::max(all[i].shared_clarity, clarity);
        own.shared_clarity = std::max(own.shared_clarity, clarity);
      }
    }
  }
  return all;
}

}  // namespace mosaic::vision
