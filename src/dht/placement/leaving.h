#pragma once

#include <optional>
#include <string>

#include "dht/placement/steward.h"

namespace mosaic::dht {

// See Dht::leave. The steward hands over the ranges; this waits until nothing depends on the peer any more.
Task<std::optional<std::string>> leave(Context& context, Seats& seats, Loads& loads, Steward& steward, Time deadline);

}  // namespace mosaic::dht
