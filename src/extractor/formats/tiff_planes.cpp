#include "extractor/formats/tiff_planes.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <vector>

#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

using vips::VImage;

template <typename T>
T field(TIFF* tiff, uint32_t tag) {
  T value{};
  TIFFGetFieldDefaulted(tiff, tag, &value);
  return value;
}

// A strip is taken for a tile of the full width.
VImage read_plane(TIFF* tiff, uint16_t channel, VipsBandFormat format, int bands = 1) {
  const size_t sample_bytes = vips_format_sizeof(format) * bands;
  const size_t width = field<uint32_t>(tiff, TIFFTAG_IMAGEWIDTH);
  const size_t height = field<uint32_t>(tiff, TIFFTAG_IMAGELENGTH);
  const bool is_tiled = TIFFIsTiled(tiff) != 0;
  const size_t across = is_tiled ? field<uint32_t>(tiff, TIFFTAG_TILEWIDTH) : width;
  const size_t down =
      std::min<size_t>(field<uint32_t>(tiff, is_tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP), height);
  std::vector<char> plane(width * height * sample_bytes);
  std::vector<char> piece(across * down * sample_bytes);
  for (size_t top = 0; top < height; top += down) {
    for (size_t left = 0; left < width; left += across) {
      const tmsize_t size =
          is_tiled
              ? TIFFReadEncodedTile(tiff, TIFFComputeTile(tiff, left, top, 0, channel), piece.data(), std::ssize(piece))
              : TIFFReadEncodedStrip(tiff, TIFFComputeStrip(tiff, top, channel), piece.data(), std::ssize(piece));
      if (size <= 0) {
        throw Refused::damaged();
      }
      for (size_t row = 0; row < std::min(down, height - top); ++row) {
        std::memcpy(&plane[(((top + row) * width) + left) * sample_bytes], &piece[row * across * sample_bytes],
                    std::min(across, width - left) * sample_bytes);
      }
    }
  }
  VipsImage* const copy = vips_image_new_from_memory_copy(plane.data(), plane.size(), static_cast<int>(width),
                                                          static_cast<int>(height), bands, format);
  if (copy == nullptr) {
    throw Refused::out_of_memory();
  }
  return VImage(copy);
}

VipsBandFormat format_of(TIFF* tiff) {
  const auto bits = field<uint16_t>(tiff, TIFFTAG_BITSPERSAMPLE);
  const auto kind = field<uint16_t>(tiff, TIFFTAG_SAMPLEFORMAT);
  if (kind == SAMPLEFORMAT_UINT || kind == SAMPLEFORMAT_VOID) {
    return bits == 8 ? VIPS_FORMAT_UCHAR : (bits == 16 ? VIPS_FORMAT_USHORT : VIPS_FORMAT_UINT);
  }
  if (kind == SAMPLEFORMAT_INT) {
    return bits == 8 ? VIPS_FORMAT_CHAR : (bits == 16 ? VIPS_FORMAT_SHORT : VIPS_FORMAT_INT);
  }
  if (kind != SAMPLEFORMAT_IEEEFP || bits != 32) {
    throw Refused::rare("a TIFF in planes of short floats or complex numbers");
  }
  return VIPS_FORMAT_FLOAT;
}

VImage colours_and_alpha(TIFF* tiff, const std::function<VImage(int)>& channel_at) {
  const VipsBandFormat format = format_of(tiff);
  const bool is_inks = field<uint16_t>(tiff, TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_SEPARATED;
  const bool is_rgb = field<uint16_t>(tiff, TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_RGB;
  const uint16_t colours = is_inks ? 4 : (is_rgb ? 3 : 1);
  VImage shown = channel_at(0);
  for (uint16_t channel = 1; channel < colours; ++channel) {
    shown = shown.bandjoin(channel_at(channel));
  }
  if (field<uint16_t>(tiff, TIFFTAG_PHOTOMETRIC) == PHOTOMETRIC_MINISWHITE &&
      vips_band_format_isuint(format) != FALSE) {
    shown = shown.invert();
  }
  uint16_t extras = 0;
  uint16_t* kinds = nullptr;
  TIFFGetField(tiff, TIFFTAG_EXTRASAMPLES, &extras, &kinds);
  for (uint16_t extra = 0; extra < extras && shown.bands() == colours; ++extra) {
    if (kinds[extra] != EXTRASAMPLE_UNSPECIFIED) {
      shown = shown.bandjoin(channel_at(field<uint16_t>(tiff, TIFFTAG_SAMPLESPERPIXEL) - extras + extra));
    }
    if (kinds[extra] == EXTRASAMPLE_ASSOCALPHA) {
      const double opaque = format == VIPS_FORMAT_FLOAT ? 1 : vips_image_get_format_max(format);
      const VImage multiplied = shown.extract_band(0, VImage::option()->set("n", colours));
      shown = (multiplied * opaque / shown[colours]).cast(format).bandjoin(shown[colours]);
    }
  }
  const VipsInterpretation grey = format == VIPS_FORMAT_USHORT ? VIPS_INTERPRETATION_GREY16 : VIPS_INTERPRETATION_B_W;
  return shown.copy(VImage::option()->set(
      "interpretation", is_inks ? VIPS_INTERPRETATION_CMYK : (is_rgb ? VIPS_INTERPRETATION_sRGB : grey)));
}

}  // namespace

VImage read_grey_or_ink_planes(TIFF* tiff) {
  return colours_and_alpha(tiff, [&](int channel) { return read_plane(tiff, channel, format_of(tiff)); });
}

VImage read_jpeg_tiles(TIFF* tiff) {
  const VImage all = read_plane(tiff, 0, VIPS_FORMAT_UCHAR, field<uint16_t>(tiff, TIFFTAG_SAMPLESPERPIXEL));
  return colours_and_alpha(tiff, [&](int channel) { return all[channel]; });
}

VImage read_lab_planes(TIFF* tiff) {
  const size_t sample_bytes = field<uint16_t>(tiff, TIFFTAG_BITSPERSAMPLE) / 8;
  std::vector<VImage> bands;
  for (uint16_t channel = 0; channel < field<uint16_t>(tiff, TIFFTAG_SAMPLESPERPIXEL); ++channel) {
    const VImage stored = read_plane(tiff, channel, sample_bytes == 1 ? VIPS_FORMAT_UCHAR : VIPS_FORMAT_USHORT);
    const VImage wide = sample_bytes == 1 ? stored.cast(VIPS_FORMAT_USHORT) << 8 : stored;
    // Lightness is unsigned and has 15 bits. The others keep their bits.
    bands.push_back(channel == 0 ? (wide >> 1).cast(VIPS_FORMAT_SHORT)
                                 : wide.copy(VImage::option()->set("format", VIPS_FORMAT_SHORT)));
  }
  return VImage::bandjoin(bands).copy(VImage::option()->set("interpretation", VIPS_INTERPRETATION_LABS));
}

}  // namespace mosaic::extractor
