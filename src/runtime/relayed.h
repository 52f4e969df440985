// What a network must know of the datagrams between a client and its relay. docs/formats/relays.md has the rest.
#pragma once

#include "runtime/network.h"

namespace mosaic {

// Their first byte. No wire version gets that high.
inline constexpr char kRelayedMark = 0x7d;
// They are that much longer than the datagram inside.
inline constexpr size_t kRelayedExtraBytes = 20;
inline constexpr size_t kMaxRelayedBytes = kMaxDatagramBytes + kRelayedExtraBytes;

// Where `Network::send` cuts these.
inline size_t piece_bytes_of(std::string_view datagrams) {
  return datagrams.starts_with(kRelayedMark) ? kMaxRelayedBytes : kMaxDatagramBytes;
}

inline void for_each_datagram(std::string_view datagrams, const auto& visit) {
  const size_t piece = piece_bytes_of(datagrams);
  for (size_t start = 0; start < datagrams.size(); start += piece) {
    visit(datagrams.substr(start, piece));
  }
}

}  // namespace mosaic
