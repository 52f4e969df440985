#include "extractor/decode.h"

#include <fmt/format.h>
#include <gmodule.h>
#include <sys/resource.h>

#include <vips/vips8>
// This one needs the others first.
#include <vips/vector.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <optional>

#include "runtime/check.h"

namespace mosaic::extractor {
namespace {

using Kind = vision::Refusal::Kind;
using vips::VImage;

constexpr std::array kLoaders = {"VipsForeignLoadJpeg", "VipsForeignLoadPng",   "VipsForeignLoadTiff",
                                 "VipsForeignLoadWebp", "VipsForeignLoadNsgif", "VipsForeignLoadJp2k",
                                 "VipsForeignLoadHeif"};

// Every picture is brought to the same area, so that a panorama keeps as much detail as a square.
constexpr double kWorkingPixels = 160'000;
constexpr double kMaxWorkingSide = 1600;

constexpr int kThumbnailSide = 160;
constexpr int kThumbnailQuality = 50;

void allow_only_our_loaders() {
  vips_operation_block_set("VipsForeignLoad", TRUE);
  for (const char* loader : kLoaders) {
    vips_operation_block_set(loader, FALSE);
  }
}

bool has_loader(const vips::VSource& source) {
  const char* loader = vips_foreign_find_load_source(source.get_source());
  vips_error_clear();
  const auto is_loader = [&](const char* known) { return std::string_view(loader).starts_with(known); };
  return loader != nullptr && std::ranges::any_of(kLoaders, is_loader);
}

// HEIC and AVIF. The module stays loaded.
void add_heif_loader() {
  const std::string module =
      fmt::format("{}/vips-modules-{}.{}/vips-heif.so", MOSAIC_VIPS_LIBDIR, vips_version(0), vips_version(1));
  g_module_open(module.c_str(), G_MODULE_BIND_LAZY);
  allow_only_our_loaders();
}

std::optional<vision::Refusal> check_format(const vips::VSource& source) {
  if (has_loader(source)) {
    return std::nullopt;
  }
  add_heif_loader();
  if (has_loader(source)) {
    return std::nullopt;
  }
  // libvips knows a TIFF by its directory, which usually comes last.
  const unsigned char* start = vips_source_sniff(source.get_source(), 4);
  if (start != nullptr && (std::memcmp(start, "II*\0", 4) == 0 || std::memcmp(start, "MM\0*", 4) == 0)) {
    return vision::Refusal{Kind::unreadable, "the picture is damaged or cut off (its TIFF directory is missing)"};
  }
  return vision::Refusal{Kind::unsupported,
                         "this is not a JPEG, PNG, TIFF, WebP, GIF, JPEG 2000, HEIC or AVIF picture"};
}

int working_long_side(int width, int height) {
  const double elongation = static_cast<double>(std::max(width, height)) / std::min(width, height);
  return static_cast<int>(std::min(std::sqrt(kWorkingPixels * elongation), kMaxWorkingSide));
}

// libvips takes 255 for white in grey floats too, where most programs write 1.
VImage with_unit_floats_scaled(VImage image) {
  // With room for resampling's overshoot. Unscaled, a picture this dark would be blank.
  constexpr double kLargestUnit = 2;
  if (image.bands() > 1 || vips_band_format_isfloat(image.format()) == FALSE) {
    return image;
  }
  image = image.copy_memory();
  return image.max() < kLargestUnit ? image * 255 : image;
}

cv::Mat to_rgba(VImage image) {
  image = image.colourspace(VIPS_INTERPRETATION_sRGB).cast(VIPS_FORMAT_UCHAR);
  image = image.bands() == 3 ? image.bandjoin(255) : image.extract_band(0, VImage::option()->set("n", 4));
  cv::Mat rgba(image.height(), image.width(), CV_8UC4);
  image.write(VImage::new_from_memory(rgba.data, rgba.total() * 4, rgba.cols, rgba.rows, 4, VIPS_FORMAT_UCHAR));
  return rgba;
}

// libvips tells its failures apart only by their words.
vision::Refusal explain(const vips::VError& error) {
  const std::string text = error.what();
  vips_error_clear();
  if (text.find("memory") != std::string::npos || text.find("allocat") != std::string::npos) {
    rlimit memory{};
    getrlimit(RLIMIT_DATA, &memory);
    return {Kind::too_large, fmt::format("decoding the picture needs more than the limit of {} MiB of memory; send a "
                                         "smaller copy, or a TIFF or baseline JPEG, which are read in strips",
                                         memory.rlim_cur >> 20)};
  }
  std::string cause = text.substr(0, text.find('\n'));
  std::erase_if(cause, [](char letter) { return letter < ' ' || letter > '~'; });
  return {Kind::unreadable, fmt::format("the picture is damaged, cut off or of a rare kind ({:.200})", cause)};
}

}  // namespace

void start_decoders() {
  // libvips would load every module that it finds under its home, ImageMagick and Poppler too, which takes 20 ms.
  setenv("VIPSHOME", "/dev/null", /*replace=*/1);
  check(VIPS_INIT("mosaic-extract") == 0, "libvips starts");
  vips_vector_set_enabled(FALSE);
  vips_concurrency_set(1);
  vips_cache_set_max(0);
  allow_only_our_loaders();
  g_log_set_handler("VIPS", G_LOG_LEVEL_WARNING, [](const char*, GLogLevelFlags, const char*, void*) {}, nullptr);
}

std::variant<Picture, vision::Refusal> decode(int file) {
  try {
    const vips::VSource source = vips::VSource::new_from_descriptor(file);
    if (std::optional<vision::Refusal> refusal = check_format(source)) {
      return *std::move(refusal);
    }
    const VImage header = VImage::new_from_source(source, "");
    const int width = header.width();
    const int height = header.height();
    if (int64_t{width} * height > kMaxPixels || std::max(width, height) > kMaxSide) {
      return vision::Refusal{Kind::too_large,
                             fmt::format("the picture has {} x {} pixels; the limit is {} megapixels, and {} on a side",
                                         width, height, kMaxPixels / 1'000'000, kMaxSide)};
    }

    const int side = working_long_side(width, height);
    const VImage small = VImage::thumbnail_source(
        source, side, VImage::option()->set("height", side)->set("option_string", "fail_on=truncated"));
    const bool turned = vips_image_get_orientation_swap(header.get_image()) != FALSE;
    return Picture{.rgba = to_rgba(with_unit_floats_scaled(small)),
                   .width = static_cast<uint32_t>(turned ? height : width),
                   .height = static_cast<uint32_t>(turned ? width : height)};
  } catch (const vips::VError& error) {
    return explain(error);
  }
}

std::string make_thumbnail(const Picture& picture) {
  const cv::Mat& rgba = picture.rgba;
  void* bytes = nullptr;
  size_t size = 0;
  VImage::new_from_memory(rgba.data, rgba.total() * 4, rgba.cols, rgba.rows, 4, VIPS_FORMAT_UCHAR)
      .copy(VImage::option()->set("interpretation", VIPS_INTERPRETATION_sRGB))
      .flatten(VImage::option()->set("background", 255.0))
      .thumbnail_image(kThumbnailSide)
      .write_to_buffer(".jpg", &bytes, &size,
                       VImage::option()->set("Q", kThumbnailQuality)->set("strip", true)->set("optimize_coding", true));
  const std::unique_ptr<void, decltype(&g_free)> owner(bytes, &g_free);
  return size <= vision::kMaxThumbnailBytes ? std::string(static_cast<const char*>(bytes), size) : std::string();
}

}  // namespace mosaic::extractor
