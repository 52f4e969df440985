#pragma once

#include <vector>

#include "dht/directory/directory.h"

namespace mosaic::dht {

// The ranges that look stuck in the directory: disjoint, and in order. One may be stuck without looking so.
Task<std::vector<Range>> find_suspects(Clock& clock, const Directory& directory);

}  // namespace mosaic::dht
