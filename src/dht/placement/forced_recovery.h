#pragma once

#include <vector>

#include "dht/placement/survey.h"

namespace mosaic::dht {

// See Dht::force_recovery. It bypasses Paxos, so it is safe only if the silent members are really gone.
Task<std::vector<Range>> force_recovery(Context& context, Replicas& replicas, Surveyor& surveyor);

}  // namespace mosaic::dht
