// Measures how two pictures differ where they overlap. An edit treats a whole picture alike, and leaves every point
// where the placement puts it. So what differs in one part only, or lies a little off, points to another picture.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "vision/code.h"
#include "vision/placement.h"
#include "vision/spread.h"

namespace mosaic::vision {

// Two keypoints whose codes are near, by their positions in the pictures.
struct Likeness {
  uint16_t distance = 0;
  uint16_t query = 0;
  uint16_t stored = 0;

  auto operator<=>(const Likeness&) const = default;
};

struct ComparedPicture {
  std::span<const Code> codes;
  Layout layout;
  std::span<const Inset> insets;
  // For each code, how many of the other picture's resemble it.
  std::vector<uint16_t> kin;
};

// Counts and distances are taken as logarithms.
enum Sign : uint8_t {
  // How well the inliers match.
  kInliers,
  kSpareSpread,
  kLowDistance,
  kHighDistance,
  // Neighbours match equally well or badly, as where one part was changed.
  kPatchyDistance,
  // One direction is scaled more than the other, which makes every match worse.
  kStretch,
  // Each picture shows something beyond the other's edge, as when a camera has turned.
  kOverhang,

  // How far the inliers lie from their places, against what noise would explain.
  kUsualMisfit,
  kHighMisfit,
  // Neighbours miss in the same direction, as parallax and bent paper make them.
  kDrift,
  // Misses lie along one line, as when a camera has moved.
  kMisfitInLine,
  // Unmistakable pairs that lie too far off to be inliers.
  kStrays,
  // The same at any distance, if they have not turned or grown: a near thing has moved.
  kMoved,

  // Whether the inliers are print: it runs in two directions, repeats its shapes, and has a blank ground.
  kSquareness,
  kKin,
  kUnrepeated,
  kBlankness,

  // A gap is a place without inliers where both pictures have keypoints. These are the keypoints in the largest one,
  kLargestGap,
  // the same without those that may be noise,
  kLargestSureGap,
  // and the inliers that all gaps should have had.
  kLostInGaps,
  // Whether the gaps hold print, such as a stamp, or a photograph: in both pictures, and in either.
  kGapBlankness,
  kMostGapBlankness,
  kMostGapSquareness,

  // Of the inset that most lacks inliers, among those that both pictures have: a photograph was swapped for another.
  kSwappedLack,
  kSwappedClarity,
  // The same among those of one picture only, the more so the fewer the other has: something was pasted on.
  // All three are zero unless both pictures' insets are known, and lie square to each other.
  kPasted,

  kSignCount,
};
using Signs = std::array<float, kSignCount>;

// All but kSpareSpread, kStrays and kMoved, which need the whole comparison.
// REQUIRES: there are inliers, most alike first, and `placement` is where they put the query.
Signs measure_differences(const ComparedPicture& query, const ComparedPicture& stored,
                          std::span<const Likeness> inliers, const Placement& placement);

}  // namespace mosaic::vision
