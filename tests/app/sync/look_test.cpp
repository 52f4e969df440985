#include "app/client/sync/look.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace mosaic::app::client::sync {
namespace {

vision::Features picture(uint32_t seed) {
  std::mt19937 chance(seed);
  vision::Features features;
  for (size_t n = 0; n < 300; ++n) {
    std::ranges::generate(features.descriptors.emplace_back(), [&] { return chance() % 128; });
    features.keypoints.push_back({.x = static_cast<uint16_t>(chance() % 60'000),
                                  .y = static_cast<uint16_t>(chance() % 60'000),
                                  .log_size = static_cast<uint8_t>(130 + chance() % 70),
                                  .angle = static_cast<uint8_t>(chance())});
  }
  return features;
}

// Turned by a quarter and half as large, with noise that changes about 12 bits of each mark.
vision::Features rescan_of(vision::Features features) {
  std::mt19937 chance(0);
  for (vision::Keypoint& point : features.keypoints) {
    point = {.x = static_cast<uint16_t>(40'000 - point.y / 2),
             .y = static_cast<uint16_t>(point.x / 2),
             .log_size = static_cast<uint8_t>(point.log_size - 16),
             .angle = static_cast<uint8_t>(point.angle + 64)};
  }
  for (vision::Descriptor& descriptor : features.descriptors) {
    std::ranges::for_each(descriptor, [&](uint8_t& value) { value += chance() % 48; });
  }
  return features;
}

Resemblance compare(const vision::Features& one, const vision::Features& other) {
  return compare_looks(Look::of(one), Look::parse(Look::of(other).bytes()));
}

TEST(Look, ARescanIsAlikeAndSharesNoFeature) {
  const Resemblance found = compare(rescan_of(picture(1)), picture(1));
  EXPECT_TRUE(found.is_alike);
  EXPECT_FALSE(found.shares_features);
  EXPECT_FALSE(compare(picture(2), picture(1)).is_alike);
}

TEST(Look, TheSameFeaturesInOtherPlacesAreAnotherPicture) {
  vision::Features scattered = picture(1);
  for (size_t n = 0; const vision::Keypoint& elsewhere : picture(2).keypoints) {
    scattered.keypoints[n].x = elsewhere.x;
    scattered.keypoints[n++].y = elsewhere.y;
  }
  EXPECT_FALSE(compare(scattered, picture(1)).is_alike);
}

TEST(Look, DamageLeavesSomeFeaturesAsTheyWere) {
  vision::Features damaged = picture(1);
  std::copy_n(picture(2).descriptors.begin(), 250, damaged.descriptors.begin());
  EXPECT_TRUE(compare(damaged, picture(1)).shares_features);
}

TEST(Look, BareDescriptorsHaveNone) {
  const Resemblance found = compare({.descriptors = picture(1).descriptors}, picture(1));
  EXPECT_TRUE(found.has_no_look);
  EXPECT_FALSE(found.is_alike);
}

TEST(LookIndex, FindsWhatAComparisonWithEachDoes) {
  std::vector<Look> looks(200);
  std::vector<const Look*> pointers;
  for (uint32_t seed = 0; seed < looks.size(); ++seed) {
    pointers.push_back(&(looks[seed] = Look::of(picture(1 + seed / 2))));
  }
  const LookIndex index(pointers);
  for (uint32_t seed = 91; seed <= 110; ++seed) {
    const Look rescan = Look::of(rescan_of(picture(seed)));
    std::vector<size_t> alike;
    for (size_t place = 0; place < looks.size(); ++place) {
      alike.insert(alike.end(), compare_looks(rescan, looks[place]).is_alike ? 1 : 0, place);
    }
    EXPECT_EQ(alike.size(), seed <= 100 ? 2 : 0);
    EXPECT_EQ(index.find(rescan), alike);
  }
}

}  // namespace
}  // namespace mosaic::app::client::sync
