#include "dht/recovery/suspects.h"

#include "dht/config.h"
#include "dht/directory/route_walk.h"

namespace mosaic::dht {
namespace {

bool looks_stuck(const Directory& directory, const RouteRow& route) {
  size_t alive = 0;
  for (const PeerId holder : directory.routes().holders(route)) {
    if (const PeerRow* row = directory.peers().find(holder); row != nullptr && row->alive()) {
      if (row->condition.stalled) {
        return true;
      }
      ++alive;
    }
  }
  return alive < kMinCopies;
}

}  // namespace

Task<std::vector<Range>> find_suspects(Clock& clock, const Directory& directory) {
  std::vector<Range> suspects;
  co_await walk_routes(clock, directory.routes(), [&](const RouteRow& route) {
    if ((suspects.empty() || !suspects.back().contains(route.first)) && looks_stuck(directory, route)) {
      suspects.push_back(route.range());
    }
    return true;
  });
  co_return suspects;
}

}  // namespace mosaic::dht
