// Knows a camera's raw file that is laid out as a TIFF.
#pragma once

#include <cstdint>
#include <string_view>

namespace mosaic::extractor {

// Of a directory's photometric interpretation.
bool is_sensor_data(uint32_t photometric);

// Phase One's IIQ has its sensor's data behind a header of its own, and only a preview in its directories.
bool is_phase_one_raw(std::string_view tiff);

// Whether any directory or subdirectory is. libtiff cannot tell, since it stops at those that state no width and
// height, as cameras write them for their previews. Takes any bytes.
bool has_sensor_data(std::string_view tiff);

}  // namespace mosaic::extractor
