#include "vision/geometry.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <random>
#include <vector>

#include "vision/mirror.h"
#include "vision/placement.h"

namespace mosaic::vision {
namespace {

using Move = std::function<Point(Point)>;
using Part = std::function<bool(Point)>;

// A square picture, as its keypoints and codes.
struct Sketch {
  std::vector<Code> codes;
  std::vector<Keypoint> keypoints;

  static Sketch random(uint32_t seed) {
    std::mt19937 draw(seed);
    Sketch sketch{.codes = std::vector<Code>(300), .keypoints = std::vector<Keypoint>(300)};
    for (Code& code : sketch.codes) {
      std::ranges::generate(code, [&] { return draw() & 0x77; });
    }
    std::ranges::generate(sketch.keypoints, [&] {
      return Keypoint{static_cast<uint16_t>(draw()), static_cast<uint16_t>(draw()),
                      static_cast<uint8_t>(150 + (draw() % 30)), static_cast<uint8_t>(draw())};
    });
    return sketch;
  }

  // Loses what leaves the square.
  Sketch moved(const Move& move) const {
    Sketch copy;
    for (size_t i = 0; i < codes.size(); ++i) {
      const Spot spot = Spot::of(keypoints[i]);
      const Point centre = move(spot.centre);
      const Point arrow = move({spot.centre.x + spot.arrow.x, spot.centre.y + spot.arrow.y}) - centre;
      if (std::min(centre.x, centre.y) >= 0 && std::max(centre.x, centre.y) < 1) {
        copy.codes.push_back(codes[i]);
        copy.keypoints.push_back(
            {static_cast<uint16_t>(centre.x * 65536), static_cast<uint16_t>(centre.y * 65536),
             static_cast<uint8_t>(std::lround(256 + (8 * std::log2(arrow.squared_length())))),
             static_cast<uint8_t>(std::lround(std::atan2(arrow.y, arrow.x) * 128 / std::numbers::pi))});
      }
    }
    return copy;
  }

