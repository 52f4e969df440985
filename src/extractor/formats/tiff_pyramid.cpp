#include "extractor/formats/tiff_pyramid.h"

#include <algorithm>
#include <cstdlib>

namespace mosaic::extractor {
namespace {

// ImageMagick halves the picture until a side is this short.
constexpr int64_t kLongestLastSide = 64;

bool is_half_of(const Shape& half, const Shape& whole, bool may_round_up) {
  const auto halves = [&](int64_t shorter, int64_t side) {
    return shorter == side / 2 || (may_round_up && shorter == (side + 1) / 2);
  };
  return halves(half.width, whole.width) && halves(half.height, whole.height);
}

// One page of a document may be half as large as the one before. So a pyramid must go on, or end where writers stop.
size_t unmarked_levels_after(std::span<const TiffDirectory> from_page, uint32_t version) {
  size_t levels = 0;
  for (size_t next = 1; next < from_page.size() && !from_page[next].is_auxiliary &&
                        is_half_of(from_page[next].shape, from_page[next - 1].shape, version > 3);
       ++next) {
    const TiffDirectory& level = from_page[next];
    const bool is_tiny = std::min(level.shape.width, level.shape.height) <= kLongestLastSide;
    if (version == 3 && is_tiny) {
      return next;
    }
    const bool is_first_in_one_tile = level.fits_one_tile && !from_page[next - 1].fits_one_tile;
    if (version > 3 && (is_tiny || is_first_in_one_tile || next >= (from_page.front().is_tiled ? 2 : 3))) {
      levels = next;
    }
  }
  return levels;
}

}  // namespace

void drop_unmarked_levels(std::vector<TiffDirectory>& directories, uint32_t version) {
  for (auto page = directories.begin(); page != directories.end(); ++page) {
    if (!page->is_auxiliary) {
      directories.erase(page + 1, page + 1 + unmarked_levels_after({page, directories.end()}, version));
    }
  }
}

// Levels follow their page, and unlike previews they are tiled.
const TiffDirectory& level_to_read(std::span<const TiffDirectory> from_page, double pixels) {
  constexpr int64_t kRoundingPixels = 5;
  const Shape& full = from_page.front().shape;
  size_t level = 0;
  for (; level + 1 < from_page.size() && full.pixel_aspect == 1; ++level) {
    const TiffDirectory& next = from_page[level + 1];
    if (!next.is_auxiliary || !next.is_tiled ||
        std::abs(next.shape.width - (full.width >> (level + 1))) > kRoundingPixels ||
        std::abs(next.shape.height - (full.height >> (level + 1))) > kRoundingPixels ||
        std::max(next.shape.width, next.shape.height) < full.working_side(pixels)) {
      break;
    }
  }
  return from_page[level];
}

}  // namespace mosaic::extractor
