// A camera's raw file, by the largest JPEG in it. Makers point to that in a dozen ways, which change with their models,
// so it is found by its own signature. See journal/ordinary-files.md.
#include <tiff.h>

#include <map>
#include <optional>
#include <ranges>

#include "extractor/formats/camera_raw.h"
#include "extractor/formats/formats.h"
#include "extractor/formats/jpeg.h"
#include "extractor/formats/tiff_numbers.h"

namespace mosaic::extractor {
namespace {

constexpr std::string_view kJpegStart = "\xFF\xD8\xFF";
// So many JPEGs of one size are the tiles of a picture.
constexpr size_t kLeastTiles = 4;

[[noreturn]] void refuse() { throw Refused::rare("a camera's raw file without a large JPEG preview"); }

// From its start to the end of the file. Empty if there is none.
std::string_view preview_in(std::string_view file, const std::set<uint64_t>& passed_over) {
  std::map<uint64_t, std::vector<size_t>, std::greater<>> starts_by_pixels;
  for (size_t at = 0; (at = file.find(kJpegStart, at)) != std::string_view::npos; ++at) {
    if (const uint64_t pixels = JpegFrame::at_start_of(file.substr(at)).pixels;
        pixels >= kWorkingPixels && !passed_over.contains(at)) {
      starts_by_pixels[pixels].push_back(at);
    }
  }
  for (const std::vector<size_t>& starts : std::views::values(starts_by_pixels)) {
    if (starts.size() < kLeastTiles) {
      return file.substr(starts.front());
    }
  }
  return {};
}

// Most raw files begin as a TIFF does, and Canon's CR3 has one in a box. The others leave it to the preview.
std::optional<int> orientation_of(std::string_view file) {
  const size_t box = file.substr(0, 8).ends_with("ftyp") ? file.find("CMT1") : std::string_view::npos;
  const std::string_view tiff = box == std::string_view::npos ? file : file.substr(box + 4);
  if (!tiff.starts_with("II") && !tiff.starts_with("MM")) {
    return std::nullopt;
  }
  const uint64_t directory = number_at(tiff, 4, 4);
  for (uint64_t i = 0; i < number_at(tiff, directory, 2); ++i) {
    const uint64_t entry = directory + 2 + (i * kTiffEntryBytes);
    const uint32_t value = number_at(tiff, entry + 8, number_at(tiff, entry + 2, 2) == TIFF_LONG ? 4 : 2);
    if (number_at(tiff, entry, 2) == TIFFTAG_ORIENTATION && value >= 1 && value <= 8) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace

Picture read_camera_raw(std::string_view file, Wish wish) {
  const std::string_view largest = preview_in(file, {});
  const std::set<uint64_t> others = wish.version > 4 ? starts_of_other_than_previews(file) : std::set<uint64_t>();
  const std::string_view preview = others.empty() ? largest : preview_in(file, others);
  if (preview.empty()) {
    refuse();
  }
  Picture picture = read_jpeg_with([](const cv::Mat&, const JpegHeader&, Wish) -> Picture { refuse(); }, preview, wish,
                                   orientation_of(file));
  picture.is_revised = preview.size() != largest.size();
  return picture;
}

}  // namespace mosaic::extractor
