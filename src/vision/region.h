#pragma once

namespace mosaic::vision {

// Part of a picture, in fractions of its width and height from the top left corner.
struct Region {
  double x = 0;
  double y = 0;
  double width = 0;
  double height = 0;

  static constexpr Region whole() { return {.width = 1, .height = 1}; }

  double area() const { return width * height; }
  // Each comparison is false for NaN.
  bool lies_within_picture() const {
    constexpr double kEdge = 1.001;
    return x >= 0 && y >= 0 && width > 0 && height > 0 && x + width <= kEdge && y + height <= kEdge;
  }
  // Whether it leaves out nothing but a rounding error, such as that of the features' format.
  bool is_all_of_picture() const {
    constexpr double kRounding = 2e-5;
    return lies_within_picture() && x < kRounding && y < kRounding && width > 1 - kRounding && height > 1 - kRounding;
  }
  // `inner` is in fractions of this region, and the result in fractions of the picture.
  Region part(const Region& inner) const {
    return {x + (inner.x * width), y + (inner.y * height), inner.width * width, inner.height * height};
  }

  bool operator==(const Region&) const = default;
};

}  // namespace mosaic::vision
