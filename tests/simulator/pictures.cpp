#include "tests/simulator/pictures.h"

#include <algorithm>

namespace mosaic::simulator {
namespace {

constexpr size_t kClusters = 12;
constexpr size_t kWatermarkDescriptors = 4;
constexpr double kShareWatermarked = 0.5;
constexpr double kShareWithKeypoints = 0.2;

}  // namespace

Painter::Painter(uint64_t seed) : random_(seed) {
  for (size_t i = 0; i < kClusters; ++i) {
    clusters_.push_back(near({}, 120));
  }
  watermark_ = near({}, 120);
  watermark_code_ = vision::encode(watermark_);
}

vision::Descriptor Painter::near(const vision::Descriptor& centre, int spread) {
  vision::Descriptor descriptor = centre;
  for (uint8_t& value : descriptor) {
    value = std::clamp(value + static_cast<int>(random_.below((2 * spread) + 1)) - spread, 0, 255);
  }
  return descriptor;
}

vision::Descriptor Painter::next_descriptor() { return near(clusters_[random_.below(kClusters)], 50); }

Picture Painter::paint(size_t descriptors) {
  vision::Features features;
  features.descriptors.assign(random_.chance(kShareWatermarked) ? kWatermarkDescriptors : 0, watermark_);
  for (size_t i = 0; i < descriptors; ++i) {
    features.descriptors.push_back(next_descriptor());
  }
  search::NewRecord draft = search::NewRecord::of(features);
  return {.features = std::move(features), .id = draft.id, .codes = std::move(draft.body.codes)};
}

vision::Features Painter::as_published(const Picture& picture) {
  vision::Features features = picture.features;
  if (random_.chance(kShareWithKeypoints)) {
    features.width = features.height = 100;
    features.keypoints.assign(features.descriptors.size(), {.x = 1, .y = 1, .log_size = 100});
    features.thumbnail = std::to_string(random_.below(2));
  }
  return features;
}

vision::Features Painter::with_one_descriptor_changed(const Picture& picture) {
  vision::Features changed = picture.features;
  changed.descriptors.back() = next_descriptor();
  return changed;
}

}  // namespace mosaic::simulator
