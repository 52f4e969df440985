#include "tests/simulator/pictures.h"

#include <algorithm>

namespace mosaic::simulator {
namespace {

constexpr size_t kClusters = 12;
constexpr size_t kWatermarkDescriptors = 4;
constexpr double kShareWatermarked = 0.5;
constexpr double kShareWithKeypoints = 0.2;

Picture picture_of(vision::Features features) {
  search::NewRecord draft = search::NewRecord::of(features);
  return {.features = std::move(features), .id = draft.id, .codes = std::move(draft.body.codes)};
}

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
  return picture_of(std::move(features));
}

vision::Descriptor Painter::retouched(const vision::Descriptor& original) {
  vision::Descriptor descriptor = original;
  while (vision::encode(descriptor) == vision::encode(original)) {
    descriptor = near(descriptor, 2);
  }
  return descriptor;
}

std::vector<Picture> Painter::paint_family(size_t members, size_t descriptors) {
  vision::Features first;
  std::generate_n(std::back_inserter(first.descriptors), descriptors, [this] { return next_descriptor(); });
  if (random_.chance(0.5)) {
    first.width = first.height = 640;
    std::generate_n(std::back_inserter(first.keypoints), descriptors, [this] {
      return vision::Keypoint{.x = static_cast<uint16_t>(random_()),
                              .y = static_cast<uint16_t>(random_()),
                              .log_size = static_cast<uint8_t>(130 + random_.below(60)),
                              .angle = static_cast<uint8_t>(random_())};
    });
  }
  const bool only_retouched = random_.chance(0.5);
  std::vector<Picture> family;
  for (size_t member = 0; member < members; ++member) {
    vision::Features features = first;
    if (member > 0) {
      features.descriptors[member] = only_retouched ? retouched(first.descriptors[member]) : next_descriptor();
    }
    family.emplace_back(picture_of(std::move(features))).has_near_twins = true;
  }
  return family;
}

Picture Painter::paint_copy(const Picture& original, double share_lost) {
  vision::Features features = original.features;
  for (vision::Descriptor& descriptor : features.descriptors) {
    descriptor = random_.chance(share_lost) ? next_descriptor() : near(descriptor, 3);
  }
  Picture copy = picture_of(std::move(features));
  copy.has_near_twins = true;
  return copy;
}

vision::Features Painter::as_published(const Picture& picture) {
  vision::Features features = picture.features;
  if (features.keypoints.empty() && random_.chance(kShareWithKeypoints)) {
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
