#include "dht/directory/routes_by_holder.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

constexpr uint8_t kDepthOfSlices = 14;

uint32_t start_of(PeerId id) { return static_cast<uint64_t>(id) >> 32; }

}  // namespace

void RoutesByHolder::change(PeerId holder, Range range, int by) {
  Row row{start_of(holder), static_cast<uint16_t>(static_cast<uint64_t>(range.first) >> (64 - kDepthOfSlices))};
  const Row* known = rows_.find(row.order());
  row.routes = (known != nullptr ? known->routes : 0) + by;
  if (row.routes != 0) {
    rows_.put(row);
  } else {
    rows_.erase(row.order());
  }
}

std::vector<const RouteRow*> RoutesByHolder::find(PeerId holder, size_t enough) const {
  std::vector<const RouteRow*> found;
  const auto look_in = [&](Range slice) {
    routes_.rows().ascend({static_cast<uint64_t>(slice.first), 0}, [&](const RouteRow& route) {
      const bool inside = slice.contains(route.first);
      if (inside && std::ranges::count(routes_.holders(route), holder) > 0) {
        found.push_back(&route);
      }
      return inside;
    });
  };
  rows_.ascend(Row{start_of(holder)}.order(), [&](const Row& row) {
    const bool matches = row.start_of_id == start_of(holder);
    if (matches) {
      look_in({Key{uint64_t{row.slice} << (64 - kDepthOfSlices)}, kDepthOfSlices});
    }
    return matches && found.size() < enough;
  });
  return found;
}

}  // namespace mosaic::dht
