#pragma once

#include "dht/entry.h"

namespace mosaic::search {

// Whether another peer may have these entries stored unjudged. Postings' tombstones thin a frozen list, and the repair
// after a recovery sends seals and signed removals. Nothing else needs to pass.
bool may_pass_the_guards(const dht::Batch& batch);

}  // namespace mosaic::search
