#pragma once

#include <charconv>

#include "dht/peer_info.h"

namespace mosaic::app {

inline std::optional<dht::PeerId> parse_peer_id(std::string_view text) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id, 16);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(dht::PeerId{id}) : std::nullopt;
}

}  // namespace mosaic::app
