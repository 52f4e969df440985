// The datagrams between a client and its relay. docs/formats/relays.md has the bytes.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "runtime/relayed.h"
#include "transport/messages.h"

namespace mosaic::relay {

inline constexpr transport::Method kAskForSeat{75, transport::Priority::control};
// From the latest request for it.
inline constexpr Duration kSeatLife = 30s;
// What a relay passes, both ways together. One client gets half of it at most.
inline constexpr uint64_t kQuotaBytesPerSecond = uint64_t{2} << 20;

// Known to one client and one relay. It only authenticates, since the datagram inside is sealed already.
using HopKey = std::array<uint8_t, 16>;

struct Hop {
  uint8_t seat = 0;
  // The peer that the datagram is for, or from.
  Address far_end;
  // A client counts from 1. Its relay gives 0, since the client's transport takes nothing twice.
  uint32_t number = 0;
  std::string_view datagram;

  // For choosing a key. Only `open` shows that it is true.
  static uint8_t claimed_seat(std::string_view bytes);
  // Nothing unless a holder of the key made exactly these bytes, which the result points into.
  static std::optional<Hop> open(std::string_view bytes, const HopKey& key);
  void append_to(std::string& out, const HopKey& key) const;
};

}  // namespace mosaic::relay