  Sketch covered(const Part& part, const Sketch& cover) const {
    Sketch both;
    for (const Sketch* layer : {this, &cover}) {
      for (size_t i = 0; i < layer->codes.size(); ++i) {
        if (part(Spot::of(layer->keypoints[i]).centre) == (layer == &cover)) {
          both.codes.push_back(layer->codes[i]);
          both.keypoints.push_back(layer->keypoints[i]);
        }
      }
    }
    return both;
  }
};

Evidence compare_sketches(const Sketch& query, const Sketch& stored) {
  return compare({query.codes, query.keypoints}, {stored.codes, stored.keypoints});
}

Point enlarge_lower_right(Point p) { return {(2 * p.x) - 1, (2 * p.y) - 1}; }
Point flip(Point p) { return {1 - p.x, p.y}; }
Point turn(Point p) { return {0.4F + (0.5F * p.x) - (0.4F * p.y), (0.4F * p.x) + (0.5F * p.y)}; }
Point tilt(Point p) { return {p.x / (1 + (0.4F * p.x)), (p.y + (0.2F * p.x)) / (1 + (0.4F * p.x))}; }

bool caption(Point p) { return p.y > 0.8F; }
bool colour_chart(Point p) { return p.x > 0.72F; }
bool watermark(Point p) { return std::abs(p.y - 0.5F) < 0.07F; }
bool frame(Point p) { return std::max(std::abs(p.x - 0.5F), std::abs(p.y - 0.5F)) > 0.36F; }

TEST(Compare, FindsCopiesInEitherDirection) {
  const Sketch original = Sketch::random(1);
  for (const auto move : {enlarge_lower_right, flip, turn, tilt}) {
    const Sketch copy = original.moved(move);
    for (const Evidence& evidence : {compare_sketches(copy, original), compare_sketches(original, copy)}) {
      EXPECT_TRUE(evidence.is_copy());
      EXPECT_GT(evidence.inliers, copy.codes.size() * 9 / 10);
      EXPECT_EQ(evidence.mirrored, move == flip);
      EXPECT_GE(evidence.score(), 0.5);
      EXPECT_LT(evidence.score(), 1);
    }
  }
}

TEST(Compare, SaysWhereACropLies) {
  const Sketch original = Sketch::random(1);
  const Evidence evidence = compare_sketches(original.moved(enlarge_lower_right), original);
  EXPECT_NEAR(evidence.stored_area.x, 32768, 2000);
  EXPECT_NEAR(evidence.stored_area.y, 32768, 2000);
  EXPECT_NEAR(evidence.stored_area.width, 32768, 3000);
  EXPECT_NEAR(evidence.query_area.height, 65536, 6000);
}

TEST(Compare, AnAreaThatReachesOverTheEdgeBeginsThere) {
  EXPECT_EQ(area_of({.low = {0.25, -0.0625}, .high = {0.5, 0.5}}), (Area{16384, 0, 16384, 32768}));
  EXPECT_EQ(area_of({.low = {-0.0625, 0.25}, .high = {0.5, 0.5}}), (Area{0, 16384, 32768, 16384}));
}

TEST(Compare, UnrelatedPicturesHaveNoEvidence) {
  const Evidence evidence = compare_sketches(Sketch::random(1), Sketch::random(2));
  EXPECT_EQ(evidence.inliers, 0);
  EXPECT_EQ(evidence.score(), 0);
  EXPECT_EQ(evidence.query_area, Area{});
}

TEST(Compare, TheSameDescriptorsElsewhereAreNoCopy) {
  const Sketch original = Sketch::random(1);
  EXPECT_LT(compare_sketches({original.codes, Sketch::random(2).keypoints}, original).inliers, 5);
}

TEST(Compare, ASharedOverlayIsNoCopyAndHidesNone) {
  const Sketch original = Sketch::random(1);
  const Sketch overlay = Sketch::random(3);
  for (const auto part : {caption, colour_chart, watermark, frame}) {
    const Sketch query = original.covered(part, overlay);
    const Evidence with_stranger = compare_sketches(query, Sketch::random(2).covered(part, overlay));
    EXPECT_GT(with_stranger.inliers, 30);
    EXPECT_FALSE(with_stranger.is_copy()) << with_stranger.spread;
    EXPECT_LT(with_stranger.score(), 0.5);
    EXPECT_TRUE(compare_sketches(query, original).is_copy());
  }
}

TEST(Compare, ABadgeOnABlankPictureIsNoCropOfAnother) {
  const auto badge = [](Point p) { return std::max(std::abs(p.x - 0.5F), std::abs(p.y - 0.5F)) < 0.17F; };
  const Sketch blank = Sketch().covered(badge, Sketch::random(3));
  const Sketch detailed = Sketch::random(1).covered(badge, Sketch::random(3));
  const CodedPicture stored{detailed.codes, detailed.keypoints, 500, 500};
  EXPECT_FALSE(compare({blank.codes, blank.keypoints, 500, 500}, stored).is_copy());
  // As the keypoints of a chosen region, the same ones are a copy.
  EXPECT_TRUE(compare({blank.codes, blank.keypoints}, stored).is_copy());
}

TEST(Compare, LooksPastAFrameThatOutvotesACrop) {
  const Sketch original = Sketch::random(1);
  const Sketch overlay = Sketch::random(3);
  const Sketch crop = original.moved([](Point p) { return Point{(1.6F * p.x) - 0.3F, (1.6F * p.y) - 0.3F}; });
  EXPECT_TRUE(compare_sketches(crop.covered(frame, overlay), original.covered(frame, overlay)).is_copy());
}

TEST(Compare, PlainPicturesWhoseFeaturesAreAllAlikeAreToldByWhereThoseLie) {
  const auto plain = [](uint32_t seed) {
    Sketch sketch = Sketch::random(seed);
    sketch.codes.assign(60, Code{});
    sketch.keypoints.resize(60);
    return sketch;
  };
  Sketch copy = plain(1);
  std::ranges::reverse(copy.keypoints);
  EXPECT_EQ(compare_sketches(copy, plain(1)).inliers, 60);
  EXPECT_FALSE(compare_sketches(plain(2), plain(1)).may_be_copy());
}

TEST(Compare, AcceptsDegenerateKeypoints) {
  const Sketch original = Sketch::random(1);
  EXPECT_FALSE(compare_sketches({}, original).is_copy());
  EXPECT_FALSE(compare_sketches(original, {}).is_copy());
  for (const Keypoint same : {Keypoint{}, Keypoint{65535, 65535, 255, 255}}) {
    const Sketch heap{original.codes, std::vector<Keypoint>(original.codes.size(), same)};
    EXPECT_FALSE(compare_sketches(heap, heap).is_copy());
    EXPECT_FALSE(compare_sketches(heap, original).is_copy());
  }
  Sketch line = original;
  for (Keypoint& keypoint : line.keypoints) {
    keypoint.y = 100;
  }
  EXPECT_EQ(compare_sketches(line, line).spread, 0);
}

TEST(Evidence, ANearMissOutscoresAnOverlayWithMoreInliers) {
  const Evidence near_miss{.inliers = 12, .spread = 0.4, .doubt = 3};
  const Evidence overlay{.inliers = 150, .spread = 0.15};
  EXPECT_FALSE(near_miss.is_copy());
  EXPECT_GT(near_miss.score(), 0.3);
  EXPECT_LT(overlay.score(), 0.2);
  EXPECT_LT((Evidence{.inliers = 7, .spread = 1}.score()), 0.5);
}

TEST(CountConsistent, CountsTruePairsAmongFalseOnes) {
  const Sketch original = Sketch::random(1);
  const Sketch copy = original.moved(flip);
  const Sketch stranger = Sketch::random(2);
  std::vector<Correspondence> some_true;
  std::vector<Correspondence> all_false;
  for (size_t i = 0; i < 40; ++i) {
    some_true.push_back({(i % 4 == 3 ? copy : stranger).keypoints[i], original.keypoints[i]});
    all_false.push_back({stranger.keypoints[i], original.keypoints[i]});
  }
  EXPECT_NEAR(count_consistent(some_true), 10, 1);
  EXPECT_LE(count_consistent(all_false), 3);
  EXPECT_EQ(count_consistent({}), 0);
}

TEST(Mirror, ADescriptorAndItsMirrorImageHaveOneForm) {
  std::mt19937 draw(1);
  for (int i = 0; i < 1000; ++i) {
    // Values this small make the handedness zero at times.
    Descriptor descriptor;
    std::ranges::generate(descriptor, [&] { return draw() % 3; });
    EXPECT_EQ(mirror(mirror(descriptor)), descriptor);
    EXPECT_EQ(mirror_canonical(mirror(descriptor)), mirror_canonical(descriptor));
  }
}

}  // namespace
}  // namespace mosaic::vision
