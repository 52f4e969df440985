// HEIC and AVIF. libheif reads the header, and decodes what is not a plain HEIC.
#include <malloc.h>

#include <algorithm>
#include <opencv2/core.hpp>

#include "extractor/formats/formats.h"
#include "extractor/formats/heif_damage.h"
#include "extractor/formats/heif_mending.h"
#include "extractor/formats/libvips.h"
#include "extractor/formats/plain_heic.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

// While it lives, each new block of memory is filled with that byte.
class FilledAllocations {
 public:
  explicit FilledAllocations(uint8_t filling) { mallopt(M_PERTURB, filling ^ 0xFF); }
  ~FilledAllocations() { mallopt(M_PERTURB, 0); }
  FilledAllocations(const FilledAllocations&) = delete;
  FilledAllocations& operator=(const FilledAllocations&) = delete;
};

// libvips' own limit is 16,384 pixels on a side, which a phone's panorama passes.
vips::VOption* of_any_size() { return strictly()->set("unlimited", true); }

// libheif calls many a valid header invalid, such as that of a picture which is derived from another.
VImage open_heif(std::string_view file) {
  try {
    return VImage::heifload_source(source_of(file), of_any_size());
  } catch (const vips::VError& error) {
    const std::string_view words = error.what();
    if (words.find("Invalid input") != words.npos && words.find("end of file") == words.npos && has_whole_boxes(file)) {
      throw Refused::rare("a rare variant of its format, or a file with a damaged header");
    }
    throw;
  }
}

struct HeifReading {
  Picture picture;
  // The decoder's warnings were heard, and there were none.
  bool kept_in_step = false;
};

// The file's thumbnail is not used, since nothing makes it show the same picture.
HeifReading read_heif_in_memory_of(uint8_t filling, std::string_view file, Wish wish) {
  const FilledAllocations filled(filling);
  const VImage primary = open_heif(file);
  const uint32_t pages = vips_image_get_n_pages(primary.get_image());
  require_page(wish.page, pages);
  const auto page_from = [&](const VImage& stored, std::optional<Rows> rows) {
    Picture picture = to_picture(stored, shape_of(stored), wish.pixels, std::move(rows));
    picture.pages = pages;
    return picture;
  };
  if (wish.page == 0 && primary.bands() == 3) {
    shape_of(primary).require_within_limits();
    if (auto rows = decode_plain_heic(file, {primary.width(), primary.height()}, primary.get_int("heif-bitdepth"))) {
      return {page_from(primary, std::move(rows)), /*kept_in_step=*/true};
    }
  }
  // The primary picture comes first, wherever it lies.
  const int number =
      static_cast<int>(wish.page) - (static_cast<int>(wish.page) <= primary.get_int("heif-primary") ? 1 : 0);
  const VImage stored =
      wish.page == 0 ? primary : VImage::heifload_source(source_of(file), of_any_size()->set("page", number));
  shape_of(stored).require_within_limits();
  return {.picture = page_from(stored, std::nullopt)};
}

// Where coded data ends before the picture does, libde265 and libheif report nothing and leave the rest of their planes
// unwritten. So a picture that may show such planes is read again in other memory, and must come out the same.
Picture read_as_it_is(std::string_view file, Wish wish) {
  const auto [picture, kept_in_step] = read_heif_in_memory_of(0, file, wish);
  const auto is_damaged = [&](const CodedItem& item) {
    return is_broken_off(item) || (!kept_in_step && falls_out_of_step(item));
  };
  if (wish.version > 2 && std::ranges::any_of(coded_items_of_heif(file, wish.page), is_damaged)) {
    throw Refused::damaged();
  }
  // Luma and chroma of zero make a green with no red or blue at all.
  constexpr int kDarkestGreen = 40;
  cv::Mat green;
  cv::inRange(picture.rgba, cv::Scalar(0, kDarkestGreen, 0, 0), cv::Scalar(0, 255, 0, 255), green);
  if (cv::countNonZero(green) > 0 &&
      cv::norm(picture.rgba, read_heif_in_memory_of(0x80, file, wish).picture.rgba, cv::NORM_INF) > 0) {
    throw Refused::damaged();
  }
  return picture;
}

}  // namespace

Picture read_heif(std::string_view file, Wish wish) {
  const std::optional<std::string> mended = mended_heif(file, wish.version);
  try {
    return read_as_it_is(mended ? *mended : file, wish);
  } catch (const vips::VError& error) {
    // A size that follows the turn may also be meant as turned. That is a mistake, but one that libheif reads.
    if (!mended || std::string_view(error.what()).find("dimensions on decode") == std::string_view::npos) {
      throw;
    }
  }
  vips_error_clear();
  return read_as_it_is(file, wish);
}

}  // namespace mosaic::extractor
