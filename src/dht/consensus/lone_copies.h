// Copies on peers that are no longer holders, which the range would need if it lost the one machine that has the
// others.
#pragma once

#include "dht/config.h"
#include "dht/context.h"

namespace mosaic::dht {

// Whether this peer stores some of the range, while the last holders that had all of it share another machine.
bool has_lone_copy(const Context& context, const Config& config);

// Whether that copy must stay. A network of two machines cannot spare one anyway, and there the copy may be what keeps
// this peer too full to be made a holder again.
bool must_keep_lone_copy(const Context& context, const Config& config);

// Whether a new holder's stale copy must stay, because it is such a copy and no fill could replace it now.
bool must_keep_stale_copy(const Context& context, const Config& config);

// Whether a serving holder is there to prune a stale copy by, or one can come about without that copy.
bool can_prune(const Context& context, const Config& config);

}  // namespace mosaic::dht
