// Tells a TIFF's pages from the levels of their pyramids.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "extractor/picture.h"

namespace mosaic::extractor {

struct TiffDirectory {
  // Where libvips finds it.
  struct Place {
    int page = 0;
    int subifd = -1;
  };

  Place place;
  uint64_t offset = 0;
  Shape shape;
  uint16_t compression = 0;
  uint16_t bits = 0;
  // Marked as a preview, a level of a pyramid or a mask.
  bool is_auxiliary = false;
  bool is_tiled = false;
  bool fits_one_tile = false;
  bool is_raw = false;
  // Some strip or tile passes the end of the file.
  bool is_cut_off = false;
};

// The RGBA of a directory, turned as that page is. Empty if it cannot be read.
using LevelReader = std::function<cv::Mat(const TiffDirectory& page, const TiffDirectory& level)>;

// Takes out the levels that are marked as pages, or not at all, as that features version knows them. Returns whether it
// kept a page that has the size of a level.
bool drop_unmarked_levels(std::vector<TiffDirectory>& directories, uint32_t version, const LevelReader& read);

// The smallest level of the page's pyramid that is large enough.
const TiffDirectory& level_to_read(std::span<const TiffDirectory> from_page, double pixels);

}  // namespace mosaic::extractor
