// The boxes of a HEIC or AVIF file. These take any bytes.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "extractor/formats/big_endian.h"

namespace mosaic::extractor {

struct Box {
  std::string_view type;
  ByteReader body;
};

Box next_box(ByteReader& boxes);
// The body of the next box of that type. If there is none, it is empty and `boxes` is done.
ByteReader next_box(ByteReader& boxes, std::string_view wanted);
// Passes over the flags too.
uint64_t read_version(ByteReader& box);

// The boxes that describe the items, which the functions below take.
ByteReader meta_of(std::string_view file);

struct ItemEntry {
  uint64_t item = 0;
  std::string_view type;
  bool is_hidden = false;
  // The byte whose lowest bit says so.
  std::string_view last_flags;
};
std::vector<ItemEntry> entries_in(ByteReader meta);

struct PropertyLink {
  uint64_t item = 0;
  Box property;
  // Where the file has this link. Those of one item follow each other.
  std::string_view bytes;
};
std::vector<PropertyLink> links_in(ByteReader meta);

struct References {
  struct Reference {
    std::string_view type;
    uint64_t from = 0;
    std::vector<uint64_t> to;
  };

  std::vector<Reference> all;
  // Of an item's number.
  size_t item_bytes = 0;
  // Where the file has them.
  std::string_view bytes;
};
References references_in(ByteReader meta);

}  // namespace mosaic::extractor
