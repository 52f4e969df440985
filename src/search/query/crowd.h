// The many images that fill a query's lookups. Hits say which of them are nearest in a few places, and only records say
// which are the best copies. So a search that has enough copies still looks to the end of the crowd, and reads it all.
// See journal/reading-the-crowd.md.
#pragma once

#include <span>
#include <vector>

#include "search/query/shortlist.h"

namespace mosaic::search {

struct Crowd {
  // By all that is known now. It is empty unless copies fill more of the lookups than a logo would, or other images
  // nearly all.
  static Crowd in(std::span<const Findings> findings, const Shortlist& shortlist);

  // The positions of the lookups to ask for more hits next.
  std::vector<size_t> to_widen;
  // The images to read next, once no lookup is left to widen.
  std::vector<dht::Key> to_read;
  // Some of it has not been seen, or is more than a search reads.
  bool is_cut_short = false;
};

}  // namespace mosaic::search
