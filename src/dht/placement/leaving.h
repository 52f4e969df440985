#pragma once

#include <optional>
#include <string>

#include "dht/placement/reconfigurer.h"
#include "dht/placement/roll_call.h"

namespace mosaic::dht {

// See Dht::leave. The reconfigurer hands over the ranges; this waits until nothing depends on the peer any more.
Task<std::optional<std::string>> leave(Context& context, Replicas& replicas, RollCall& roll_call,
                                       Reconfigurer& reconfigurer, Time deadline);

}  // namespace mosaic::dht
