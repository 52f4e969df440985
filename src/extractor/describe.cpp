#include "extractor/describe.h"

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
constexpr size_t kMaxCandidates = 1500;
constexpr float kSizePower = 0.5;
constexpr float kRespPower = 1;
constexpr float kCrowd = 0.3;
constexpr float kRadius = 0.08;
constexpr float kSame = 0.7;
constexpr float kHand = 0;
constexpr float kCanon = 1;
constexpr float kBorder = 0;
constexpr float kCap = 1;
constexpr float kSizeCap = 1000;
constexpr float kEdge = 10;

struct Candidate {
  cv::KeyPoint point;
  vision::Descriptor descriptor{};
  float merit = 0;
  // How many chosen features lie near it.
  float crowding = 0;

  float priority() const { return merit / (1 + (kCrowd * crowding)); }
};

std::vector<Candidate> find_candidates(const cv::Mat& grey) {
  std::vector<cv::KeyPoint> points;
  cv::Mat descriptors;
  cv::SIFT::create(kMaxCandidates, 3, kContrastThreshold, kEdge, 1.6, CV_8U)
      ->detectAndCompute(grey, cv::noArray(), points, descriptors);
  std::vector<Candidate> candidates(points.size());
  for (size_t i = 0; i < points.size(); ++i) {
    Candidate& c = candidates[i];
    c.point = points[i];
    std::copy_n(descriptors.ptr(static_cast<int>(i)), vision::kDimensions, c.descriptor.begin());
    c.merit =
        std::pow(std::min(kCap, c.point.response), kRespPower) * std::pow(std::min(kSizeCap, c.point.size), kSizePower);
    c.merit *= 1 - kHand * std::max(0.F, 1 - std::abs(vision::handedness(c.descriptor)) / 200.F);
    const float room = std::min({c.point.pt.x, c.point.pt.y, grey.cols - c.point.pt.x, grey.rows - c.point.pt.y});
    if (kBorder > 0) c.merit *= std::min(1.F, room / (kBorder * c.point.size));
  }
  std::ranges::sort(candidates, {}, [](const Candidate& c) {
    return std::tie(c.point.pt.y, c.point.pt.x, c.point.size, c.point.angle);
  });
  return candidates;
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
}

vision::Features describe(const cv::Mat& grey) {
  std::vector<Candidate> candidates = find_candidates(grey);
  const float radius_squared = kRadius * kRadius * static_cast<float>(grey.total());
  vision::Features features;
  while (!candidates.empty() && features.descriptors.size() < kWantedFeatures) {
    const auto best = std::ranges::max_element(candidates, {}, &Candidate::priority);
    const Candidate chosen = *best;
    candidates.erase(best);
    features.descriptors.push_back(kCanon ? vision::mirror_canonical(chosen.descriptor) : chosen.descriptor);
    features.keypoints.push_back(to_keypoint(chosen.point, grey.size()));
    for (Candidate& other : candidates) {
      const cv::Point2f apart = other.point.pt - chosen.point.pt;
      other.crowding += std::max(0.F, 1 - (apart.dot(apart) / radius_squared));
      if (other.point.pt == chosen.point.pt) other.merit *= kSame;
    }
  }
  return features;
}

}  // namespace mosaic::extractor
