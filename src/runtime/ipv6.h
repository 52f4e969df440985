#pragma once

#include <array>
#include <cstdint>

namespace mosaic {

// In network byte order.
using Ipv6Host = std::array<uint8_t, 16>;

}  // namespace mosaic
