#pragma once

#include <cstdint>

namespace mosaic::relay {

// How a client's datagrams travel, from the best to the worst. Only relays take the last two.
enum class Way : uint8_t { udp, ipv6, tcp };

}  // namespace mosaic::relay
