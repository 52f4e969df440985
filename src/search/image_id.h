#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "dht/key.h"
#include "vision/features.h"

namespace mosaic::search {

// BLAKE2b-128 of an image's sorted descriptors.
struct ImageId {
  // The first 8 bytes: where the record lives, and all that a posting keeps of the id.
  dht::Key key{};
  uint64_t tail = 0;

  // The descriptors may come in any order.
  static ImageId of(std::span<const vision::Descriptor> descriptors);
  // Reads the 32 hexadecimal digits that `text` writes.
  static std::optional<ImageId> parse(std::string_view text);
  std::string text() const;
  auto operator<=>(const ImageId&) const = default;
};

}  // namespace mosaic::search
