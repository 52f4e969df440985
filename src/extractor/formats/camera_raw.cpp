#include "extractor/formats/camera_raw.h"

#include <tiff.h>

#include <algorithm>
#include <vector>

#include "extractor/formats/big_endian.h"
#include "extractor/formats/tiff_numbers.h"

namespace mosaic::extractor {
namespace {

constexpr uint32_t kPhotometricLinearRaw = 34892;
// A camera writes a handful, and damage may link them in a ring.
constexpr size_t kMostDirectories = 64;
constexpr uint32_t kMostValues = 4096;
constexpr int kMostSegments = 256;
// A further rendering of a DNG's photograph.
constexpr uint32_t kOtherPreview = 0x10001;

class RawDirectory {
 public:
  RawDirectory(std::string_view tiff, uint64_t offset)
      : tiff_(tiff), first_(offset + 2), end_(first_ + (kTiffEntryBytes * number_at(tiff, offset, 2))) {}

  std::vector<uint32_t> values(uint32_t tag) const {
    std::vector<uint32_t> found;
    for (uint64_t entry = first_; entry < end_ && found.empty(); entry += kTiffEntryBytes) {
      const uint32_t count = number_at(tiff_, entry, 2) == tag ? number_at(tiff_, entry + 4, 4) : 0;
      const uint64_t bytes = number_at(tiff_, entry + 2, 2) == TIFF_SHORT ? 2 : 4;
      const uint64_t start = count * bytes <= 4 ? entry + 8 : number_at(tiff_, entry + 8, 4);
      for (uint32_t i = 0; i < std::min(count, kMostValues); ++i) {
        found.push_back(number_at(tiff_, start + (i * bytes), bytes));
      }
    }
    return found;
  }

  // Zero unless it has just one.
  uint32_t value(uint32_t tag) const {
    const std::vector<uint32_t> all = values(tag);
    return all.size() == 1 ? all.front() : 0;
  }

  std::vector<uint32_t> starts_of_pieces() const {
    const std::vector<uint32_t> tiles = values(TIFFTAG_TILEOFFSETS);
    return tiles.empty() ? values(TIFFTAG_STRIPOFFSETS) : tiles;
  }

  uint32_t next() const { return number_at(tiff_, end_, 4); }

 private:
  std::string_view tiff_;
  uint64_t first_;
  uint64_t end_;
};

std::vector<RawDirectory> directories_of(std::string_view tiff) {
  std::vector<RawDirectory> directories;
  const auto add = [&](uint32_t offset) {
    if (offset != 0 && directories.size() < kMostDirectories) {
      directories.emplace_back(tiff, offset);
    }
  };
  add(number_at(tiff, 2, 2) == TIFF_VERSION_CLASSIC ? number_at(tiff, 4, 4) : 0);
  for (size_t next = 0; next < directories.size();) {
    const RawDirectory directory = directories[next++];
    std::ranges::for_each(directory.values(TIFFTAG_SUBIFD), add);
    add(directory.next());
  }
  return directories;
}

JpegFrame frame_at(std::string_view tiff, uint64_t start) {
  return JpegFrame::at_start_of(tiff.substr(std::min(start, tiff.size())));
}

}  // namespace

bool is_sensor_data(uint32_t photometric) {
  return photometric == PHOTOMETRIC_CFA || photometric == kPhotometricLinearRaw;
}

bool is_phase_one_raw(std::string_view tiff) {
  const std::string_view header = tiff.substr(std::min<size_t>(8, tiff.size()), 8);
  return (header.starts_with("IIII") && header.ends_with("waR")) || header.starts_with("MMMMRaw");
}

bool has_sensor_data(std::string_view tiff) {
  return std::ranges::any_of(directories_of(tiff), [&](const RawDirectory& directory) {
    const std::vector<uint32_t> starts = directory.starts_of_pieces();
    return is_sensor_data(directory.value(TIFFTAG_PHOTOMETRIC)) ||
           (!starts.empty() && frame_at(tiff, starts.front()).is_lossless);
  });
}

std::set<uint64_t> starts_of_other_than_previews(std::string_view tiff) {
  std::set<uint64_t> all;
  for (const RawDirectory& directory : directories_of(tiff)) {
    const std::vector<uint32_t> starts = directory.starts_of_pieces();
    const uint32_t kind = directory.value(TIFFTAG_SUBFILETYPE);
    const uint32_t photometric = directory.value(TIFFTAG_PHOTOMETRIC);
    const bool is_for_viewing = (kind < FILETYPE_MASK || kind == kOtherPreview) &&
                                (photometric <= PHOTOMETRIC_RGB || photometric == PHOTOMETRIC_YCBCR);
    // One JPEG may also run on through all the strips.
    if (!is_for_viewing || (starts.size() > 1 && frame_at(tiff, starts[1]).pixels > 0)) {
      all.insert(starts.begin(), starts.end());
    }
  }
  return all;
}

JpegFrame JpegFrame::at_start_of(std::string_view bytes) {
  ByteReader segments(bytes);
  const bool is_jpeg = read_number(segments, 2) == 0xFFD8;
  for (int count = 0; is_jpeg && count < kMostSegments; ++count) {
    const uint64_t marker = read_number(segments, 2);
    ByteReader body(segments.take(read_number(segments, 2) - 2));
    const bool starts_lossy_frame = marker >= 0xFFC0 && marker <= 0xFFC2;
    const bool is_table = marker == 0xFFC4 || marker == 0xFFDB || marker == 0xFFDD;
    if (starts_lossy_frame) {
      const uint64_t height = read_number(body, 1) == 8 ? read_number(body, 2) : 0;
      return {.pixels = height * read_number(body, 2)};
    }
    if (!is_table && marker < 0xFFE0) {
      return {.is_lossless = marker == 0xFFC3};
    }
  }
  return {};
}

}  // namespace mosaic::extractor
