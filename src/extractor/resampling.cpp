#include "extractor/resampling.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace mosaic::extractor {
namespace {

// A place between two pixels is rounded to one of so many.
constexpr int kPhases = 64;

int rounded_size(double size) { return static_cast<int>(std::floor(size + 0.5)); }

double lanczos(double x) {
  constexpr double kPi = std::numbers::pi;
  return x == 0 ? 1 : (std::abs(x) > 3 ? 0 : 3 * std::sin(kPi * x) * std::sin(kPi * x / 3) / (kPi * kPi * x * x));
}

// The places are counted from `lead` means before the first.
void add_places(Resampling& axis, int size, int tile, int lead, double step, const auto& place_of) {
  double at = 0;
  for (int i = 0; i < size; ++i) {
    at = i % tile == 0 ? place_of(i) : at + step;
    const int phase = ((static_cast<int>(at * kPhases * 2) & ((2 * kPhases) - 1)) + 1) / 2;
    axis.places.push_back({static_cast<int>(at) - lead, phase * axis.taps});
  }
}

}  // namespace

int Resampling::box_for(int length, double factor) { return std::max(1, length / rounded_size(length / factor) / 2); }

Resampling Resampling::reduction(int length, double factor, int tile) {
  const int size = rounded_size(length / factor);
  const int box = box_for(length, factor);
  const double step = factor / box;
  Resampling axis{.box = box, .means = (length + box - 1) / box, .taps = 1};
  if (step == 1) {
    axis.weights = {1};
    add_places(axis, axis.means, 1, 0, 1, [](int i) { return i; });
    return axis;
  }
  axis.taps = (2 * static_cast<int>(std::rint(3 * step))) + 1;
  std::vector<double> heights(axis.taps);
  for (int phase = 0; phase <= kPhases; ++phase) {
    const double centre = (static_cast<double>(phase) / kPhases) + (axis.taps / 2.0) - 1;
    for (int i = 0; i < axis.taps; ++i) {
      heights[i] = lanczos((i - centre) / step);
    }
    const double total = std::accumulate(heights.begin(), heights.end(), 0.0);
    std::ranges::transform(heights, std::back_inserter(axis.weights), [&](double height) { return height / total; });
  }
  const double offset = ((1 + (((size * factor) - length) / box)) / 2.0) - 1;
  add_places(axis, size, tile, axis.taps / 2, step, [&](int i) { return ((i + 0.5) * step) - 0.5 - offset; });
  return axis;
}

Resampling Resampling::enlargement(int length, double scale, int tile) {
  Resampling axis{.means = length, .taps = 4};
  for (int phase = 0; phase <= kPhases; ++phase) {
    for (int tap = -1; tap <= 2; ++tap) {
      const double x = std::abs(tap - (static_cast<double>(phase) / kPhases));
      axis.weights.push_back(x < 1 ? (((1.5 * x) - 2.5) * x * x) + 1 : -0.5 * (x - 1) * (x - 2) * (x - 2));
    }
  }
  // As the inverse of a matrix has it.
  const double step = 1 / (scale * scale) * scale;
  add_places(axis, rounded_size(length * scale), tile, 3, step, [&](int i) { return (step * i) + 0.5 + 1; });
  return axis;
}

}  // namespace mosaic::extractor
