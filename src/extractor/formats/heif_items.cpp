#include "extractor/formats/heif_items.h"

#include <algorithm>
#include <cstdint>
#include <set>

#include "runtime/bytes.h"

namespace mosaic::extractor {
namespace {

uint64_t read_number(ByteReader& reader, size_t bytes) {
  uint64_t number = 0;
  for (const char byte : reader.take(bytes)) {
    number = (number << 8) | static_cast<uint8_t>(byte);
  }
  return number;
}

// Passes over the flags too.
uint64_t read_version(ByteReader& box) { return read_number(box, 4) >> 24; }

// The body of the next box of that type. If there is none, it is empty and `boxes` is done.
ByteReader next_box(ByteReader& boxes, std::string_view wanted) {
  while (!boxes.done()) {
    const uint64_t size = read_number(boxes, 4);
    const std::string_view type = boxes.take(4);
    const std::string_view body =
        boxes.take(size == 0 ? boxes.rest().size() : (size == 1 ? read_number(boxes, 8) - 16 : size - 8));
    if (type == wanted) {
      return ByteReader(body);
    }
  }
  return ByteReader({});
}

std::set<uint64_t> coded_items(ByteReader meta) {
  ByteReader entries = next_box(meta, "iinf");
  entries.take(read_version(entries) == 0 ? 2 : 4);
  std::set<uint64_t> items;
  while (!entries.done()) {
    ByteReader entry = next_box(entries, "infe");
    const uint64_t item = read_number(entry, read_version(entry) < 3 ? 2 : 4);
    entry.take(2);
    if (const std::string_view type = entry.take(4); type == "hvc1" || type == "av01") {
      items.insert(item);
    }
  }
  return items;
}

}  // namespace

std::vector<std::string_view> coded_pieces_of_heif(std::string_view file) {
  ByteReader boxes(file);
  ByteReader meta = next_box(boxes, "meta");
  read_version(meta);
  const std::set<uint64_t> coded = coded_items(meta);

  ByteReader places = next_box(meta, "iloc");
  const uint64_t version = read_version(places);
  const uint64_t widths = read_number(places, 2);
  const size_t offset_bytes = widths >> 12;
  const size_t length_bytes = (widths >> 8) & 15;
  const size_t base_bytes = (widths >> 4) & 15;
  const size_t index_bytes = version == 0 ? 0 : widths & 15;
  const size_t item_bytes = version < 2 ? 2 : 4;
  std::vector<std::string_view> pieces;
  for (uint64_t items = read_number(places, item_bytes); items > 0 && places.ok() && length_bytes > 0; --items) {
    const bool is_coded = coded.contains(read_number(places, item_bytes));
    const bool counts_from_file_start = version == 0 || (read_number(places, 2) & 15) == 0;
    places.take(2);
    const uint64_t base = read_number(places, base_bytes);
    for (uint64_t extents = read_number(places, 2); extents > 0 && places.ok(); --extents) {
      places.take(index_bytes);
      const uint64_t offset = base + read_number(places, offset_bytes);
      const uint64_t length = read_number(places, length_bytes);
      if (is_coded && counts_from_file_start) {
        pieces.push_back(file.substr(std::min(offset, file.size()), length));
      }
    }
  }
  return pieces;
}

}  // namespace mosaic::extractor
