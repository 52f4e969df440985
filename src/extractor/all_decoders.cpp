#include <fmt/format.h>

#include <array>

#include "extractor/decoders.h"
#include "extractor/formats/formats.h"
#include "extractor/formats/libvips.h"
#include "vision/unread_formats.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;
using Signature = vision::FileSignature;
using namespace std::string_view_literals;

constexpr auto kVideos = std::to_array<Signature>({{4, "ftypisom"}, {4, "ftypmp4"}, {4, "ftypqt  "}});

// The first that fits counts, since some raw files would pass for a TIFF.
constexpr auto kFormats = std::to_array<std::pair<Signature, Reader>>({
    {{0, "II*\0\x10\0\0\0CR"sv}, read_camera_raw},
    {{4, "ftypcrx "}, read_camera_raw},
    {{6, "HEAPCCDR"}, read_camera_raw},
    {{0, "FUJIFILMCCD-RAW"}, read_camera_raw},
    {{0, "IIRO"}, read_camera_raw},
    {{0, "IIRS\x08\0"sv}, read_camera_raw},
    {{0, "MMOR\0"sv}, read_camera_raw},
    {{0, "IIU\0"sv}, read_camera_raw},
    {{0, "FOVb"}, read_camera_raw},
    {{0, "\0MRM"sv}, read_camera_raw},
    {{0, "8BPS"}, read_psd},
    {{0, vision::kJpegSignature}, read_jpeg},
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
    {{4, "ftypmif"}, read_heif},
    {{4, "ftypmiaf"}, read_heif},
    {{4, "ftypMiH"}, read_heif},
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
                "this is not a JPEG, PNG, TIFF, WebP, GIF, BMP, HEIC, AVIF, JPEG 2000, JPEG XL, PSD or raw picture; "
                "save it as one of those");
}

void load_decoder_for(std::string_view file) {
  if (const Reader reader = reader_of(file); reader == read_heif) {
    add_heif_loader();
  } else if (reader == read_bmp) {
    add_bmp_loader();
  }
}

// As features version 1 saw the file, mistakes included: listings made then have ids that follow from this.
Picture decode_as_version_1(std::string_view file) {
  const vips::VSource source = source_of(file);
  const Shape shape = shape_of(VImage::new_from_source(source, ""));
  shape.require_within_limits();
  const int side = shape.working_side(kWorkingPixels);
  VImage small = VImage::thumbnail_source(
      source, side, VImage::option()->set("height", side)->set("option_string", "fail_on=truncated"));
  if (small.bands() == 1 && vips_band_format_isfloat(small.format()) != FALSE) {
    small = small.copy_memory();
    small = small.max() < 2 ? small * 255 : small;
  }
  return Picture{.rgba = to_rgba(small)};
}

Picture decode(std::string_view file, Wish wish) {
  if (wish.instruction_sets_left_out > 0 && reader_of(file) != read_jpeg_xl) {
    throw Refused::no_other_processor();
  }
  vips_error_clear();
  try {
    return wish.version == 1 ? decode_as_version_1(file) : reader_of(file)(file, wish);
  } catch (const vips::VError& error) {
    throw Refused::from_library(error.what());
  }
}

}  // namespace

Decoders all_decoders() {
  start_libvips();
  return {.load_for = load_decoder_for, .decode = decode};
}

}  // namespace mosaic::extractor
