// Copies on peers that are no longer holders, which the range would need if it lost the one machine that has the
// others.
#pragma once

#include "dht/consensus/replica.h"
#include "dht/context.h"

namespace mosaic::dht {

// Whether this peer stores some of the range, while the last holders that had all of it share another machine.
bool has_lone_copy(const Context& context, const Config& config);

// Whether that copy must stay. However old, it is then filled on top, which at worst leaves postings of removed images.
// A range that takes writes on one machine outdates the copy, so there it goes if it may be what keeps this peer too
// full to be made a holder again.
bool must_keep_lone_copy(const Context& context, const Replica& replica);

}  // namespace mosaic::dht
