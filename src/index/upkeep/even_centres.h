// Centres for a wide split, which has few samples for each. k-means then leaves some near the middle of all codes, and
// those draw several times their share of new ones. See journal/harmless-reads.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "vision/centres.h"

namespace mosaic::index {

// For each centre, how many of the codes it is the nearest to.
std::vector<size_t> count_nearest(const vision::Centres& centres, std::span<const vision::Code> codes);

// Those of k-means, or the same moved to one distance from the middle, if that divides the codes more evenly.
vision::Centres train_even_centres(std::span<const vision::Code> codes, size_t count, uint64_t seed);

}  // namespace mosaic::index
