#pragma once

#include <vector>

#include "dht/epochs/seats.h"

namespace mosaic::dht {

// Deals the whole ring out among the peers, evenly and always in the same way. REQUIRES: at least 3 peers.
std::vector<Config> deal_ranges(std::vector<PeerInfo> roster);

// Founds the network if this run has the right to, or finishes a founding that an earlier run began. The roster is
// durable before anyone hears of it, so a founding that starts over gives the same configurations.
Task<> found_network(Context& context, Seats& seats);

}  // namespace mosaic::dht
