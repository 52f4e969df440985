#pragma once

#include <functional>

#include "dht/directory/route_table.h"

namespace mosaic::dht {

// Visits the routes in order for as long as `visit` returns true, and lets other work run every few hundred. The table
// may change meanwhile.
inline Task<> walk_routes(Clock& clock, const RouteTable& routes, std::function<bool(const RouteRow&)> visit) {
  constexpr size_t kRoutesAtOnce = 256;
  for (std::optional<RingOrder> from = RingOrder{}; from;) {
    size_t seen = 0;
    routes.rows().ascend(std::exchange(from, std::nullopt).value_or(RingOrder{}), [&](const RouteRow& row) {
      from = seen++ == kRoutesAtOnce ? std::optional(row.order()) : std::nullopt;
      return !from && visit(row);
    });
    if (from) {
      co_await Sleep(clock, 1ms);
    }
  }
}

}  // namespace mosaic::dht
