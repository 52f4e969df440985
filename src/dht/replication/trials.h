#pragma once

#include "dht/consensus/replicas.h"
#include "dht/liveness/probes.h"

namespace mosaic::dht {

// Lets suspended holders show that they keep up before any write waits for them. The first holder sends each some
// batches that it has missed, and it must sync them and send as much back. So it is also up to date when it returns.
// Call this about once a second.
void send_trials(Context& context, Replicas& replicas, Probes& probes);

}  // namespace mosaic::dht
