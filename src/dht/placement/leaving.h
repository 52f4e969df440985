#pragma once

#include <optional>
#include <string>

#include "dht/placement/roll_call.h"
#include "dht/placement/steward.h"

namespace mosaic::dht {

// See Dht::leave. The steward hands over the ranges; this waits until nothing depends on the peer any more.
Task<std::optional<std::string>> leave(Context& context, Seats& seats, RollCall& roll_call, Steward& steward,
                                       Time deadline);

}  // namespace mosaic::dht
