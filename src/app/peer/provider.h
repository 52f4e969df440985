#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace mosaic::app {

// The number of the autonomous system that has the address, by Debian's database. Zero if that does not know it, or is
// not installed, which is logged.
uint32_t provider_of(Address address, Log& log);

}  // namespace mosaic::app
