#include "vision/synthetic/generator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <initializer_list>
#include <numeric>

#include "runtime/check.h"

namespace mosaic::vision::synthetic {
namespace {

// Lengths are in percent of a RootSIFT unit vector. bench/copy_set_statistics.py compares them with photographs.
constexpr int kUnit = 8192;
constexpr int kMeanLength = 74;
constexpr int kClusterSpread = 56;
constexpr int kNarrowestCluster = 30;
constexpr int kWidestCluster = 50;
constexpr int kTextureSpread = 14;

constexpr size_t kOffsets = 1024;
constexpr uint64_t kLastingClusters = 2048;
constexpr uint64_t kClustersPerEra = 128;
constexpr uint64_t kHotClusters = 8;
constexpr uint64_t kSharedTextures = 512;
constexpr double kNewClusterShare = 1.0 / 3;
constexpr double kTexturedImageShare = 0.2;
constexpr double kLargestTextureShare = 0.2;

struct EditStrength {
  // The share of descriptors that survive differs from picture to picture.
  double least_surviving;
  double most_surviving;
  int least_noise;
  int most_noise;
};
constexpr EditStrength kEasyEdit{0.18, 0.62, 6, 35};
constexpr EditStrength kHardEdit{0.015, 0.27, 13, 45};

// Separates the random streams.
enum Purpose : uint64_t { kModel, kImage, kChange, kEdit, kUnrelated, kCluster, kNew, kTexture };

}  // namespace

// SplitMix64. The distributions of <random> differ between libraries.
class Generator::Draws {
 public:
  Draws(std::initializer_list<uint64_t> identity) {
    for (const uint64_t part : identity) {
      state_ = next() ^ part;
    }
  }

  uint64_t next() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  uint64_t below(uint64_t bound) { return ((next() >> 32) * bound) >> 32; }
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  // Bell-shaped, with mean 0 and variance 1.
  double bell() { return (fraction() + fraction() + fraction() - 1.5) * 2; }

