// BMP with gdk-pixbuf, since libvips reads it only through ImageMagick, which would guess at other formats too.
#include <gdk-pixbuf/gdk-pixbuf.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <opencv2/core.hpp>

#include "extractor/formats/formats.h"
#include "runtime/bytes.h"

namespace mosaic::extractor {
namespace {

constexpr uint32_t kFileHeaderBytes = 14;
constexpr uint32_t kOldestHeaderBytes = 12;
constexpr uint32_t kHeaderWithMasksBytes = 52;
constexpr uint32_t kHeaderWithProfileBytes = 124;
constexpr uint32_t kUncompressed = 0;
constexpr uint32_t kBitFields = 3;

// gdk-pixbuf would fill in missing rows, take a palette that true colours do not need for pixels, and skip the profile.
struct Parts {
  std::string_view headers;
  std::string_view pixels;
  std::string_view profile;
  // Of pixels with 16 bits, whose alpha it would skip too. Otherwise zero.
  uint16_t alpha_mask = 0;
  bool is_top_down = false;
};

std::string_view profile_in(std::string_view from_header) {
  ByteReader header(from_header);
  const bool has_room = header.read<uint32_t>() >= kHeaderWithProfileBytes;
  header.take(52);
  const bool is_embedded = header.take(4) == "DEBM";
  header.take(52);
  ByteReader profile(from_header);
  profile.take(header.read<uint32_t>());
  return has_room && is_embedded ? profile.take(header.read<uint32_t>()) : "";
}

Parts parts_of(std::string_view file) {
  ByteReader header(file);
  header.take(10);
  const uint64_t pixels_start = header.read<uint32_t>();
  const auto header_bytes = header.read<uint32_t>();
  const bool is_oldest = header_bytes == kOldestHeaderBytes;
  const auto read_length = [&] {
    return std::abs(int64_t{is_oldest ? header.read<uint16_t>() : header.read<int32_t>()});
  };
  const Shape shape{.width = read_length(), .height = read_length()};
  shape.require_within_limits();
  header.take(2);
  const auto bits = header.read<uint16_t>();
  const uint32_t compression = is_oldest ? kUncompressed : header.read<uint32_t>();
  if (compression > kBitFields || pixels_start < kFileHeaderBytes + header_bytes) {
    throw Refused::rare("a rare kind of BMP");
  }
  const bool has_rows = compression == kUncompressed || compression == kBitFields;
  const uint64_t pixel_bytes = has_rows ? ((shape.width * bits) + 31) / 32 * 4 * shape.height : header.read<uint32_t>();
  if (pixels_start + pixel_bytes > file.size()) {
    throw Refused::cut_off();
  }
  const uint64_t headers_end =
      kFileHeaderBytes + std::max(header_bytes, compression == kBitFields ? kHeaderWithMasksBytes : 0);
  const auto field_at = [&](size_t offset) {
    return ByteReader(file.substr(kFileHeaderBytes + offset)).read<int32_t>();
  };
  const bool may_have_alpha = bits == 16 && compression == kBitFields && header_bytes > kHeaderWithMasksBytes;
  return {.headers = file.substr(0, bits > 8 ? headers_end : pixels_start),
          .pixels = file.substr(pixels_start),
          .profile = profile_in(file.substr(kFileHeaderBytes)),
          .alpha_mask = static_cast<uint16_t>(may_have_alpha ? field_at(kHeaderWithMasksBytes) : 0),
          .is_top_down = may_have_alpha && field_at(8) < 0};
}

// Empty unless it hides some of the picture and shows some, since programs leave an unused alpha at zero.
cv::Mat_<uint8_t> alpha_of_short_pixels(const Parts& parts, cv::Size size) {
  cv::Mat_<uint8_t> alpha(size);
  ByteReader pixels(parts.pixels);
  for (int row = 0; row < size.height; ++row) {
    for (uint8_t& value : alpha.row(parts.is_top_down ? row : size.height - 1 - row)) {
      value = (pixels.read<uint16_t>() & parts.alpha_mask) * 255 / parts.alpha_mask;
    }
    pixels.take(size.width % 2 == 0 ? 0 : 2);
  }
  const auto [least, most] = std::minmax_element(alpha.begin(), alpha.end());
  return *most > 0 && *least < 255 ? alpha : cv::Mat_<uint8_t>();
}

}  // namespace

void add_bmp_loader() {
  if (GdkPixbufLoader* loader = gdk_pixbuf_loader_new_with_type("bmp", nullptr)) {
    gdk_pixbuf_loader_close(loader, nullptr);
    g_object_unref(loader);
  }
}

Picture read_bmp(std::string_view file, Wish wish) {
  require_page(wish.page, 1);
  const Parts parts = parts_of(file);
  std::string headers(parts.headers);
  headers.replace(10, 4, bytes_of(static_cast<uint32_t>(headers.size())));
  const std::unique_ptr<GdkPixbufLoader, decltype(&g_object_unref)> loader(
      gdk_pixbuf_loader_new_with_type("bmp", nullptr), g_object_unref);
  const auto write = [&](std::string_view bytes) {
    return gdk_pixbuf_loader_write(loader.get(), reinterpret_cast<const guchar*>(bytes.data()), bytes.size(),
                                   nullptr) != 0;
  };
  const bool is_read =
      loader && write(headers) && write(parts.pixels) && gdk_pixbuf_loader_close(loader.get(), nullptr) != 0;
  GdkPixbuf* pixbuf = is_read ? gdk_pixbuf_loader_get_pixbuf(loader.get()) : nullptr;
  if (pixbuf == nullptr) {
    throw Refused::rare("a damaged or rare kind of BMP");
  }
  const cv::Mat padded(gdk_pixbuf_get_height(pixbuf), gdk_pixbuf_get_width(pixbuf),
                       CV_8UC(gdk_pixbuf_get_n_channels(pixbuf)), gdk_pixbuf_get_pixels(pixbuf),
                       gdk_pixbuf_get_rowstride(pixbuf));
  const cv::Mat pixels = padded.isContinuous() ? padded : padded.clone();
  vips::VImage stored = view_of(pixels.data, pixels.cols, pixels.rows, pixels.channels());
  const cv::Mat alpha =
      parts.alpha_mask != 0 && wish.version > 2 ? alpha_of_short_pixels(parts, pixels.size()) : cv::Mat_<uint8_t>();
  if (!alpha.empty()) {
    stored = stored.extract_band(0, vips::VImage::option()->set("n", 3))
                 .bandjoin(view_of(alpha.data, alpha.cols, alpha.rows, 1))
                 .copy();
  } else if (pixels.channels() == 4 && cv::sum(pixels)[3] == 0) {
    stored = stored.extract_band(0, vips::VImage::option()->set("n", 3)).copy();
  }
  set_profile(stored, parts.profile);
  return to_picture(stored, shape_of(stored), wish.pixels);
}

}  // namespace mosaic::extractor
