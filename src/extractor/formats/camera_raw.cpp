#include "extractor/formats/camera_raw.h"

#include <tiff.h>

#include <algorithm>
#include <vector>

#include "extractor/formats/tiff_numbers.h"

namespace mosaic::extractor {
namespace {

constexpr uint32_t kPhotometricLinearRaw = 34892;
// A camera writes a handful, and damage may link them in a ring.
constexpr size_t kMostDirectories = 64;

}  // namespace

bool is_sensor_data(uint32_t photometric) {
  return photometric == PHOTOMETRIC_CFA || photometric == kPhotometricLinearRaw;
}

bool is_phase_one_raw(std::string_view tiff) {
  const std::string_view header = tiff.substr(std::min<size_t>(8, tiff.size()), 8);
  return (header.starts_with("IIII") && header.ends_with("waR")) || header.starts_with("MMMMRaw");
}

bool has_sensor_data(std::string_view tiff) {
  if (number_at(tiff, 2, 2) != TIFF_VERSION_CLASSIC) {
    return false;
  }
  std::vector<uint64_t> directories;
  const auto follow_link_at = [&](uint64_t offset) {
    if (const uint32_t directory = number_at(tiff, offset, 4); directory != 0) {
      directories.push_back(directory);
    }
  };
  follow_link_at(4);
  for (size_t next = 0; next < directories.size() && next < kMostDirectories; ++next) {
    const uint64_t first = directories[next] + 2;
    const uint64_t end = first + (kTiffEntryBytes * number_at(tiff, directories[next], 2));
    for (uint64_t entry = first; entry < end; entry += kTiffEntryBytes) {
      const uint32_t tag = number_at(tiff, entry, 2);
      const uint32_t count = number_at(tiff, entry + 4, 4);
      const uint64_t values = count == 1 ? entry + 8 : number_at(tiff, entry + 8, 4);
      if (tag == TIFFTAG_PHOTOMETRIC && count == 1 &&
          is_sensor_data(number_at(tiff, values, number_at(tiff, entry + 2, 2) == TIFF_LONG ? 4 : 2))) {
        return true;
      }
      for (uint64_t i = 0;
           tag == TIFFTAG_SUBIFD && i < count && i < kMostDirectories && directories.size() < kMostDirectories; ++i) {
        follow_link_at(values + (4 * i));
      }
    }
    follow_link_at(end);
  }
  return false;
}

}  // namespace mosaic::extractor
