#include "extractor/picture.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "extractor/colour_profile.h"
#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

constexpr int64_t kMaxPixels = 500'000'000;
constexpr int64_t kMaxSide = 100'000;

// A longer strip gets fewer pixels.
constexpr double kMaxElongation = 16;

constexpr int kThumbnailSide = 160;
constexpr int kThumbnailQuality = 50;

// Whether the format says which values are black and white.
bool has_fixed_range(const VImage& image) {
  return image.format() == VIPS_FORMAT_UCHAR || image.format() == VIPS_FORMAT_USHORT ||
         image.interpretation() == VIPS_INTERPRETATION_LAB || image.interpretation() == VIPS_INTERPRETATION_LABS ||
         image.interpretation() == VIPS_INTERPRETATION_XYZ;
}

// Floats mostly run from 0 to 1. Other values are measurements, which viewers stretch from black to white.
VImage with_range_fixed(VImage image, int working_side) {
  // Maps mark missing values with NaN or a huge number.
  constexpr double kLargestValue = 1e30;
  const bool is_float = vips_band_format_isfloat(image.format()) != FALSE;
  const bool is_cmyk = image.interpretation() == VIPS_INTERPRETATION_CMYK;
  const int colour_bands = is_cmyk ? 4 : (image.bands() < 3 ? 1 : 3);
  const double scale = 2.0 * working_side / std::max(image.width(), image.height());
  const VImage values = image.cast(VIPS_FORMAT_FLOAT);
  image = (values.abs() < kLargestValue).ifthenelse(values, 0);
  image = image.resize(std::min(scale, 1.0), VImage::option()->set("kernel", VIPS_KERNEL_LINEAR)).copy_memory();

  VImage colours = image.extract_band(0, VImage::option()->set("n", colour_bands));
  const double least = colours.min();
  if (const double mean = colours.avg(); !is_float || mean > 1 || mean < 0 || least < -1) {
    colours = (colours - least) * (255 / std::max(colours.max() - least, 1e-9));
  } else if (colour_bands == 3 && profile_of(image).empty()) {
    colours = colours.copy(VImage::option()->set("interpretation", VIPS_INTERPRETATION_scRGB)).scRGB2sRGB();
  } else {
    colours = colours * 255;
  }
  if (image.bands() > colour_bands) {
    const VImage alpha = image[colour_bands];
    colours = colours.bandjoin(alpha * (255 / std::max(alpha.max(), 1.0)));
  }
  const VipsInterpretation plain = colour_bands == 1 ? VIPS_INTERPRETATION_B_W : VIPS_INTERPRETATION_sRGB;
  return colours.rint()
      .cast(VIPS_FORMAT_UCHAR)
      .copy(VImage::option()->set("interpretation", is_cmyk ? VIPS_INTERPRETATION_CMYK : plain));
}

}  // namespace

void Shape::require_within_limits() const {
  if (std::max(width, height) > kMaxSide || width * height > kMaxPixels) {
    throw Refused(Refused::Kind::too_large,
                  fmt::format("the picture has {} x {} pixels; the limit is {} megapixels, and {} on a side, so use a "
                              "smaller copy",
                              width, height, kMaxPixels / 1'000'000, kMaxSide));
  }
}

int Shape::working_side(double pixels) const {
  const auto across = static_cast<double>(width);
  const double down = static_cast<double>(height) * pixel_aspect;
  const double elongation = std::max(across, down) / std::min(across, down);
  return static_cast<int>(std::sqrt(pixels * std::min(elongation, kMaxElongation)));
}

double Shape::surplus(double pixels) const {
  return static_cast<double>(std::max(width, height)) / working_side(pixels);
}

