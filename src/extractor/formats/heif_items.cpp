#include "extractor/formats/heif_items.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>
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

struct Box {
  std::string_view type;
  ByteReader body;
};

Box next_box(ByteReader& boxes) {
  const uint64_t size = read_number(boxes, 4);
  const std::string_view type = boxes.take(4);
  return {type, ByteReader(
                    boxes.take(size == 0 ? boxes.rest().size() : (size == 1 ? read_number(boxes, 8) - 16 : size - 8)))};
}

// The body of the next box of that type. If there is none, it is empty and `boxes` is done.
ByteReader next_box(ByteReader& boxes, std::string_view wanted) {
  while (!boxes.done()) {
    if (const Box box = next_box(boxes); box.type == wanted) {
      return box.body;
    }
  }
  return ByteReader({});
}

// Both by the number of the item.
struct Items {
  std::map<uint64_t, CodedItem> coded;
  std::set<uint64_t> visible_pictures;
};

Items read_items(ByteReader meta) {
  ByteReader entries = next_box(meta, "iinf");
  entries.take(read_version(entries) == 0 ? 2 : 4);
  Items items;
  while (!entries.done()) {
    ByteReader entry = next_box(entries, "infe");
    const uint64_t head = read_number(entry, 4);
    const uint64_t item = read_number(entry, (head >> 24) < 3 ? 2 : 4);
    entry.take(2);
    const std::string_view type = entry.take(4);
    if (type == "hvc1" || type == "av01") {
      items.coded[item].codec = type == "hvc1" ? CodedItem::Codec::hevc : CodedItem::Codec::av1;
    }
    const bool is_hidden = (head & 1) != 0;
    if (!is_hidden && (items.coded.contains(item) || type == "grid" || type == "iden" || type == "iovl")) {
      items.visible_pictures.insert(item);
    }
  }
  return items;
}

void add_pieces(ByteReader meta, std::string_view file, Items& items) {
  ByteReader places = next_box(meta, "iloc");
  const uint64_t version = read_version(places);
  const uint64_t widths = read_number(places, 2);
  const size_t offset_bytes = widths >> 12;
  const size_t length_bytes = (widths >> 8) & 15;
  const size_t base_bytes = (widths >> 4) & 15;
  const size_t index_bytes = version == 0 ? 0 : widths & 15;
  const size_t item_bytes = version < 2 ? 2 : 4;
  for (uint64_t left = read_number(places, item_bytes); left > 0 && places.ok() && length_bytes > 0; --left) {
    const auto item = items.coded.find(read_number(places, item_bytes));
    const bool counts_from_file_start = version == 0 || (read_number(places, 2) & 15) == 0;
    places.take(2);
    const uint64_t base = read_number(places, base_bytes);
    for (uint64_t extents = read_number(places, 2); extents > 0 && places.ok(); --extents) {
      places.take(index_bytes);
      const uint64_t offset = base + read_number(places, offset_bytes);
      const uint64_t length = read_number(places, length_bytes);
      if (item != items.coded.end() && counts_from_file_start) {
        item->second.pieces.push_back(file.substr(std::min(offset, file.size()), length));
      }
    }
  }
}

void add_configurations(ByteReader meta, Items& items) {
  ByteReader boxes = next_box(meta, "iprp");
  std::vector<Box> properties;
  for (ByteReader all = next_box(boxes, "ipco"); !all.done();) {
    properties.push_back(next_box(all));
  }
  ByteReader links = next_box(boxes, "ipma");
  const uint64_t head = read_number(links, 4);
  const bool is_wide = (head & 1) != 0;
  for (uint64_t left = read_number(links, 4); left > 0 && links.ok(); --left) {
    const auto item = items.coded.find(read_number(links, (head >> 24) == 0 ? 2 : 4));
    for (uint64_t count = read_number(links, 1); count > 0; --count) {
      const size_t index = (is_wide ? read_number(links, 2) & 0x7FFF : read_number(links, 1) & 0x7F) - 1;
      if (item != items.coded.end() && index < properties.size() && properties[index].type == "hvcC") {
        item->second.configuration = properties[index].body.rest();
      }
    }
  }
}

void mark_shown(ByteReader meta, uint32_t page, Items& items) {
  ByteReader rest = meta;
  ByteReader references = next_box(rest, "iref");
  const size_t item_bytes = read_version(references) == 0 ? 2 : 4;
  std::map<uint64_t, std::vector<uint64_t>> parts;
  while (!references.done()) {
    auto [type, reference] = next_box(references);
    const uint64_t from = read_number(reference, item_bytes);
    if (type == "thmb" || type == "auxl") {
      items.visible_pictures.erase(from);
    }
    for (reference.take(2); type == "dimg" && !reference.done();) {
      parts[from].push_back(read_number(reference, item_bytes));
    }
  }
  ByteReader primary = next_box(meta, "pitm");
  std::vector<uint64_t> pages{read_number(primary, read_version(primary) == 0 ? 2 : 4)};
  items.visible_pictures.erase(pages.front());
  pages.insert(pages.end(), items.visible_pictures.begin(), items.visible_pictures.end());

  std::vector<uint64_t> shown(page < pages.size() ? 1 : 0, pages[std::min<size_t>(page, pages.size() - 1)]);
  for (size_t next = 0; next < shown.size(); ++next) {
    if (const auto item = items.coded.find(shown[next]); item != items.coded.end()) {
      item->second.is_shown = true;
    } else if (const auto own = parts.extract(shown[next])) {
      shown.insert(shown.end(), own.mapped().begin(), own.mapped().end());
    }
  }
}

}  // namespace

bool has_whole_boxes(std::string_view file) {
  ByteReader boxes(file);
  while (!boxes.done()) {
    if (next_box(boxes).type.find('\0') != std::string_view::npos) {
      return false;
    }
  }
  return boxes.ok();
}

std::vector<CodedItem> coded_items_of_heif(std::string_view file, uint32_t page) {
  ByteReader boxes(file);
  ByteReader meta = next_box(boxes, "meta");
  read_version(meta);
  Items items = read_items(meta);
  add_pieces(meta, file, items);
  add_configurations(meta, items);
  mark_shown(meta, page, items);
  const auto coded = std::views::values(items.coded);
  return {coded.begin(), coded.end()};
}

std::vector<std::string> hevc_units_of(const CodedItem& item) {
  constexpr size_t kBytesBeforeLengthSize = 21;
  ByteReader configuration(item.configuration);
  configuration.take(kBytesBeforeLengthSize);
  const size_t length_bytes = (read_number(configuration, 1) & 3) + 1;
  std::vector<std::string> units;
  for (uint64_t kinds = read_number(configuration, 1); kinds > 0; --kinds) {
    configuration.take(1);
    for (uint64_t left = read_number(configuration, 2); left > 0 && configuration.ok(); --left) {
      units.emplace_back(configuration.take(read_number(configuration, 2)));
    }
  }
  const std::string data = data_of(item);
  for (ByteReader reader(data); !reader.done();) {
    units.emplace_back(reader.take(read_number(reader, length_bytes)));
  }
  std::erase(units, "");
  return units;
}

std::string data_of(const CodedItem& item) {
  std::string data;
  for (const std::string_view piece : item.pieces) {
    data += piece;
  }
  return data;
}

}  // namespace mosaic::extractor
