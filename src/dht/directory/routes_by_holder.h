#pragma once

#include <vector>

#include "dht/directory/route_table.h"

namespace mosaic::dht {

// Finds the routes that name a peer. A team's ranges mostly lie side by side, so it notes only the slices of the ring
// in which to look, and that takes about 20 bytes for each peer.
class RoutesByHolder {
 public:
  explicit RoutesByHolder(const RouteTable& routes) : routes_(routes) {}

  void add(PeerId holder, Range range) { change(holder, range, 1); }
  // REQUIRES: it was added.
  void remove(PeerId holder, Range range) { change(holder, range, -1); }
  // They are valid until the table changes. It looks no further once it has `enough`.
  std::vector<const RouteRow*> find(PeerId holder, size_t enough = SIZE_MAX) const;

 private:
  struct Row {
    uint32_t start_of_id = 0;
    uint16_t slice = 0;
    uint16_t routes = 0;

    RingOrder order() const { return {(uint64_t{start_of_id} << 32) | slice, 0}; }
  };

  void change(PeerId holder, Range range, int by);

  const RouteTable& routes_;
  RingTable<Row> rows_;
};

}  // namespace mosaic::dht
