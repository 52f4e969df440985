#include "extractor/formats/stored_picture.h"

#include <algorithm>
#include <memory>

namespace mosaic::extractor {
namespace {

using vips::VImage;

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

// libvips itself converts the other colour spaces, such as CMYK by its profile.
bool is_left_as_stored(const VImage& image) {
  constexpr std::array kSpaces = {VIPS_INTERPRETATION_sRGB, VIPS_INTERPRETATION_RGB16, VIPS_INTERPRETATION_B_W,
                                  VIPS_INTERPRETATION_GREY16};
  return std::ranges::count(kSpaces, image.interpretation()) > 0;
}

// They are made a strip at a time, in the calling thread. Nothing for a rare kind, which libvips must resize.
std::optional<Rows> rows_of(const VImage& stored) {
  if (!is_left_as_stored(stored) || stored.coding() != VIPS_CODING_NONE ||
      vips_image_get_page_height(stored.get_image()) != stored.height()) {
    return std::nullopt;
  }
  const VImage image = stored.colourspace(stored.bands() < 3 ? VIPS_INTERPRETATION_B_W : VIPS_INTERPRETATION_sRGB);
  if (image.format() != VIPS_FORMAT_UCHAR || image.bands() == 2 || image.bands() > 4) {
    return std::nullopt;
  }
  VipsRegion* region = vips_region_new(image.get_image());
  if (region == nullptr) {
    throw vips::VError();
  }
  auto row_at = [image, strip = std::shared_ptr<VipsRegion>(region, g_object_unref), end = 0](int y) mutable {
    constexpr int kStripRows = 16;
    for (; end <= y; end += kStripRows) {
      if (const VipsRect area{0, end, image.width(), kStripRows}; vips_region_prepare(strip.get(), &area) != 0) {
        throw vips::VError();
      }
    }
    return VIPS_REGION_ADDR(strip.get(), 0, y);
  };
  return Rows{image.width(), image.height(), image.bands(), image.bands() == 4, row_at};
}

}  // namespace

Picture to_picture(VImage stored, const Shape& shape, double pixels, std::optional<Rows> decoded) {
  const int orientation = vips_image_get_orientation(stored.get_image());
  Picture picture = picture_without_pixels(shape, orientation);
  const int side = shape.working_side(pixels);
  if (!has_fixed_range(stored)) {
    stored = with_range_fixed(stored, side);
  }
  if (is_left_as_stored(stored)) {
    picture.profile = profile_of(stored);
  }
  if (shape.pixel_aspect != 1) {
    const auto reduced = [&](int64_t length) {
      return std::max(1, static_cast<int>(length * side / std::max(picture.width, picture.height)));
    };
    picture.rgba = to_rgba(
        stored.thumbnail_image(reduced(picture.width),
                               VImage::option()->set("height", reduced(picture.height))->set("size", VIPS_SIZE_FORCE)));
  } else if (std::optional<Rows> rows = decoded ? std::move(decoded) : rows_of(stored)) {
    rows->are_sequential = vips_image_is_sequential(stored.get_image()) != FALSE;
    rows->have_small_tiles = stored.get_image()->dhint == VIPS_DEMAND_STYLE_SMALLTILE;
    picture.rgba = Turn::of_exif(orientation).apply_to(resized(*rows, side));
  } else {
    picture.rgba = to_rgba(stored.thumbnail_image(side, VImage::option()->set("height", side)));
  }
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

}  // namespace mosaic::extractor
