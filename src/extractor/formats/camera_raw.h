// Knows a camera's raw file that is laid out as a TIFF.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>

namespace mosaic::extractor {

// Of a directory's photometric interpretation.
bool is_sensor_data(uint32_t photometric);

// Phase One's IIQ has its sensor's data behind a header of its own, and only a preview in its directories.
bool is_phase_one_raw(std::string_view tiff);

// Whether any directory or subdirectory is, or holds a lossless JPEG. libtiff cannot tell, since it stops at those that
// state no width and height, as cameras write them for their previews. Takes any bytes.
bool has_sensor_data(std::string_view tiff);

// Where those strips and tiles begin that are no whole preview: the sensor's data, masks, maps of depth, and parts of a
// picture. Takes any bytes.
std::set<uint64_t> starts_of_other_than_previews(std::string_view tiff);

struct JpegFrame {
  // That of the JPEG with which the bytes begin, if they do.
  static JpegFrame at_start_of(std::string_view bytes);

  bool is_lossless = false;
  // Zero unless it is lossy, and has 8 bits.
  uint64_t pixels = 0;
};

}  // namespace mosaic::extractor
