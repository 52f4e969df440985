// One reader for each format. Each takes the whole file and a page counted from 0, and returns that page as a viewer
// shows it. They throw Refused or vips::VError.
#pragma once

#include <cstdint>
#include <string_view>

#include "extractor/formats/stored_picture.h"
#include "extractor/refused.h"

namespace mosaic::extractor {

using Reader = Picture (*)(std::string_view file, Wish wish);

// Call it before `read_bmp`. The module stays loaded.
void add_bmp_loader();

Picture read_bmp(std::string_view file, Wish wish);
Picture read_camera_raw(std::string_view file, Wish wish);
Picture read_gif(std::string_view file, Wish wish);
// HEIC and AVIF.
Picture read_heif(std::string_view file, Wish wish);
Picture read_jpeg(std::string_view file, Wish wish);
Picture read_jpeg_2000(std::string_view file, Wish wish);
Picture read_jpeg_xl(std::string_view file, Wish wish);
Picture read_png(std::string_view file, Wish wish);
Picture read_psd(std::string_view file, Wish wish);
Picture read_tiff(std::string_view file, Wish wish);
Picture read_webp(std::string_view file, Wish wish);

}  // namespace mosaic::extractor
