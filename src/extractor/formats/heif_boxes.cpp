#include "extractor/formats/heif_boxes.h"

namespace mosaic::extractor {

Box next_box(ByteReader& boxes) {
  const uint64_t size = read_number(boxes, 4);
  const std::string_view type = boxes.take(4);
  return {type, ByteReader(
                    boxes.take(size == 0 ? boxes.rest().size() : (size == 1 ? read_number(boxes, 8) - 16 : size - 8)))};
}

ByteReader next_box(ByteReader& boxes, std::string_view wanted) {
  while (!boxes.done()) {
    if (const Box box = next_box(boxes); box.type == wanted) {
      return box.body;
    }
  }
  return ByteReader({});
}

uint64_t read_version(ByteReader& box) { return read_number(box, 4) >> 24; }

ByteReader meta_of(std::string_view file) {
  ByteReader boxes(file);
  ByteReader meta = next_box(boxes, "meta");
  read_version(meta);
  return meta;
}

std::vector<ItemEntry> entries_in(ByteReader meta) {
  ByteReader boxes = next_box(meta, "iinf");
  boxes.take(read_version(boxes) == 0 ? 2 : 4);
  std::vector<ItemEntry> entries;
  while (!boxes.done()) {
    ByteReader entry = next_box(boxes, "infe");
    const uint64_t version = read_number(entry, 3) >> 16;
    const std::string_view last_flags = entry.take(1);
    const uint64_t item = read_number(entry, version < 3 ? 2 : 4);
    entry.take(2);
    entries.push_back({.item = item,
                       .type = entry.take(4),
                       .is_hidden = !last_flags.empty() && (last_flags[0] & 1) != 0,
                       .last_flags = last_flags});
  }
  return entries;
}

std::vector<PropertyLink> links_in(ByteReader meta) {
  ByteReader boxes = next_box(meta, "iprp");
  std::vector<Box> properties;
  for (ByteReader all = next_box(boxes, "ipco"); !all.done();) {
    properties.push_back(next_box(all));
  }
  ByteReader table = next_box(boxes, "ipma");
  const uint64_t head = read_number(table, 4);
  const bool is_wide = (head & 1) != 0;
  std::vector<PropertyLink> links;
  for (uint64_t left = read_number(table, 4); left > 0 && table.ok(); --left) {
    const uint64_t item = read_number(table, (head >> 24) == 0 ? 2 : 4);
    for (uint64_t count = read_number(table, 1); count > 0; --count) {
      const std::string_view bytes = table.take(is_wide ? 2 : 1);
      ByteReader link(bytes);
      const size_t index = (read_number(link, bytes.size()) & (is_wide ? 0x7FFF : 0x7F)) - 1;
      if (index < properties.size()) {
        links.push_back({item, properties[index], bytes});
      }
    }
  }
  return links;
}

References references_in(ByteReader meta) {
  ByteReader boxes = next_box(meta, "iref");
  const size_t item_bytes = read_version(boxes) == 0 ? 2 : 4;
  References references{.item_bytes = item_bytes, .bytes = boxes.rest()};
  while (!boxes.done()) {
    auto [type, body] = next_box(boxes);
    references.all.push_back({.type = type, .from = read_number(body, item_bytes)});
    for (body.take(2); !body.done();) {
      references.all.back().to.push_back(read_number(body, item_bytes));
    }
  }
  return references;
}

}  // namespace mosaic::extractor
