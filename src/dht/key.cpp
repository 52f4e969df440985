#include "dht/key.h"

#include <fmt/core.h>

namespace mosaic::dht {

std::string Range::text() const { return fmt::format("{:016x}/{}", static_cast<uint64_t>(first), depth); }

}  // namespace mosaic::dht
