// The many images that fill a query's lookups. Hits say which of them are nearest in a few places, and only records say
// which are the best copies. So a search that has enough copies still looks to the end of the crowd, and reads it all.
// See journal/reading-the-crowd.md.
#pragma once

#include <span>
#include <vector>

#include "search/query/shortlist.h"

namespace mosaic::search {

struct Crowd {
  // An image that hides in a smaller share of the lookups shows in the others, or has only a small part of the query.
  static constexpr double kLeastFilledShare = 0.25;

  // By all that is known now. It is empty unless copies fill more of the lookups than a logo would, or other images
  // nearly all. With `wants_small_parts`, a few lookups that copies fill are enough.
  static Crowd in(std::span<const Findings> findings, const Shortlist& shortlist, bool wants_small_parts);

  // The positions of the lookups to ask for more hits next.
  std::vector<size_t> to_widen;
  // The images to read next, once no lookup is left to widen.
  std::vector<dht::Key> to_read;
  // Some of it has not been seen, or is more than a search reads.
  bool is_cut_short = false;
};

}  // namespace mosaic::search
