#include "extractor/sift/descriptors.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <opencv2/core.hpp>

#include "extractor/sift/gradients.h"

namespace mosaic::extractor::sift {
namespace {

// A descriptor is a square of cells, each a histogram of directions.
constexpr int kCells = 4;
constexpr int kDirections = 8;
static_assert(kCells * kCells * kDirections == vision::kDimensions);
constexpr float kCellWidthInBlurs = 3;
// No value keeps more than this share of the descriptor's length, so that one glaring edge cannot decide a match.
constexpr float kLargestShare = 0.2F;
constexpr float kLength = 512;

using Values = std::array<float, vision::kDimensions>;

// A place in the turned square, in cells from the middle of its first one.
struct Place {
  float row;
  float column;

  bool reaches_a_cell() const { return std::min(row, column) > -1 && std::max(row, column) < kCells; }
};

// The square around one point, in the pixels of its plane.
class Window {
 public:
  Window(const Point& point, const Plane& plane)
      : plane_(plane), degrees_(point.degrees == 0 ? 0 : 360 - point.degrees) {
    const float per_pixel = std::ldexp(1.0F, -point.octave);
    x_ = cvRound(point.x * per_pixel);
    y_ = cvRound(point.y * per_pixel);
    const float cell_width = kCellWidthInBlurs * (point.diameter * per_pixel / 2);
    radius_ = std::min(cvRound(cell_width * std::numbers::sqrt2_v<float> * (kCells + 1) / 2),
                       static_cast<int>(std::hypot(plane.width(), plane.height())));
    const float radians = degrees_ * static_cast<float>(std::numbers::pi / 180);
    cosine_ = std::cos(radians) / cell_width;
    sine_ = std::sin(radians) / cell_width;
  }

  float degrees() const { return degrees_; }

  // The pixels that count towards some cell, row by row.
  void gather(Gradients& gradients, std::vector<Place>& places) const {
    gradients.begin(radius_);
    places.clear();
    for (int y = std::max(1, y_ - radius_); y <= std::min(plane_.height() - 2, y_ + radius_); ++y) {
      int first = std::max(1, x_ - radius_);
      int last = std::min(plane_.width() - 2, x_ + radius_);
      while (first <= last && !place_of(first, y).reaches_a_cell()) {
        ++first;
      }
      while (first <= last && !place_of(last, y).reaches_a_cell()) {
        --last;
      }
      for (int x = first; x <= last; ++x) {
        places.push_back(place_of(x, y));
      }
      gradients.add_run(plane_, y, first, last, [window = *this, y](int x) {
        const auto [down, across] = window.from_centre(x, y);
        return ((across * across) + (down * down)) * (-2.0F / (kCells * kCells));
      });
    }
    gradients.finish();
  }

 private:
  Place from_centre(int x, int y) const {
    const auto right = static_cast<float>(x - x_);
    const auto down = static_cast<float>(y - y_);
    return {(right * sine_) + (down * cosine_), (right * cosine_) - (down * sine_)};
  }

  Place place_of(int x, int y) const {
    const Place turned = from_centre(x, y);
    return {turned.row + (kCells / 2.0F) - 0.5F, turned.column + (kCells / 2.0F) - 0.5F};
  }

  const Plane& plane_;
  // Anticlockwise.
  float degrees_;
  int x_;
  int y_;
  int radius_;
  float cosine_;
  float sine_;
};

// A position between two whole numbers, which share what falls there.
struct Between {
  explicit Between(float position) : lower(cvFloor(position)), beyond(position - static_cast<float>(lower)) {}

  std::array<float, 2> share(float amount) const { return {amount - (amount * beyond), amount * beyond}; }

  int lower;
  float beyond;
};

// Each gradient is shared among the two nearest rows, columns and directions.
Values count_votes(const Gradients& gradients, std::span<const Place> places, float degrees) {
  // With a border for shares that fall outside, and a last direction that is the first again.
  float votes[kCells + 2][kCells + 2][kDirections + 1] = {};
  for (size_t i = 0; i < places.size(); ++i) {
    const Between row(places[i].row);
    const Between column(places[i].column);
    const Between direction((gradients.degrees()[i] - degrees) * (kDirections / 360.0F));
    const auto of_rows = row.share(gradients.strengths()[i]);
#pragma unroll
    for (int corner = 0; corner < 4; ++corner) {
      const auto of_directions = direction.share(column.share(of_rows[corner / 2])[corner % 2]);
      float* cell = votes[row.lower + 1 + (corner / 2)][column.lower + 1 + (corner % 2)];
      float* pair = cell + (direction.lower & (kDirections - 1));
      pair[0] += of_directions[0];
      pair[1] += of_directions[1];
    }
  }
  Values values;
  for (int number = 0; number < kCells * kCells; ++number) {
    float* cell = votes[1 + (number / kCells)][1 + (number % kCells)];
    cell[0] += cell[kDirections];
    std::copy_n(cell, kDirections, &values[number * kDirections]);
  }
  return values;
}

vision::Descriptor normalized(Values values) {
  std::array<float, 4> squares{};
  for (size_t i = 0; i < values.size(); ++i) {
    squares[i % squares.size()] += values[i] * values[i];
  }
  const float most = std::sqrt((squares[0] + squares[2]) + (squares[1] + squares[3])) * kLargestShare;
  float capped_squares = 0;
  for (float& value : values) {
    value = std::min(value, most);
    capped_squares += value * value;
  }
  const float scale = kLength / std::max(std::sqrt(capped_squares), std::numeric_limits<float>::epsilon());
  vision::Descriptor descriptor;
  std::ranges::transform(values, descriptor.begin(),
                         [&](float value) { return cv::saturate_cast<uint8_t>(value * scale); });
  return descriptor;
}

std::vector<vision::Descriptor> describe_in(const ScaleSpace& space, std::span<const Point> points) {
  Gradients gradients;
  std::vector<Place> places;
  std::vector<vision::Descriptor> descriptors;
  for (const Point& point : points) {
    const Window window(point, space.octave(point.octave)[point.step]);
    window.gather(gradients, places);
    descriptors.push_back(normalized(count_votes(gradients, places, window.degrees())));
  }
  return descriptors;
}

}  // namespace

std::vector<vision::Descriptor> describe_points(const cv::Mat& grey, const ScaleSpace& space,
                                                std::span<const Point> points) {
  // Ids were first made by a library that doubles the picture only if some point needs it, and that shifts every plane.
  if (std::ranges::none_of(points, [](const Point& point) { return point.octave < 0; })) {
    return describe_in(ScaleSpace(grey, /*first_octave=*/0, space.kernels()), points);
  }
  return describe_in(space, points);
}

}  // namespace mosaic::extractor::sift
