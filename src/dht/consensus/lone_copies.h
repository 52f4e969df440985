// Copies on peers that are no longer holders, which the range would need if it lost the one machine that has the
// others.
#pragma once

#include "dht/config.h"
#include "dht/context.h"

namespace mosaic::dht {

// Whether this peer stores some of the range, while the last holders that had all of it share another machine.
bool has_lone_copy(const Context& context, const Config& config);

// Whether that copy must stay. However old, it is then filled on top: while one machine is alone under a floor, nothing
// is removed and no word splits. A smaller network cannot spare a machine anyway, and there the copy may be what keeps
// this peer too full to be made a holder again.
bool must_keep_lone_copy(const Context& context, const Config& config);

}  // namespace mosaic::dht
