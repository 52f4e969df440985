#pragma once

#include "dht/consensus/replicas.h"
#include "dht/upgrade/open_level.h"

namespace mosaic::dht {

// Founds the network if this run has the right to, or finishes a founding that an earlier run began. The roster is
// durable before anyone hears of it, so a founding that starts over gives the same configurations.
Task<> found_network(Context& context, Replicas& replicas, OpenLevel& level);

}  // namespace mosaic::dht
