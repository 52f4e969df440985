// Seeded synthetic images, with about the spread of real SIFT descriptors and the noise of real edits.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "vision/features.h"

namespace mosaic::vision::synthetic {

// Image n has the hot clusters of set n / kImagesPerHotSet, so a jump in numbers moves the heat elsewhere.
inline constexpr uint64_t kImagesPerHotSet = uint64_t{1} << 56;

struct Options {
  uint64_t seed = 1;
  size_t descriptors_per_image = 300;
  // Image n belongs to era n / images_per_era. A third of its descriptors come from clusters new in that era.
  uint64_t images_per_era = 2000;
  double hot_share_of_postings = 0.05;
  double hot_share_of_queries = 0.40;
};

enum class Edit : uint8_t {
  // Like a mild crop, scaled and recompressed: about two fifths of the descriptors survive.
  easy,
  // Like a small crop, tilted, blurred and heavily compressed: about a seventh survive, with more noise.
  hard,
};

// Every image is a function of the options and its number alone, and is the same on every machine. Thread-safe.
class Generator {
 public:
  explicit Generator(const Options& options = {});

  Features image(uint64_t number) const;
  // Has another id than the image, so only its postings can find it.
  Features with_one_descriptor_changed(uint64_t number) const;
  // Each `variant` is another edit. What it adds comes from the era and hot clusters of image number `present`.
  Features edited_copy(uint64_t number, Edit edit, uint64_t variant, uint64_t present) const;
  // A query that is a copy of no image.
  Features unrelated(uint64_t variant, uint64_t present) const;

 private:
  class Draws;
  // Square roots of a descriptor's values, before clipping and scaling.
  using Point = std::array<int16_t, kDimensions>;

  void add_offset(Point& point, Draws& draws, int percent) const;
  Point member_of(uint64_t cluster, Draws& draws) const;
  Point any_point(uint64_t present, double hot_share, Draws& draws) const;
  std::vector<Point> points_of(uint64_t number) const;

  Options options_;
  Point mean_{};
  // Random vectors whose variance falls off by direction as real descriptors' does. Sums of them make everything else.
  std::vector<Point> offsets_;
};

}  // namespace mosaic::vision::synthetic
