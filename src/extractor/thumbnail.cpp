#include "extractor/thumbnail.h"

#include <cstdio>
// This needs the one above.
#include <jpeglib.h>

#include <memory>
#include <opencv2/core.hpp>

#include "extractor/colour_profile.h"
#include "extractor/refused.h"
#include "extractor/resize.h"
#include "extractor/vectors.h"

namespace mosaic::extractor {
namespace {

constexpr int kThumbnailSide = 160;
constexpr int kThumbnailQuality = 50;

cv::Mat on_white(const cv::Mat& rgba) {
  cv::Mat flat(rgba.size(), CV_8UC4);
  with_vectors([&]<int>() MOSAIC_KERNEL {
    const auto* __restrict pixels = rgba.ptr<uint32_t>();
    auto* __restrict out = flat.ptr<uint32_t>();
    for (size_t i = 0, count = rgba.total(); i < count; ++i) {
      const uint32_t alpha = pixels[i] >> 24;
      const auto blended = [&](int shift) {
        return static_cast<uint16_t>((((pixels[i] >> shift) & 255) * alpha) + (255 * (255 - alpha))) / 255U << shift;
      };
      out[i] = blended(0) | blended(8) | blended(16);
    }
  });
  return flat;
}

std::string to_jpeg(cv::Mat rgba) {
  jpeg_error_mgr errors{};
  jpeg_compress_struct jpeg{.err = jpeg_std_error(&errors)};
  errors.error_exit = [](j_common_ptr) { throw Refused::out_of_memory(); };
  jpeg_create_compress(&jpeg);
  const std::unique_ptr<jpeg_compress_struct, void (*)(j_compress_ptr)> destroyed(&jpeg, jpeg_destroy_compress);
  unsigned char* bytes = nullptr;
  size_t size = 0;
  jpeg_mem_dest(&jpeg, &bytes, &size);
  jpeg.image_width = rgba.cols;
  jpeg.image_height = rgba.rows;
  jpeg.input_components = 4;
  jpeg.in_color_space = JCS_EXT_RGBX;
  jpeg_set_defaults(&jpeg);
  jpeg_set_quality(&jpeg, kThumbnailQuality, /*force_baseline=*/TRUE);
  jpeg.optimize_coding = TRUE;
  jpeg.write_JFIF_header = FALSE;
  jpeg_start_compress(&jpeg, /*write_all_tables=*/TRUE);
  for (int y = 0; y < rgba.rows; ++y) {
    JSAMPROW row = rgba.ptr(y);
    jpeg_write_scanlines(&jpeg, &row, 1);
  }
  jpeg_finish_compress(&jpeg);
  const std::unique_ptr<void, void (*)(void*)> freed(bytes, std::free);
  return {reinterpret_cast<const char*>(bytes), size};
}

}  // namespace

std::string make_thumbnail(const Picture& picture) {
  cv::Mat rgba = picture.rgba;
  if (const ColourProfile profile(picture.profile); profile.change_of(rgba).colour > kVisibleColourChange) {
    // Reduced first, so that there is an eighth as much to convert.
    rgba = profile.to_srgb(resized(Rows::of(rgba, /*has_alpha=*/true), kThumbnailSide));
  }
  std::string jpeg = to_jpeg(resized(Rows::of(on_white(rgba), /*has_alpha=*/false), kThumbnailSide));
  return jpeg.size() <= vision::kMaxThumbnailBytes ? jpeg : std::string();
}

}  // namespace mosaic::extractor
