#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "extractor/picture.h"

namespace mosaic::extractor {

struct Colours {
  bool operator==(const Colours&) const = default;

  // As H.273 counts.
  int matrix = 0;
  bool has_full_range = false;
};

// A coded picture or tile of a HEIC or AVIF file.
struct CodedItem {
  enum class Codec : uint8_t { hevc, av1 };

  Codec codec = Codec::hevc;
  // The body of its box `hvcC`, for HEVC.
  std::string_view configuration;
  std::vector<std::string_view> pieces;
  // It is the page that was asked for, or one of its tiles, and not another page, a thumbnail or a depth map.
  bool is_shown = false;
  // As the file's boxes state them, in a HeicLayout.
  cv::Size size;
  std::optional<Colours> colours;
};

// A picture that is one HEVC item, or a grid of equal ones that all show.
struct HeicLayout {
  // Row by row.
  std::vector<CodedItem> tiles;
  int columns = 1;
  // Before it is turned.
  cv::Size size;
  Turn turn;
};

// That of the primary picture. Nothing if it is made in any other way, or is cropped.
std::optional<HeicLayout> plain_layout_of(std::string_view file);

// The outermost boxes all have names, and end with the file.
bool has_whole_boxes(std::string_view file);

// What cannot be parsed is left out, for the decoder to refuse. Page 0 is the primary picture.
std::vector<CodedItem> coded_items_of_heif(std::string_view file, uint32_t page);

// The units of an HEVC item, those of its configuration first.
std::vector<std::string> hevc_units_of(const CodedItem& item);
std::string data_of(const CodedItem& item);

}  // namespace mosaic::extractor
