// What Mosaic knows of a picture.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "vision/region.h"

namespace mosaic::vision {

inline constexpr size_t kDimensions = 128;
inline constexpr size_t kMaxDescriptors = 1024;
inline constexpr size_t kMaxViews = 63;
inline constexpr size_t kMaxInsets = 16;
inline constexpr size_t kMaxThumbnailBytes = size_t{16} * 1024;

// SIFT, with values from 0 to 255.
using Descriptor = std::array<uint8_t, kDimensions>;

// Where a descriptor was found. All zero means unknown.
struct Keypoint {
  // In 65,536ths of the picture's longer side, from the top left corner.
  uint16_t x = 0;
  uint16_t y = 0;
  // 16 * log2 of the diameter in the same unit. Never zero for a known keypoint.
  uint8_t log_size = 0;
  // In 256ths of a turn, clockwise.
  uint8_t angle = 0;

  bool known() const { return log_size != 0; }
  bool operator==(const Keypoint&) const = default;
};

// An upright rectangle that straight seams set apart, such as a photograph in a page or a label on a photograph.
struct Inset {
  // In 255ths of the picture's longer side, from the top left corner.
  uint8_t left = 0;
  uint8_t top = 0;
  uint8_t right = 0;
  uint8_t bottom = 0;
  // In 255ths: how much of its outline is a seam.
  uint8_t clarity = 0;

  bool operator==(const Inset&) const = default;
};

// Which page of its file a picture is, counted from 1. An animation's frames count as pages.
struct Paging {
  uint32_t page = 1;
  uint32_t pages = 1;
  bool is_animation = false;
  // Version 4 of the features may have given this page another id, or the file fewer pages.
  bool is_revised = false;
};

struct View;

struct Features {
  std::vector<Descriptor> descriptors;
  // One for each descriptor, or none.
  std::vector<Keypoint> keypoints;
  // Only with keypoints. The first is the whole picture, so there are none only if nobody has looked for them.
  std::vector<Inset> insets;
  // Of the upright picture, in pixels. Zero if unknown.
  uint32_t width = 0;
  uint32_t height = 0;
  // A JPEG without metadata, or empty.
  std::string thumbnail;
  // Known only straight from the extractor.
  Paging paging;
  // The rest is for searches only. The part of the picture that all the above describe, as if it had been cut out.
  Region area = Region::whole();
  std::vector<View> views;
};

// Another way to look at a query.
struct View {
  enum class Kind : uint8_t {
    part = 1,   // May be a whole picture, as in a collage.
    from_afar,  // Has only the coarse features, which a picture that the query was cut from may have too.
    negative,
  };

  Kind kind{};
  // Without views of their own.
  Features features;
};

}  // namespace mosaic::vision
