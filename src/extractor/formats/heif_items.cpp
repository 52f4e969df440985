#include "extractor/formats/heif_items.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>
#include <set>

#include "extractor/formats/heif_boxes.h"

namespace mosaic::extractor {
namespace {

// All by the number of the item.
struct Items {
  std::map<uint64_t, CodedItem> coded;
  std::set<uint64_t> visible_pictures;
  // The data of each.
  std::map<uint64_t, std::string_view> grids;
  std::map<uint64_t, std::vector<Box>> properties;
  // Those that it is derived from.
  std::map<uint64_t, std::vector<uint64_t>> parts;
  // Those that have an alpha, a depth map or the like.
  std::set<uint64_t> with_companions;
  uint64_t primary = 0;
};

Items read_items(ByteReader meta) {
  Items items;
  for (const auto& [item, type, is_hidden, last_flags] : entries_in(meta)) {
    if (type == "hvc1" || type == "av01") {
      items.coded[item].codec = type == "hvc1" ? CodedItem::Codec::hevc : CodedItem::Codec::av1;
    }
    if (type == "grid") {
      items.grids[item];
    }
    if (!is_hidden && (items.coded.contains(item) || type == "grid" || type == "iden" || type == "iovl")) {
      items.visible_pictures.insert(item);
    }
  }
  return items;
}

void add_pieces(ByteReader meta, std::string_view file, Items& items) {
  ByteReader rest = meta;
  const std::string_view own_data = next_box(rest, "idat").rest();
  ByteReader places = next_box(meta, "iloc");
  const uint64_t version = read_version(places);
  const uint64_t widths = read_number(places, 2);
  const size_t offset_bytes = widths >> 12;
  const size_t length_bytes = (widths >> 8) & 15;
  const size_t base_bytes = (widths >> 4) & 15;
  const size_t index_bytes = version == 0 ? 0 : widths & 15;
  const size_t item_bytes = version < 2 ? 2 : 4;
  for (uint64_t left = read_number(places, item_bytes); left > 0 && places.ok() && length_bytes > 0; --left) {
    const uint64_t number = read_number(places, item_bytes);
    const auto item = items.coded.find(number);
    const bool counts_from_file_start = version == 0 || (read_number(places, 2) & 15) == 0;
    const std::string_view source = counts_from_file_start ? file : own_data;
    places.take(2);
    const uint64_t base = read_number(places, base_bytes);
    for (uint64_t extents = read_number(places, 2); extents > 0 && places.ok(); --extents) {
      places.take(index_bytes);
      const uint64_t offset = base + read_number(places, offset_bytes);
      const uint64_t length = read_number(places, length_bytes);
      const std::string_view piece = source.substr(std::min(offset, source.size()), length);
      if (item != items.coded.end() && counts_from_file_start) {
        item->second.pieces.push_back(piece);
      } else if (const auto grid = items.grids.find(number); grid != items.grids.end() && grid->second.empty()) {
        grid->second = piece;
      }
    }
  }
}

void add_properties(ByteReader meta, Items& items) {
  for (const PropertyLink& link : links_in(meta)) {
    items.properties[link.item].push_back(link.property);
    if (const auto item = items.coded.find(link.item); item != items.coded.end() && link.property.type == "hvcC") {
      item->second.configuration = link.property.body.rest();
    }
  }
}

void add_references(ByteReader meta, Items& items) {
  for (const auto& [type, from, to] : references_in(meta).all) {
    if (type == "thmb" || type == "auxl") {
      items.visible_pictures.erase(from);
    }
    if (type == "dimg") {
      items.parts[from].insert(items.parts[from].end(), to.begin(), to.end());
    } else if (type == "auxl") {
      items.with_companions.insert(to.begin(), to.end());
    }
  }
  ByteReader primary = next_box(meta, "pitm");
  items.primary = read_number(primary, read_version(primary) == 0 ? 2 : 4);
}

Items items_of(std::string_view file) {
  const ByteReader meta = meta_of(file);
  Items items = read_items(meta);
  add_pieces(meta, file, items);
  add_properties(meta, items);
  add_references(meta, items);
  return items;
}

void mark_shown(uint32_t page, Items& items) {
  std::vector<uint64_t> pages{items.primary};
  items.visible_pictures.erase(pages.front());
  pages.insert(pages.end(), items.visible_pictures.begin(), items.visible_pictures.end());

  std::vector<uint64_t> shown(page < pages.size() ? 1 : 0, pages[std::min<size_t>(page, pages.size() - 1)]);
  for (size_t next = 0; next < shown.size(); ++next) {
    if (const auto item = items.coded.find(shown[next]); item != items.coded.end()) {
      item->second.is_shown = true;
    } else if (const auto own = items.parts.extract(shown[next])) {
      shown.insert(shown.end(), own.mapped().begin(), own.mapped().end());
    }
  }
}

cv::Size read_size(ByteReader& reader, size_t bytes) {
  // Far past the limit on a side.
  constexpr uint64_t kLongest = 1 << 24;
  const auto length = [&] { return static_cast<int>(std::min(read_number(reader, bytes), kLongest)); };
  return {length(), length()};
}

struct Properties {
  explicit Properties(const std::vector<Box>& boxes) {
    for (auto [type, body] : boxes) {
      configurations += type == "hvcC" ? 1 : 0;
      is_cropped |= type == "clap";
      if (type == "ispe") {
        read_version(body);
        size = read_size(body, 4);
      } else if (type == "colr" && body.take(4) == "nclx") {
        body.take(4);
        colours = {static_cast<int>(read_number(body, 2)), read_number(body, 1) >= 0x80};
      } else if (type == "irot") {
        for (uint64_t quarters = read_number(body, 1) & 3; quarters > 0; --quarters) {
          turn = turn.then_anticlockwise();
        }
      } else if (type == "imir") {
        bool& flips = (read_number(body, 1) & 1) != 0 ? turn.flips_across : turn.flips_down;
        flips = !flips;
      }
    }
  }