Picture to_picture(VImage stored, const Shape& shape, double pixels) {
  Picture picture{.width = static_cast<uint32_t>(std::lround(shape.width / std::min(shape.pixel_aspect, 1.0))),
                  .height = static_cast<uint32_t>(std::lround(shape.height * std::max(shape.pixel_aspect, 1.0)))};
  if (vips_image_get_orientation_swap(stored.get_image()) != FALSE) {
    std::swap(picture.width, picture.height);
  }
  const int side = shape.working_side(pixels);
  if (!has_fixed_range(stored)) {
    stored = with_range_fixed(stored, side);
  }
  // libvips itself converts the other colour spaces, such as CMYK by its profile.
  constexpr std::array kLeftAsStored = {VIPS_INTERPRETATION_sRGB, VIPS_INTERPRETATION_RGB16, VIPS_INTERPRETATION_B_W,
                                        VIPS_INTERPRETATION_GREY16};
  if (std::ranges::count(kLeftAsStored, stored.interpretation()) > 0) {
    picture.profile = profile_of(stored);
  }
  if (shape.pixel_aspect == 1) {
    picture.rgba = to_rgba(stored.thumbnail_image(side, VImage::option()->set("height", side)));
    return picture;
  }
  const auto reduced = [&](int64_t length) {
    return std::max(1, static_cast<int>(length * side / std::max(picture.width, picture.height)));
  };
  picture.rgba = to_rgba(stored.thumbnail_image(
      reduced(picture.width), VImage::option()->set("height", reduced(picture.height))->set("size", VIPS_SIZE_FORCE)));
  return picture;
}

cv::Mat to_rgba(VImage image) {
  image = image.colourspace(VIPS_INTERPRETATION_sRGB).cast(VIPS_FORMAT_UCHAR);
  image = image.bands() == 3 ? image.bandjoin(255) : image.extract_band(0, VImage::option()->set("n", 4));
  cv::Mat rgba(image.height(), image.width(), CV_8UC4);
  image.write(VImage::new_from_memory(rgba.data, rgba.total() * 4, rgba.cols, rgba.rows, 4, VIPS_FORMAT_UCHAR));
  return rgba;
}

VImage view_of(void* pixels, int64_t width, int64_t height, size_t bands) {
  return VImage::new_from_memory(pixels, width * height * bands, static_cast<int>(width), static_cast<int>(height),
                                 static_cast<int>(bands), VIPS_FORMAT_UCHAR)
      .copy(VImage::option()->set("interpretation", bands < 3 ? VIPS_INTERPRETATION_B_W : VIPS_INTERPRETATION_sRGB));
}

void set_profile(VImage& image, std::string_view profile) {
  if (!profile.empty()) {
    vips_image_set_blob_copy(image.get_image(), VIPS_META_ICC_NAME, profile.data(), profile.size());
  }
}

std::string profile_of(const VImage& image) {
  if (image.get_typeof(VIPS_META_ICC_NAME) == 0) {
    return {};
  }
  size_t size = 0;
  const void* bytes = image.get_blob(VIPS_META_ICC_NAME, &size);
  return {static_cast<const char*>(bytes), size};
}

std::string make_thumbnail(const Picture& picture) {
  cv::Mat rgba = picture.rgba;
  if (const ColourProfile profile(picture.profile); profile.change_of(rgba).colour > kVisibleColourChange) {
    // Reduced first, so that there is an eighth as much to convert.
    rgba = profile.to_srgb(to_rgba(view_of(rgba.data, rgba.cols, rgba.rows, 4).thumbnail_image(kThumbnailSide)));
  }
  void* bytes = nullptr;
  size_t size = 0;
  view_of(rgba.data, rgba.cols, rgba.rows, 4)
      .flatten(VImage::option()->set("background", 255.0))
      .thumbnail_image(kThumbnailSide)
      .write_to_buffer(".jpg", &bytes, &size,
                       VImage::option()->set("Q", kThumbnailQuality)->set("strip", true)->set("optimize_coding", true));
  const std::unique_ptr<void, decltype(&g_free)> owner(bytes, &g_free);
  return size <= vision::kMaxThumbnailBytes ? std::string(static_cast<const char*>(bytes), size) : std::string();
}

}  // namespace mosaic::extractor
