#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace mosaic::extractor {

// A coded picture or tile of a HEIC or AVIF file.
struct CodedItem {
  enum class Codec : uint8_t { hevc, av1 };

  Codec codec = Codec::hevc;
  // The body of its box `hvcC`, for HEVC.
  std::string_view configuration;
  std::vector<std::string_view> pieces;
  // It is the page that was asked for, or one of its tiles, and not another page, a thumbnail or a depth map.
  bool is_shown = false;
};

// The outermost boxes all have names, and end with the file.
bool has_whole_boxes(std::string_view file);

// What cannot be parsed is left out, for the decoder to refuse. Page 0 is the primary picture.
std::vector<CodedItem> coded_items_of_heif(std::string_view file, uint32_t page);

// The units of an HEVC item, those of its configuration first.
std::vector<std::string> hevc_units_of(const CodedItem& item);
std::string data_of(const CodedItem& item);

}  // namespace mosaic::extractor