 private:
  uint64_t state_ = 0;
};

namespace {

Descriptor descriptor_of(const std::array<int16_t, kDimensions>& point) {
  std::array<int16_t, kDimensions> squares{};
  for (size_t i = 0; i < kDimensions; ++i) {
    const auto root = static_cast<int16_t>(std::clamp<int16_t>(point[i], 0, kUnit / 4) * 4);
    squares[i] = static_cast<int16_t>((root * root) >> 16);
  }
  int squared_length = 1;
  for (const int16_t square : squares) {
    squared_length += square * square;
  }
  // SIFT descriptors have length 512. Sixteen-bit arithmetic lets any x86-64 do eight values at once.
  const auto scale = static_cast<uint16_t>(std::min(512 * 8192 / std::sqrt(squared_length), 65535.0));
  Descriptor descriptor{};
  for (size_t i = 0; i < kDimensions; ++i) {
    const auto value = static_cast<int16_t>((static_cast<uint16_t>(squares[i] * 8) * uint32_t{scale}) >> 16);
    descriptor[i] = static_cast<uint8_t>(std::min<int16_t>(value, 255));
  }
  return descriptor;
}

}  // namespace

Generator::Generator(const Options& options) : options_(options), offsets_(kOffsets) {
  check(options.descriptors_per_image > 0 && options.images_per_era > 0, "synthetic options are positive");
  Draws draws{options.seed, kModel};
  const double per_dimension = kUnit / std::sqrt(double{kDimensions});
  for (int16_t& value : mean_) {
    value = static_cast<int16_t>(per_dimension * kMeanLength / 100 * (1 + draws.bell() / 3));
  }

  // The directions are the rows of a Hadamard matrix. Their variances follow those of real RootSIFT's components.
  std::array<double, kDimensions> variances{};
  for (size_t rank = 0; rank < kDimensions; ++rank) {
    variances[rank] = 1 / static_cast<double>((rank + 7) * (rank + 7));
  }
  const double total = std::accumulate(variances.begin(), variances.end(), 0.0);
  for (Point& offset : offsets_) {
    std::array<double, kDimensions> sum{};
    for (size_t rank = 0; rank < kDimensions; ++rank) {
      const double weight = draws.bell() * std::sqrt(variances[rank] / total) * per_dimension;
      for (size_t i = 0; i < kDimensions; ++i) {
        sum[i] += std::popcount(((rank + 1) % kDimensions) & i) % 2 == 0 ? weight : -weight;
      }
    }
    std::ranges::transform(sum, offset.begin(), [](double value) { return static_cast<int16_t>(value); });
  }
}

// Adds a random vector of about `percent` in length, as the signed sum of four offsets.
void Generator::add_offset(Point& point, Draws& draws, int percent) const {
  const uint64_t bits = draws.next();
  const auto offset = [&](int part) -> const Point& { return offsets_[(bits >> (16 * part)) % kOffsets]; };
  const Point& a = offset(0);
  const Point& b = offset(1);
  const Point& c = offset(2);
  const Point& d = offset(3);
  const auto scale = static_cast<int16_t>(percent * 32768 / 100);
  Point moved{};
  for (size_t i = 0; i < kDimensions; ++i) {
    const auto sum = static_cast<int16_t>(a[i] + b[i] - c[i] - d[i]);
    moved[i] = static_cast<int16_t>(point[i] + ((sum * scale) >> 16));
  }
  point = moved;
}

Generator::Point Generator::member_of(uint64_t cluster, Draws& draws) const {
  Draws of_cluster{options_.seed, kCluster, cluster};
  Point point = mean_;
  add_offset(point, of_cluster, kClusterSpread);
  add_offset(point, draws, of_cluster.between(kNarrowestCluster, kWidestCluster));
  return point;
}

Generator::Point Generator::any_point(uint64_t present, double hot_share, Draws& draws) const {
  if (draws.fraction() < hot_share) {
    return member_of((present / kImagesPerHotSet * kHotClusters + draws.below(kHotClusters)) % kLastingClusters, draws);
  }
  if (draws.fraction() < kNewClusterShare) {
    return member_of(Draws{kNew, present / options_.images_per_era, draws.below(kClustersPerEra)}.next(), draws);
  }
  return member_of(draws.below(kLastingClusters), draws);
}

std::vector<Generator::Point> Generator::points_of(uint64_t number) const {
  Draws draws{options_.seed, kImage, number};
  const size_t count = options_.descriptors_per_image;
  std::vector<Point> points;
  points.reserve(count);
  if (draws.fraction() < kTexturedImageShare) {
    // Like bricks or lettering: repeated within the image, shared with other images, and sometimes exactly.
    Draws of_texture{options_.seed, kTexture, draws.below(kSharedTextures)};
    const Point texture = any_point(0, 0, of_texture);
    points.assign(static_cast<size_t>(draws.fraction() * kLargestTextureShare * count), texture);
    for (Point& point : points) {
      add_offset(point, draws, draws.between(0, kTextureSpread));
    }
  }
  while (points.size() < count) {
    points.push_back(any_point(number, options_.hot_share_of_postings, draws));
  }
  for (size_t i = 1; i < count; ++i) {
    std::swap(points[i], points[draws.below(i + 1)]);
  }
  return points;
}

Features Generator::image(uint64_t number) const {
  const std::vector<Point> points = points_of(number);
  Features features;
  features.descriptors.resize(points.size());
  std::ranges::transform(points, features.descriptors.begin(), descriptor_of);
  return features;
}

Features Generator::with_one_descriptor_changed(uint64_t number) const {
  Draws draws{options_.seed, kChange, number};
  Features features = image(number);
  const size_t changed = draws.below(features.descriptors.size());
  features.descriptors[changed] = descriptor_of(any_point(number, 0, draws));
  return features;
}

Features Generator::edited_copy(uint64_t number, Edit edit, uint64_t variant, uint64_t present) const {
  const EditStrength& strength = edit == Edit::easy ? kEasyEdit : kHardEdit;
  Draws draws{options_.seed, kEdit, number, static_cast<uint64_t>(edit), variant};
  const double surviving =
      strength.least_surviving + (strength.most_surviving - strength.least_surviving) * draws.fraction();
  const double hot_share_of_added =
      (options_.hot_share_of_queries - surviving * options_.hot_share_of_postings) / (1 - surviving);

  Features features;
  features.descriptors.reserve(options_.descriptors_per_image);
  for (Point& point : points_of(number)) {
    if (draws.fraction() < surviving) {
      add_offset(point, draws, draws.between(strength.least_noise, strength.most_noise));
    } else {
      point = any_point(present, hot_share_of_added, draws);
    }
    features.descriptors.push_back(descriptor_of(point));
  }
  return features;
}

Features Generator::unrelated(uint64_t variant, uint64_t present) const {
  Draws draws{options_.seed, kUnrelated, variant};
  Features features;
  features.descriptors.resize(options_.descriptors_per_image);
  for (Descriptor& descriptor : features.descriptors) {
    descriptor = descriptor_of(any_point(present, options_.hot_share_of_queries, draws));
  }
  return features;
}

}  // namespace mosaic::vision::synthetic