  cv::Size size;
  std::optional<Colours> colours;
  Turn turn;
  int configurations = 0;
  bool is_cropped = false;
};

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

std::optional<HeicLayout> plain_layout_of(std::string_view file) {
  Items items = items_of(file);
  const Properties whole(items.properties[items.primary]);
  HeicLayout layout{.size = whole.size, .turn = whole.turn};
  const bool is_grid = items.grids.contains(items.primary);
  for (const uint64_t number : is_grid ? items.parts[items.primary] : std::vector{items.primary}) {
    const Properties own(items.properties[number]);
    CodedItem& tile = layout.tiles.emplace_back(items.coded[number]);
    tile.size = own.size;
    tile.colours = own.colours;
    if (tile.codec != CodedItem::Codec::hevc || tile.pieces.empty() || own.configurations != 1 || own.is_cropped ||
        tile.size.empty() || tile.size != layout.tiles.front().size ||
        (is_grid && (own.turn != Turn() || items.with_companions.contains(number)))) {
      return std::nullopt;
    }
  }
  if (layout.tiles.empty() || whole.is_cropped) {
    return std::nullopt;
  }
  const cv::Size tile = layout.tiles.front().size;
  const int rows = (whole.size.height + tile.height - 1) / tile.height;
  layout.columns = (whole.size.width + tile.width - 1) / tile.width;
  if (is_grid) {
    ByteReader grid(items.grids[items.primary]);
    const uint64_t version_and_flags = read_number(grid, 2);
    if (version_and_flags > 1 || read_size(grid, 1) != cv::Size(rows - 1, layout.columns - 1) ||
        read_size(grid, 2 << version_and_flags) != whole.size ||
        std::ssize(layout.tiles) != int64_t{rows} * layout.columns) {
      return std::nullopt;
    }
  }
  return layout;
}

std::vector<CodedItem> coded_items_of_heif(std::string_view file, uint32_t page) {
  Items items = items_of(file);
  mark_shown(page, items);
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
