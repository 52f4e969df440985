// Sums up a stretch of the store's entries, from the names in memory and the sums that segments keep.
#pragma once

#include "dht/digest.h"
#include "storage/contents.h"

namespace mosaic::storage {

// See dht::Store::digest.
dht::Digest digest_of(Contents& contents, const dht::Stretch& stretch, uint64_t most_bytes);

}  // namespace mosaic::storage
