#include "extractor/describe.h"

#include <malloc.h>

#include <algorithm>
#include <cmath>
#include <opencv2/features2d.hpp>
#include <tuple>
#include <vector>

#include "vision/mirror.h"

namespace mosaic::extractor {
namespace {

// A quarter of OpenCV's default, so that skies and skin have candidates too.
constexpr double kContrastThreshold = 0.01;
constexpr size_t kMaxCandidates = 5000;
constexpr float kSizePower = 0.5;
constexpr float kRespPower = 1;
constexpr float kCrowd = 0.3;
constexpr float kRadius = 0.08;
constexpr float kSame = 0.7;
constexpr float kCrowd2 = 0;
constexpr float kCanon = 1;
constexpr float kBorder = 0;
constexpr float kCap = 1;
constexpr float kSizeCap = 1000;
constexpr float kEdge = 10;

struct Candidate {
  cv::KeyPoint point;
  float merit = 0;
  // How many chosen features lie near it.
  float crowding = 0;

  float priority() const { return merit / (1 + (kCrowd * crowding) + kCrowd2 * crowding * crowding); }
};

std::vector<cv::KeyPoint> choose(const std::vector<cv::KeyPoint>& points, cv::Size picture) {
  std::vector<Candidate> candidates;
  for (const cv::KeyPoint& point : points) {
    Candidate c{point};
    c.merit =
        std::pow(std::min(kCap, c.point.response), kRespPower) * std::pow(std::min(kSizeCap, c.point.size), kSizePower);
    const float room =
        std::min({c.point.pt.x, c.point.pt.y, picture.width - c.point.pt.x, picture.height - c.point.pt.y});
    if (kBorder > 0) c.merit *= std::min(1.F, room / (kBorder * c.point.size));
    candidates.push_back(c);
  }
  std::ranges::sort(candidates, {}, [](const Candidate& c) {
    return std::tie(c.point.pt.y, c.point.pt.x, c.point.size, c.point.angle);
  });
  const float radius_squared = kRadius * kRadius * static_cast<float>(picture.area());
  std::vector<cv::KeyPoint> chosen;
  while (!candidates.empty() && chosen.size() < kWantedFeatures) {
    const auto best = std::ranges::max_element(candidates, {}, &Candidate::priority);
    chosen.push_back(best->point);
    candidates.erase(best);
    for (Candidate& other : candidates) {
      const cv::Point2f apart = other.point.pt - chosen.back().pt;
      other.crowding += std::max(0.F, 1 - (apart.dot(apart) / radius_squared));
      if (other.point.pt == chosen.back().pt) other.merit *= kSame;
    }
  }
  return chosen;
}

vision::Keypoint to_keypoint(const cv::KeyPoint& point, cv::Size picture) {
  const double unit = 65536.0 / std::max(picture.width, picture.height);
  const auto coordinate = [&](float pixels) {
    return static_cast<uint16_t>(std::min((pixels + 0.25) * unit, 65535.0));
  };
  return {.x = coordinate(point.pt.x),
          .y = coordinate(point.pt.y),
          .log_size = static_cast<uint8_t>(std::clamp(std::lround(16 * std::log2(point.size * unit)), 1L, 255L)),
          .angle = static_cast<uint8_t>(std::lround(point.angle * 256 / 360))};
}

}  // namespace

void start_sift() {
  cv::setUseOptimized(false);
  cv::setNumThreads(1);
  // SIFT builds its pyramids twice for each picture. Keeping the memory saves a sixth of the time in page faults.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

vision::Features describe(const cv::Mat& grey) {
  const auto sift = cv::SIFT::create(kMaxCandidates, 3, kContrastThreshold, kEdge, 1.6, CV_8U);
  std::vector<cv::KeyPoint> points;
  sift->detect(grey, points);
  points = choose(points, grey.size());
  if (points.empty()) {
    return {};
  }
  cv::Mat descriptors;
  sift->compute(grey, points, descriptors);
  vision::Features features;
  for (int i = 0; i < descriptors.rows; ++i) {
    vision::Descriptor descriptor;
    std::copy_n(descriptors.ptr(i), vision::kDimensions, descriptor.begin());
    features.descriptors.push_back(kCanon ? vision::mirror_canonical(descriptor) : descriptor);
    features.keypoints.push_back(to_keypoint(points[i], grey.size()));
  }
  return features;
}

}  // namespace mosaic::extractor
