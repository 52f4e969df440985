// The many images that fill a query's lookups. Hits say which of them are nearest in a few places, and not which are
// the best copies. So a search that has enough copies still looks to the end of the crowd. See
// journal/reading-the-crowd.md and journal/sounding-the-crowd.md.
#pragma once

#include <span>
#include <vector>

#include "search/query/shortlist.h"
#include "search/query/verdicts.h"

namespace mosaic::search {

struct Crowd {
  // By all that is known now. It is empty if no crowd shows, or none that could hide a result.
  static Crowd in(std::span<const Findings> findings, const Shortlist& shortlist, const Verdicts& verdicts);

  // The positions of the lookups to ask for more hits next.
  std::vector<size_t> to_widen;
  // The images to read next, once no lookup is left to widen.
  std::vector<dht::Key> to_read;
  // Some of it has not been seen, or is more than a search reads.
  bool is_cut_short = false;
};

}  // namespace mosaic::search
