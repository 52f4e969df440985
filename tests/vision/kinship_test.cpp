#include "vision/kinship.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>
#include <vector>

namespace mosaic::vision {
namespace {

using Matches = std::vector<WeakMatch>;

// In the top left quarter.
Keypoint any_keypoint(std::mt19937& random) {
  return {static_cast<uint16_t>(random() % 32768), static_cast<uint16_t>(random() % 32768),
          static_cast<uint8_t>(150 + (random() % 30)), static_cast<uint8_t>(random())};
}

Matches matches_under(const std::function<Keypoint(Keypoint)>& move, size_t count) {
  std::mt19937 random(count);
  Matches matches(count);
  for (WeakMatch& match : matches) {
    const Keypoint query = any_keypoint(random);
    match = {{query, move(query)}, 0.2F};
  }
  return matches;
}

Matches by_chance(size_t count, uint32_t seed = 1000) {
  std::mt19937 random(seed);
  return matches_under([&](Keypoint) { return any_keypoint(random); }, count);
}

Keypoint shifted(Keypoint point) {
  point.x += 30'000;
  return point;
}

TEST(Kinship, AFewMatchesThatAgreeOutweighManyThatDoNot) {
  const Kinship few = kinship_of(matches_under(shifted, 8));
  for (uint32_t seed = 1000; seed < 1050; ++seed) {
    EXPECT_GT(few.strength, 2 * kinship_of(by_chance(30, seed)).strength);
  }
}

TEST(Kinship, OutlinesOnlyTheMatchesThatAgree) {
  Matches matches = matches_under(shifted, 12);
  matches.push_back({{{60'000, 60'000, 160, 0}, {100, 100, 160, 0}}, 0.9F});
  // It agrees, but lies far from the rest.
  matches.push_back({{{1000, 65'000, 160, 0}, {36'000, 60'000, 160, 0}}, 0.2F});
  const Kinship::Outline outline = kinship_of(matches).outline.value();
  EXPECT_LT(outline.query_area.y + outline.query_area.height, 32'768);
  EXPECT_GT(outline.query_area.width, 16'000);
  EXPECT_NEAR(outline.stored_area.x, outline.query_area.x + 30'000, 1);
  EXPECT_FALSE(kinship_of(matches_under(shifted, 5)).outline);
}

TEST(Kinship, FollowsScalingTurningAndMirroring) {
  const auto doubled = [](Keypoint point) {
    return Keypoint{static_cast<uint16_t>(2 * point.x), static_cast<uint16_t>(2 * point.y),
                    static_cast<uint8_t>(point.log_size + 16), point.angle};
  };
  const auto turned = [](Keypoint point) {
    return Keypoint{static_cast<uint16_t>(40'000 - point.y), point.x, point.log_size,
                    static_cast<uint8_t>(point.angle + 64)};
  };
  const auto mirrored = [](Keypoint point) {
    return Keypoint{static_cast<uint16_t>(40'000 - point.x), point.y, point.log_size,
                    static_cast<uint8_t>(128 - point.angle)};
  };
  for (const auto& [move, is_mirrored] :
       {std::pair(+doubled, false), std::pair(+turned, false), std::pair(+mirrored, true)}) {
    const Kinship kinship = kinship_of(matches_under(move, 12));
    const Kinship::Outline outline = kinship.outline.value();
    EXPECT_EQ(outline.mirrored, is_mirrored);
    EXPECT_GT(kinship.strength, 2 * kinship_of(by_chance(12)).strength);
    EXPECT_LT(outline.query_area.x + outline.query_area.width, 32'768);
  }
}

TEST(Kinship, TwoFacesOfAThingThatMoveApartBothCount) {
  Matches both = matches_under(shifted, 9);
  const float one_face = kinship_of(both).strength;
  const auto lowered = [](Keypoint point) {
    point.y += 30'000;
    return point;
  };
  for (const WeakMatch& match : matches_under(lowered, 10)) {
    both.push_back(match);
  }
  EXPECT_GT(kinship_of(both).strength, 2 * one_face);
}

TEST(Kinship, MatchesWithoutKeypointsCountByTheirWeight) {
  const Kinship kinship = kinship_of(Matches(5, {.weight = 0.5F}));
  EXPECT_GT(kinship.strength, kinship_of(Matches(5, {.weight = 0.4F})).strength);
  EXPECT_FALSE(kinship.outline);
  EXPECT_EQ(kinship_of({}).strength, 0);
}

TEST(Kinship, AcceptsAnyKeypoints) {
  std::mt19937 random(1);
  const auto extreme = [&] {
    const auto either = [&](int low, int high) { return random() % 2 == 0 ? low : high; };
    return Keypoint{static_cast<uint16_t>(either(0, 65'535)), static_cast<uint16_t>(either(0, 65'535)),
                    static_cast<uint8_t>(either(1, 255)), static_cast<uint8_t>(either(0, 128))};
  };
  for (int round = 0; round < 100; ++round) {
    Matches matches(kMostWeakMatches);
    for (WeakMatch& match : matches) {
      match = {{extreme(), extreme()}, 1};
    }
    EXPECT_TRUE(std::isfinite(kinship_of(matches).strength));
  }
}

}  // namespace
}  // namespace mosaic::vision
