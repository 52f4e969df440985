#include "extractor/formats/heif_mending.h"

#include <algorithm>
#include <map>
#include <set>

#include "extractor/formats/heif_boxes.h"

namespace mosaic::extractor {
namespace {

// Of one length, since items are found by their offsets.
struct Change {
  std::string_view before;
  std::string after;
};

// Sony's cameras list a picture's turn before its size, and libheif then reports the size unturned.
void put_sizes_before_turns(ByteReader meta, std::vector<Change>& changes) {
  std::map<uint64_t, const char*> turns;
  for (const auto& [item, property, bytes] : links_in(meta)) {
    if (ByteReader body = property.body; property.type == "irot" && read_number(body, 1) % 2 == 1) {
      turns.emplace(item, bytes.data());
    } else if (const auto turn = turns.find(item); property.type == "ispe" && turn != turns.end()) {
      changes.push_back({{turn->second, bytes.end()}, std::string(bytes).append(turn->second, bytes.begin())});
      turns.clear();
    }
  }
}

std::string box_of(const References::Reference& reference, size_t item_bytes) {
  std::string body = big_endian(reference.from, item_bytes) + big_endian(reference.to.size(), 2);
  for (const uint64_t item : reference.to) {
    body += big_endian(item, item_bytes);
  }
  return big_endian(body.size() + 8, 4).append(reference.type) + body;
}

// An HDR photograph has a second item, which is the picture brightened by its gain map. libheif knows no such item, and
// refuses a gain map, a depth map or EXIF that belongs to it. So these are given to the picture alone.
void leave_out_tone_maps(ByteReader meta, std::vector<Change>& changes) {
  std::set<uint64_t> tone_maps;
  for (const ItemEntry& entry : entries_in(meta)) {
    if (entry.type == "tmap") {
      tone_maps.insert(entry.item);
    }
  }
  const References references = references_in(meta);
  std::map<uint64_t, uint64_t> plain_pictures;
  for (const auto& [type, from, to] : references.all) {
    if (type == "dimg" && tone_maps.contains(from) && !to.empty()) {
      plain_pictures[from] = to.front();
    }
  }
  std::string kept;
  bool is_needed = false;
  for (References::Reference reference : references.all) {
    const auto tone_map = std::ranges::find_if(reference.to, [&](uint64_t to) { return plain_pictures.contains(to); });
    if (tone_map != reference.to.end()) {
      reference.to = {plain_pictures[*tone_map]};
      is_needed = true;
    }
    kept += plain_pictures.contains(reference.from) ? "" : box_of(reference, references.item_bytes);
  }
  // A reference of no known kind takes up the room that is left.
  References::Reference filler{.type = "free"};
  const size_t least = kept.size() + box_of(filler, references.item_bytes).size();
  if (is_needed && least <= references.bytes.size()) {
    filler.to.resize((references.bytes.size() - least) / references.item_bytes, UINT16_MAX);
    kept += box_of(filler, references.item_bytes);
    changes.push_back({references.bytes.substr(0, kept.size()), kept});
  }
}

// A grid's tiles need not be marked as hidden, and libheif then takes each for a picture.
void hide_tiles(ByteReader meta, std::vector<Change>& changes) {
  const std::vector<ItemEntry> entries = entries_in(meta);
  std::set<uint64_t> grids;
  for (const ItemEntry& entry : entries) {
    if (entry.type == "grid") {
      grids.insert(entry.item);
    }
  }
  std::set<uint64_t> tiles;
  for (const References references = references_in(meta); const auto& [type, from, to] : references.all) {
    if (type == "dimg" && grids.contains(from)) {
      tiles.insert(to.begin(), to.end());
    }
  }
  ByteReader primary = next_box(meta, "pitm");
  // Then the grid is only an overview of the file's pictures.
  if (tiles.contains(read_number(primary, read_version(primary) == 0 ? 2 : 4))) {
    return;
  }
  for (const ItemEntry& entry : entries) {
    if (!entry.is_hidden && !entry.last_flags.empty() && tiles.contains(entry.item)) {
      changes.push_back({entry.last_flags, "\1"});
    }
  }
}

}  // namespace

std::optional<std::string> mended_heif(std::string_view file, uint32_t version) {
  std::vector<Change> changes;
  put_sizes_before_turns(meta_of(file), changes);
  leave_out_tone_maps(meta_of(file), changes);
  if (version > 4) {
    hide_tiles(meta_of(file), changes);
  }
  if (changes.empty()) {
    return std::nullopt;
  }
  std::string mended(file);
  for (const auto& [before, after] : changes) {
    mended.replace(before.data() - file.data(), before.size(), after);
  }
  return mended;
}

}  // namespace mosaic::extractor
