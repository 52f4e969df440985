#include "extractor/formats/jpeg_metadata.h"

#include <libexif/exif-data.h>

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

constexpr int kExifMarker = JPEG_APP0 + 1;
constexpr int kProfileMarker = JPEG_APP0 + 2;

// Those that begin with the label, and have more than a head.
std::vector<std::string_view> segments_of(const jpeg_decompress_struct& jpeg, int marker, std::string_view label,
                                          size_t head_bytes) {
  std::vector<std::string_view> segments;
  for (const jpeg_marker_struct* saved = jpeg.marker_list; saved != nullptr; saved = saved->next) {
    const std::string_view segment(reinterpret_cast<const char*>(saved->data), saved->data_length);
    if (saved->marker == marker && segment.starts_with(label) && segment.size() > head_bytes) {
      segments.push_back(segment);
    }
  }
  return segments;
}

// Some programs write an orientation in another format than the standard's.
int64_t first_number_of(const ExifEntry& entry, ExifByteOrder order) {
  constexpr size_t kMostNumbers = 9;
  if (entry.format == EXIF_FORMAT_ASCII) {
    return std::strtol(std::string(reinterpret_cast<const char*>(entry.data), entry.size).c_str(), nullptr, 10);
  }
  switch (entry.components > kMostNumbers ? EXIF_FORMAT_UNDEFINED : entry.format) {
    case EXIF_FORMAT_SHORT:
    case EXIF_FORMAT_SSHORT:
      return exif_get_short(entry.data, order);
    case EXIF_FORMAT_LONG:
    case EXIF_FORMAT_SLONG:
    case EXIF_FORMAT_RATIONAL:
    case EXIF_FORMAT_SRATIONAL:
      return exif_get_long(entry.data, order);
    default:
      return 0;
  }
}

}  // namespace

void keep_metadata(jpeg_decompress_struct& jpeg) {
  jpeg_save_markers(&jpeg, kExifMarker, UINT16_MAX);
  jpeg_save_markers(&jpeg, kProfileMarker, UINT16_MAX);
}

int orientation_of(const jpeg_decompress_struct& jpeg) {
  const std::vector<std::string_view> segments = segments_of(jpeg, kExifMarker, "Exif", 4);
  if (segments.empty()) {
    return 1;
  }
  const std::unique_ptr<ExifData, decltype(&exif_data_unref)> exif(exif_data_new(), exif_data_unref);
  if (!exif) {
    throw Refused::out_of_memory();
  }
  exif_data_unset_option(exif.get(), EXIF_DATA_OPTION_FOLLOW_SPECIFICATION);
  exif_data_load_data(exif.get(), reinterpret_cast<const unsigned char*>(segments[0].data()), segments[0].size());
  exif_data_fix(exif.get());
  const ExifEntry* entry = exif_content_get_entry(exif->ifd[EXIF_IFD_0], EXIF_TAG_ORIENTATION);
  const int64_t orientation =
      entry == nullptr || entry->size == 0 ? 1 : first_number_of(*entry, exif_data_get_byte_order(exif.get()));
  return orientation >= 1 && orientation <= 8 ? static_cast<int>(orientation) : 1;
}

// libjpeg's own function drops a profile whose pieces are miscounted, and ids were made with such profiles.
std::string profile_of(const jpeg_decompress_struct& jpeg) {
  constexpr size_t kNumberAt = 12;
  constexpr size_t kHeadBytes = 14;
  std::array<std::string_view, 100> pieces;
  for (const std::string_view segment : segments_of(jpeg, kProfileMarker, "ICC_PROFILE", kHeadBytes)) {
    if (const size_t place = static_cast<uint8_t>(segment[kNumberAt] - 1); place < pieces.size()) {
      pieces[place] = segment.substr(kHeadBytes);
    }
  }
  std::string profile;
  for (size_t place = 0; place < pieces.size() && !pieces[place].empty(); ++place) {
    profile += pieces[place];
  }
  return profile;
}

}  // namespace mosaic::extractor
