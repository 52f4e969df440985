// Whether two pictures show the same thing, judged by where their matching descriptors lie.
//
// The extractor stores each descriptor in the same form as its mirror image, so a mirrored copy needs no lookups of its
// own: only the keypoints show that it is mirrored. Everything here is a pure function, and accepts any keypoints.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "vision/code.h"
#include "vision/differences.h"
#include "vision/features.h"

namespace mosaic::vision {

// Two keypoints whose descriptors are alike.
struct Correspondence {
  Keypoint query;
  Keypoint stored;
};

// How many correspondences agree on one placement of the query, mirrored or not. Give the likeliest first. It takes
// microseconds and needs only a search's hits, so it suits ranking candidates; chance gives up to 3.
uint32_t count_consistent(std::span<const Correspondence> correspondences);

// A picture's codes, with the keypoint of each.
struct CodedPicture {
  std::span<const Code> codes;
  std::span<const Keypoint> keypoints;
  // In pixels. With them, a blank part of this picture speaks against a picture that has detail there. Leave them zero
  // if they are unknown, or if the keypoints are those of a part only.
  uint32_t width = 0;
  uint32_t height = 0;
  // As in Features.
  std::span<const Inset> insets{};
};

// In the unit of keypoints: 65,536ths of the picture's longer side.
struct Area {
  uint16_t x = 0;
  uint16_t y = 0;
  uint16_t width = 0;
  uint16_t height = 0;

  bool operator==(const Area&) const = default;
};

Area area_of(const Box& box);

struct Evidence {
  // Pairs of keypoints that look alike and agree on one placement of the query.
  uint32_t inliers = 0;
  // Those pairs, most alike first.
  std::vector<Likeness> pairs{};
  // Of the two pictures' keypoints.
  double share = 0;
  // From 0 to 1: how much of the part that the pictures share under that placement has inliers, as a whole and in its
  // middle. A common caption, frame, watermark or colour chart has many inliers and little spread.
  double spread = 0;
  // These two are zero unless `may_be_copy`. The doubt is above zero if they are two pictures all the same: two
  // documents on one form, two photographs in one surround, or two shots of one scene.
  Signs signs{};
  double doubt = 0;
  bool mirrored = false;
  // It was judged as a photograph: a lens may have bent it, and glare or shade may hide much of it.
  bool as_photograph = false;
  // Where the match lies. Empty without inliers.
  Area query_area;
  Area stored_area;

  // The inliers and their spread suffice.
  bool may_be_copy() const;
  // The same picture, edited.
  bool is_copy() const { return may_be_copy() && doubt <= 0; }
  // From 0 to below 1, and at least 0.5 exactly for a copy. It depends on the two pictures alone.
  double score() const;
};

// REQUIRES: both pictures have one keypoint for each code, and at most kMaxDescriptors.
Evidence compare(const CodedPicture& query, const CodedPicture& stored);

// What `compare` tries after a near miss, whatever comes of it. For fitting its weights.
Evidence compare_as_photograph(const CodedPicture& query, const CodedPicture& stored);

}  // namespace mosaic::vision
