#include "extractor/formats/tiff_pyramid.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <utility>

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

// How the brightness changes from each cell of a grid to its neighbours. Transparent parts count as grey.
std::vector<double> steps_in(const cv::Mat_<cv::Vec4b>& rgba, cv::Size grid) {
  std::vector<double> cells(grid.area());
  std::vector<int> counts(grid.area());
  for (int y = 0; y < rgba.rows; ++y) {
    for (int x = 0; x < rgba.cols; ++x) {
      const int cell = (y * grid.height / rgba.rows * grid.width) + (x * grid.width / rgba.cols);
      const cv::Vec4b& pixel = rgba(y, x);
      cells[cell] += (pixel[0] + pixel[1] + pixel[2] - (3 * 128)) * pixel[3];
      ++counts[cell];
    }
  }
  const auto mean = [&](int cell) { return cells[cell] / std::max(1, counts[cell]) / (3 * 255); };
  std::vector<double> steps;
  for (int cell = 0; cell < grid.area(); ++cell) {
    steps.push_back(cell % grid.width == 0 ? 0 : mean(cell) - mean(cell - 1));
    steps.push_back(cell < grid.width ? 0 : mean(cell) - mean(cell - grid.width));
  }
  return steps;
}

// `half` has the pixels of `level`. Writers reduce with any filter, or with none, so only coarse steps are compared.
bool shows_another_picture(const cv::Mat& half, const TiffDirectory& level, const cv::Mat& whole, size_t halvings) {
  // Dropping every other pixel of thin lines leaves about 0.7, and doing so twice about 0.5.
  const double least_correlation = halvings == 1 ? 0.6 : 0.3;
  if (half.empty() || whole.empty()) {
    return false;
  }
  const double enlargement =
      std::max(half.cols, half.rows) / static_cast<double>(std::max(level.shape.width, level.shape.height));
  // It takes more pixels of few tones to make a mean.
  const double cell_side = (level.bits < 8 ? 24 : 8) * std::max(1.0, enlargement);
  const cv::Size grid(static_cast<int>(half.cols / cell_side), static_cast<int>(half.rows / cell_side));
  // Fewer tell nothing.
  constexpr int kLeastCells = 32;
  if (grid.area() < kLeastCells) {
    return false;
  }
  const std::vector<double> ours = steps_in(half, grid);
  const std::vector<double> theirs = steps_in(whole, grid);
  const auto product = [](const std::vector<double>& one, const std::vector<double>& other) {
    return std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
  };
  return product(ours, ours) > 0 &&
         product(ours, theirs) <= least_correlation * std::sqrt(product(ours, ours) * product(theirs, theirs));
}

// How many of the directories that follow the page show it again. Fine lines can alias into anything in small levels,
// so two levels in a row vouch for the rest.
size_t levels_that_show(std::span<const TiffDirectory> from_page, const LevelReader& read) {
  constexpr size_t kVouchingLevels = 2;
  const TiffDirectory& page = from_page.front();
  const cv::Mat whole = read(page, page);
  for (size_t next = 1; next < from_page.size() && next <= kVouchingLevels; ++next) {
    const cv::Mat half = read(page, from_page[next]);
    if (shows_another_picture(half, from_page[next], whole, next)) {
      return next - 1;
    }
  }
  return from_page.size() - 1;
}

}  // namespace

bool drop_unmarked_levels(std::vector<TiffDirectory>& directories, uint32_t version, const LevelReader& read) {
  // Or else reading each page of a book would decode all of it.
  constexpr size_t kVouchingPyramids = 2;
  size_t pyramids = 0;
  bool has_kept_page = false;
  for (auto page = directories.begin(); page != directories.end(); ++page) {
    size_t levels = page->is_auxiliary ? 0 : unmarked_levels_after({page, directories.end()}, version);
    if (version > 4 && levels > 0 && (has_kept_page || pyramids++ < kVouchingPyramids)) {
      const size_t by_size = std::exchange(levels, levels_that_show({page, levels + 1}, read));
      has_kept_page |= levels < by_size;
    }
    directories.erase(page + 1, page + 1 + levels);
  }
  return has_kept_page;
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
