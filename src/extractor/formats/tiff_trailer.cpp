#include "extractor/formats/tiff_trailer.h"

#include <tiff.h>

#include <algorithm>
#include <map>

#include "extractor/formats/tiff_numbers.h"

namespace mosaic::extractor {
namespace {

constexpr uint32_t kTagOfC2pa = 0xCD41;
constexpr uint32_t kLongestThumbnailSide = 512;

uint64_t link_of(std::string_view tiff, uint64_t directory) {
  return directory + 2 + (kTiffEntryBytes * number_at(tiff, directory, 2));
}

}  // namespace

Trailer trailer_after(std::string_view tiff, uint64_t directory) {
  const uint64_t next = number_at(tiff, link_of(tiff, directory), 4);
  const uint64_t link = link_of(tiff, next);
  if (number_at(tiff, 2, 2) != TIFF_VERSION_CLASSIC || next == 0 || link + 4 > tiff.size() ||
      number_at(tiff, link, 4) != 0) {
    return Trailer::none;
  }
  std::map<uint32_t, uint32_t> values;
  for (uint64_t entry = next + 2; entry < link; entry += kTiffEntryBytes) {
    values[number_at(tiff, entry, 2)] = number_at(tiff, entry + 8, number_at(tiff, entry + 2, 2) == TIFF_SHORT ? 2 : 4);
  }
  if (values.contains(TIFFTAG_STRIPOFFSETS) || values.contains(TIFFTAG_TILEOFFSETS)) {
    return Trailer::none;
  }
  if (values.size() == 1 && values.contains(kTagOfC2pa)) {
    return Trailer::without_size;
  }
  const uint64_t jpeg = values[TIFFTAG_JPEGIFOFFSET];
  const uint32_t side = std::max(values[TIFFTAG_IMAGEWIDTH], values[TIFFTAG_IMAGELENGTH]);
  if (jpeg + values[TIFFTAG_JPEGIFBYTECOUNT] > tiff.size() || !tiff.substr(jpeg).starts_with("\xFF\xD8") ||
      side > kLongestThumbnailSide) {
    return Trailer::none;
  }
  return side == 0 ? Trailer::without_size : Trailer::small_jpeg;
}

}  // namespace mosaic::extractor
