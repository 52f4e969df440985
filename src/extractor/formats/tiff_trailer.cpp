#include "extractor/formats/tiff_trailer.h"

#include <tiff.h>

#include <algorithm>
#include <map>
#include <optional>

#include "extractor/formats/tiff_numbers.h"

namespace mosaic::extractor {
namespace {

constexpr uint32_t kTagOfC2pa = 0xCD41;
constexpr uint32_t kLongestThumbnailSide = 512;
// Damage may link them in a ring.
constexpr size_t kMostTrailers = 8;

uint64_t link_of(std::string_view tiff, uint64_t directory) {
  return directory + 2 + (kTiffEntryBytes * number_at(tiff, directory, 2));
}

std::optional<Trailer> trailer_at(std::string_view tiff, uint64_t directory) {
  const uint64_t link = link_of(tiff, directory);
  if (link + 4 > tiff.size()) {
    return std::nullopt;
  }
  std::map<uint32_t, uint32_t> values;
  for (uint64_t entry = directory + 2; entry < link; entry += kTiffEntryBytes) {
    values[number_at(tiff, entry, 2)] = number_at(tiff, entry + 8, number_at(tiff, entry + 2, 2) == TIFF_SHORT ? 2 : 4);
  }
  if (values.contains(TIFFTAG_STRIPOFFSETS) || values.contains(TIFFTAG_TILEOFFSETS)) {
    return std::nullopt;
  }
  if (values.size() == 1 && values.contains(kTagOfC2pa)) {
    return Trailer::without_size;
  }
  const uint64_t jpeg = values[TIFFTAG_JPEGIFOFFSET];
  const uint32_t side = std::max(values[TIFFTAG_IMAGEWIDTH], values[TIFFTAG_IMAGELENGTH]);
  if (jpeg + values[TIFFTAG_JPEGIFBYTECOUNT] > tiff.size() || !tiff.substr(jpeg).starts_with("\xFF\xD8") ||
      side > kLongestThumbnailSide) {
    return std::nullopt;
  }
  return side == 0 ? Trailer::without_size : Trailer::small_jpeg;
}

}  // namespace

std::vector<Trailer> trailers_after(std::string_view tiff, uint64_t directory) {
  std::vector<Trailer> trailers;
  if (number_at(tiff, 2, 2) != TIFF_VERSION_CLASSIC) {
    return {};
  }
  while ((directory = number_at(tiff, link_of(tiff, directory), 4)) != 0) {
    const std::optional<Trailer> trailer = trailer_at(tiff, directory);
    if (!trailer || trailers.size() == kMostTrailers) {
      return {};
    }
    trailers.push_back(*trailer);
  }
  return trailers;
}

}  // namespace mosaic::extractor
