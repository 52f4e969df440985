// A backup that is older than postings' tombstones last has postings that nothing contradicts any more. A larger
// network deletes such a copy before filling it. The smallest cannot spare it, but there every peer has every record.
#pragma once

#include <functional>

#include "dht/dht.h"
#include "index/index.h"

namespace mosaic::search {

inline constexpr Duration kLeftoverSweepDelay = 5min;

// Gives the version below which all of an image's postings are dead.
using DeadBelow = std::function<dht::Version(dht::Key image)>;

// Erases such postings of this peer's list at every holder, a few at a time. False if there are none.
Task<bool> sweep_word(Clock* clock, storage::DiskStore* store, index::Index* index, index::Word word,
                      DeadBelow dead_below);

// Once after a start, erases at every holder the postings in this peer's store whose image has been cleaned up.
// Does nothing in a network with more peers than a range has holders.
Task<> sweep_leftovers(Clock* clock, dht::Dht* dht, storage::DiskStore* store, index::Index* index);

}  // namespace mosaic::search
