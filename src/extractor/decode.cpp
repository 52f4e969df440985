#include "extractor/decode.h"

#include <fmt/format.h>

#include <array>
#include <opencv2/core.hpp>

#include "extractor/colour_profile.h"
#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"
#include "vision/unread_formats.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;
using Signature = vision::FileSignature;
using namespace std::string_view_literals;

// Features depend on brightness alone, and do not notice a smaller change. So most photographs in Display P3 or Adobe
// RGB need no conversion, and have one id with or without their profile. See journal/reading-files.md.
constexpr double kNoticeableBrightnessChange = 16;

constexpr auto kVideos = std::to_array<Signature>({{4, "ftypisom"}, {4, "ftypmp4"}, {4, "ftypqt  "}});

constexpr auto kFormats = std::to_array<std::pair<Signature, Reader>>({
    {{0, "\xFF\xD8"}, read_jpeg},
    {{0, "\x89PNG\r\n\x1A\n"}, read_png},
    {{0, "II*\0"sv}, read_tiff},
    {{0, "MM\0*"sv}, read_tiff},
    {{0, "II+\0"sv}, read_tiff},
    {{0, "MM\0+"sv}, read_tiff},
    {{0, "GIF8"}, read_gif},
    {{8, "WEBP"}, read_webp},
    {{4, "jP  "}, read_jpeg_2000},
    {{0, "\xFF\x4F\xFF\x51"}, read_jpeg_2000},
    {{4, "JXL "}, read_jpeg_xl},
    {{0, "\xFF\x0A"}, read_jpeg_xl},
    {{4, "ftyphe"}, read_heif},
    {{4, "ftypavi"}, read_heif},
    {{4, "ftypmif1"}, read_heif},
    {{4, "ftypmsf1"}, read_heif},
});

Reader reader_of(std::string_view file) {
  const bool is_video = std::ranges::any_of(kVideos, [&](const Signature& video) { return video.is_in(file); });
  if (const std::optional<std::string_view> name = is_video ? "a video" : vision::unread_format_of(file)) {
    throw Refused(Refused::Kind::unsupported,
                  fmt::format("this is {}, not a JPEG, PNG or other picture file; export a picture from it", *name));
  }
  for (const auto& [signature, reader] : kFormats) {
    if (signature.is_in(file)) {
      return reader;
    }
  }
  // Text may begin with these letters too, but lacks the high bytes of the header's length.
  if (file.starts_with("BM") && Signature{15, "\0\0\0"sv}.is_in(file)) {
    return read_bmp;
  }
  throw Refused(Refused::Kind::unsupported,
                "this is not a JPEG, PNG, TIFF, WebP, GIF, BMP, HEIC, AVIF, JPEG 2000 or JPEG XL picture; save it as "
                "one of those");
}

template <typename Read>
Picture explaining_failures(const Read& read) {
  vips_error_clear();
  try {
    return read();
  } catch (const vips::VError& error) {
    throw Refused::from_library(error.what());
  } catch (const cv::Exception& error) {
    throw Refused::from_library(error.what());
  } catch (const std::bad_alloc&) {
    throw Refused::out_of_memory();
  }
}

}  // namespace

void load_decoder_for(std::string_view file) {
  if (const Reader reader = reader_of(file); reader == read_heif) {
    add_heif_loader();
  } else if (reader == read_bmp) {
    add_bmp_loader();
  }
}

Picture decode(std::string_view file, Wish wish) {
  Picture picture = explaining_failures([&] { return reader_of(file)(file, wish); });
  if (const ColourProfile profile(picture.profile);
      profile.change_of(picture.rgba).brightness > kNoticeableBrightnessChange) {
    picture.rgba = profile.to_srgb(picture.rgba);
    picture.profile.clear();
  }
  return picture;
}

Picture decode_as_version_1(std::string_view file) {
  return explaining_failures([&] {
    const vips::VSource source = source_of(file);
    const Shape shape = Shape::of(VImage::new_from_source(source, ""));
    shape.require_within_limits();
    const int side = shape.working_side(kWorkingPixels);
    VImage small = VImage::thumbnail_source(
        source, side, VImage::option()->set("height", side)->set("option_string", "fail_on=truncated"));
    if (small.bands() == 1 && vips_band_format_isfloat(small.format()) != FALSE) {
      small = small.copy_memory();
      small = small.max() < 2 ? small * 255 : small;
    }
    return Picture{.rgba = to_rgba(small)};
  });
}

}  // namespace mosaic::extractor
