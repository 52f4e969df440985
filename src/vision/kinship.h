// How strongly a few weak matches say that two pictures show the same thing.
//
// No one placement fits a solid thing that is seen from another side. But any two of its points that lie near each
// other keep their distance and bearing, as their own sizes and directions measure those. So each match counts by how
// many others bear it out. See journal/related-pictures.md.
#pragma once

#include <optional>
#include <span>

#include "vision/geometry.h"

namespace mosaic::vision {

struct WeakMatch {
  // Either may be unknown, and then the match counts by its weight alone.
  Correspondence keypoints;
  // From 0 to 1.
  float weight = 0;
};

struct Kinship {
  struct Outline {
    bool mirrored = false;
    Area query_area;
    Area stored_area;
  };

  // From 0, and without a bound.
  float strength = 0;
  // Around the matches that agree with the one that is best borne out, unless those are few.
  std::optional<Outline> outline;
};

// More would only confirm what these have shown, at a cost that grows with their square.
inline constexpr size_t kMostWeakMatches = 96;

// No descriptor should be in two matches. REQUIRES: at most kMostWeakMatches.
Kinship kinship_of(std::span<const WeakMatch> matches);

}  // namespace mosaic::vision
