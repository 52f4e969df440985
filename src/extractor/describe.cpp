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
constexpr int kMaxCandidates = 5000;

// Features crowd each other within this fraction of the square root of the picture's area.
constexpr float kCrowdingRadius = 0.08F;
// SIFT gives some points two directions, and the second says less than a new point would.
constexpr float kSecondDirectionMerit = 0.7F;

struct Candidate {
  // Large features survive reduction, blur and JPEG; strong ones survive noise.
  explicit Candidate(const cv::KeyPoint& found) : point(found), merit(std::sqrt(found.response * found.size)) {}

  // Falls so fast with crowding that no text or ornament, however strong, gets much more than its area's share.
  float priority() const { return merit / (20 + (crowding * (2 + crowding))); }

  cv::KeyPoint point;
  float merit;
  // The chosen features around it, each counted by its nearness.
  float crowding = 0;
};

std::vector<cv::KeyPoint> choose(std::vector<cv::KeyPoint> found, cv::Size picture) {
  // A full order, so that ties always fall the same way.
  std::ranges::sort(found, {}, [](const cv::KeyPoint& p) { return std::tie(p.pt.y, p.pt.x, p.size, p.angle); });
  std::vector<Candidate> candidates(found.begin(), found.end());
  const float radius_squared = kCrowdingRadius * kCrowdingRadius * static_cast<float>(picture.area());
  std::vector<cv::KeyPoint> chosen;
  while (!candidates.empty() && chosen.size() < kWantedFeatures) {
    const auto best = std::ranges::max_element(candidates, {}, &Candidate::priority);
    chosen.push_back(best->point);
    candidates.erase(best);
    for (Candidate& other : candidates) {
      const cv::Point2f apart = other.point.pt - chosen.back().pt;
      other.crowding += std::max(0.0F, 1 - (apart.dot(apart) / radius_squared));
      if (other.point.pt == chosen.back().pt) {
        other.merit *= kSecondDirectionMerit;
      }
    }
  }
  return chosen;
}

vision::Keypoint to_keypoint(const cv::KeyPoint& point, cv::Size picture) {
  const double unit = 65536.0 / std::max(picture.width, picture.height);
  // OpenCV's coordinates start in the middle of the first pixel of the doubled picture.
  const auto coordinate = [&](float at) { return static_cast<uint16_t>(std::min((at + 0.25) * unit, 65535.0)); };
  return {.x = coordinate(point.pt.x),
          .y = coordinate(point.pt.y),
          .log_size = static_cast<uint8_t>(std::clamp(std::lround(16 * std::log2(point.size * unit)), 1L, 255L)),
          .angle = static_cast<uint8_t>(std::lround(point.angle * 256 / 360))};
}

}  // namespace

void start_sift() {
  cv::setUseOptimized(false);
  cv::setNumThreads(1);
  // Keeping SIFT's pyramids from one picture to the next saves a sixth of the time, in page faults.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

vision::Features describe(const cv::Mat& grey) {
  const auto sift = cv::SIFT::create(kMaxCandidates, /*nOctaveLayers=*/3, kContrastThreshold, /*edgeThreshold=*/10,
                                     /*sigma=*/1.6, CV_8U);
  std::vector<cv::KeyPoint> points;
  sift->detect(grey, points);
  points = choose(std::move(points), grey.size());
  if (points.empty()) {
    return {};
  }
  cv::Mat descriptors;
  sift->compute(grey, points, descriptors);

  vision::Features features;
  for (int i = 0; i < descriptors.rows; ++i) {
    vision::Descriptor descriptor;
    std::copy_n(descriptors.ptr(i), vision::kDimensions, descriptor.begin());
    features.descriptors.push_back(vision::mirror_canonical(descriptor));
    features.keypoints.push_back(to_keypoint(points[i], grey.size()));
  }
  return features;
}

}  // namespace mosaic::extractor
