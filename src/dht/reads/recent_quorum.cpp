#include "dht/reads/recent_quorum.h"

#include <utility>

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"

namespace mosaic::dht {
namespace {

constexpr Duration kLookInterval = 1s;
// Sooner than a new run first takes leases.
constexpr Duration kRouteLookInterval = 4s;
constexpr size_t kRoutesSampled = 32;

}  // namespace

RecentQuorum::RecentQuorum(Clock& clock, const Directory& directory) : clock_(clock), directory_(directory) {
  watching_.spawn(watch_directory());
}

ClockQuorum RecentQuorum::get() const {
  ClockQuorum quorum = by_live_peers();
  quorum.want_as_much_as(newer_);
  quorum.want_as_much_as(older_);
  return quorum;
}

ClockQuorum RecentQuorum::by_live_peers() const { return ClockQuorum(directory_.peers()); }

ClockQuorum RecentQuorum::by_routes() const {
  const RouteTable& routes = directory_.routes();
  const size_t sampled = std::min(routes.rows().size(), kRoutesSampled);
  boost::container::flat_set<uint32_t> machines;
  size_t seats = 0;
  size_t missing_far = 0;
  for (size_t i = 0; i < sampled; ++i) {
    for (const PeerId holder : routes.holders(routes.rows().at(i * routes.rows().size() / sampled))) {
      if (const PeerRow* row = directory_.peers().find(holder); row != nullptr && !row->condition.leaving) {
        ++seats;
        machines.insert(row->info.machine);
        missing_far += !row->alive() && row->info.region != directory_.self().region ? 1 : 0;
      }
    }
  }
  ClockQuorum quorum = by_live_peers();
  quorum.want_some_of(machines.size());
  if (missing_far * ClockQuorum::kPeersForEachFarOne > seats) {
    quorum.want_far_clock();
  }
  return quorum;
}

Task<> RecentQuorum::watch_directory() {
  for (Time routes_due{};; older_ = std::exchange(newer_, by_live_peers())) {
    for (const Time end = clock_.now() + kKeptFor; clock_.now() < end;) {
      co_await Sleep(clock_, kLookInterval, kSlackOfChores);
      newer_.want_as_much_as(by_live_peers());
      if (const Time now = clock_.now(); now >= routes_due) {
        routes_due = now + kRouteLookInterval;
        newer_.want_as_much_as(by_routes());
      }
    }
  }
}

}  // namespace mosaic::dht
