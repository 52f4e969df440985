#include "index/upkeep/even_centres.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace mosaic::index {
namespace {

// One in so many codes trains nothing, and judges the centres.
constexpr size_t kHeldOutShare = 4;
constexpr float kLongestStretch = 8;
constexpr int kBisections = 12;
constexpr long kHighestLevel = 15;

// A level for each half of a code's bytes, not rounded.
using Point = std::array<float, 2 * sizeof(vision::Code)>;

void add_part(Point& mean, const vision::Code& code, size_t of_codes) {
  for (size_t i = 0; i < code.size(); ++i) {
    mean[2 * i] += static_cast<float>(code[i] & 0x0F) / static_cast<float>(of_codes);
    mean[(2 * i) + 1] += static_cast<float>(code[i] >> 4) / static_cast<float>(of_codes);
  }
}

struct Stretched {
  vision::Code code{};
  // Squared, from the middle.
  float distance = 0;
};

Stretched stretched(const Point& middle, const Point& point, float factor) {
  Stretched result;
  for (size_t i = 0; i < point.size(); ++i) {
    const long level = std::clamp(std::lround(std::lerp(middle[i], point[i], factor)), 0L, kHighestLevel);
    result.code[i / 2] |= static_cast<uint8_t>(level << (4 * (i % 2)));
    result.distance += (static_cast<float>(level) - middle[i]) * (static_cast<float>(level) - middle[i]);
  }
  return result;
}

// Rounding to levels changes a distance by more than centres differ, so this searches.
vision::Code at_distance(const Point& middle, const Point& point, float distance) {
  float low = 0;
  float high = kLongestStretch;
  for (int step = 0; step < kBisections; ++step) {
    const float factor = std::midpoint(low, high);
    (stretched(middle, point, factor).distance < distance ? low : high) = factor;
  }
  return stretched(middle, point, high).code;
}

vision::Centres on_a_sphere(const vision::Centres& centres, std::span<const vision::Code> codes) {
  const std::vector<size_t> counts = count_nearest(centres, codes);
  Point middle{};
  std::vector<Point> means(centres.size());
  for (const vision::Code& code : codes) {
    const size_t nearest = centres.nearest(code).index;
    add_part(middle, code, codes.size());
    add_part(means[nearest], code, counts[nearest]);
  }
  std::vector<float> distances;
  for (size_t i = 0; i < means.size(); ++i) {
    if (counts[i] == 0) {
      add_part(means[i], centres[i], 1);
    }
    distances.push_back(stretched(middle, means[i], 1).distance);
  }
  const auto median = distances.begin() + (std::ssize(distances) / 2);
  std::ranges::nth_element(distances, median);
  std::vector<vision::Code> moved(means.size());
  std::ranges::transform(means, moved.begin(), [&](const Point& mean) { return at_distance(middle, mean, *median); });
  return vision::Centres(std::move(moved));
}

size_t unevenness(const vision::Centres& centres, std::span<const vision::Code> codes) {
  const std::vector<size_t> counts = count_nearest(centres, codes);
  return std::inner_product(counts.begin(), counts.end(), counts.begin(), size_t{0});
}

}  // namespace

std::vector<size_t> count_nearest(const vision::Centres& centres, std::span<const vision::Code> codes) {
  std::vector<size_t> counts(centres.size());
  for (const vision::Code& code : codes) {
    ++counts[centres.nearest(code).index];
  }
  return counts;
}

vision::Centres train_even_centres(std::span<const vision::Code> codes, size_t count, uint64_t seed) {
  const auto held_out = codes.first(codes.size() / kHeldOutShare);
  const auto training = codes.subspan(held_out.size());
  vision::Centres plain = vision::Centres::train(training, count, seed);
  vision::Centres moved = on_a_sphere(plain, training);
  return unevenness(moved, held_out) < unevenness(plain, held_out) ? std::move(moved) : std::move(plain);
}

}  // namespace mosaic::index
