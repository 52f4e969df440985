#pragma once

#include "dht/consensus/leases.h"

namespace mosaic::dht {

// Lets suspended holders show that they keep up before any write waits for them. The first holder sends each some
// batches that it has missed, and it must sync them and send as much back. So it is also up to date when it returns.
// Call this every kHeartbeatInterval.
void send_trials(Replicas& replicas, const Leases& leases, Lateness& lateness);

}  // namespace mosaic::dht
