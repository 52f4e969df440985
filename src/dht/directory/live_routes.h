#pragma once

#include <map>
#include <vector>

#include "dht/directory/route_table.h"

namespace mosaic::dht {

// Who serves a range just now, as far as this peer has a seat in it or was lately redirected. It is never gossiped.
class LiveRoutes {
 public:
  struct Entry {
    Epoch epoch = 0;
    std::vector<PeerId> holders;
    Time heard_at;
    // When it last had only holders of the gossiped route, in that order, or else when it was made. Absences do not
    // count, since the absent peers' own rows tell of them.
    Time agreed_at;
  };

  explicit LiveRoutes(const Clock& clock, const RouteTable& routes) : clock_(clock), routes_(routes) {}

  // Keeps it for some seconds, unless a later epoch is known. `row` is the gossiped route of the same range.
  const Entry& hear(const RouteRow& row, Epoch epoch, std::vector<PeerId> holders);
  // Null if the row is the best that is known.
  const Entry* find(const RouteRow& row) const;

 private:
  bool has_expired(const Entry& entry) const;

  const Clock& clock_;
  const RouteTable& routes_;
  std::map<Range, Entry> entries_;
  // Each new entry looks at a few old ones, from here on.
  Range swept_to_;
};

}  // namespace mosaic::dht
