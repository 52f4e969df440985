#include "dht/placement/roll_call.h"

#include <algorithm>
#include <set>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

// The whole ring of a small network. In a large one a seat that is missed is replaced, as after any death.
constexpr size_t kRangesEachWay = 64;
constexpr Duration kTimeout = 1s;

// Nothing if gossip has yet to bring one of them.
std::optional<std::vector<Route>> routes_around(const Directory& directory, Key centre) {
  std::vector<Route> routes;
  for (const bool upwards : {true, false}) {
    Key key = centre;
    for (size_t step = 0; step < kRangesEachWay; ++step) {
      std::optional<Route> route = directory.route(key);
      if (!route) {
        return std::nullopt;
      }
      const Range range = route->range;
      key = Key{upwards ? static_cast<uint64_t>(range.last()) + 1 : static_cast<uint64_t>(range.first) - 1};
      routes.push_back(std::move(*route));
    }
  }
  return routes;
}

bool may_name(const wire::Successors& value, const PeerInfo& peer) {
  return std::ranges::any_of(value.configs(),
                             [&](const wire::Config& config) { return from_wire(config).seat_of(peer).has_value(); });
}

}  // namespace

RollCall::RollCall(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.serve(method::kRollCall, [this](const transport::Request& request) {
    if (wire::Peer caller; caller.ParseFromString(request.body)) {
      request.reply(answer(from_wire(caller)).SerializeAsString());
    }
  });
}

wire::RollCallReply RollCall::answer(const PeerInfo& caller) const {
  wire::RollCallReply reply;
  *reply.mutable_peer() = to_wire(context_.self);
  for (const auto& [first, replica] : replicas_.all()) {
    // What a former member remembers may be long out of date.
    if (!replica.outdated() && replica.config().seat_of(context_.self) &&
        (replica.config().seat_of(caller) || replica.config().lists(caller) ||
         (replica.accepted() && may_name(*replica.accepted(), caller)))) {
      *reply.mutable_binding()->add_configs() = to_wire(replica.config());
    }
  }
  return reply;
}

Task<bool> RollCall::recall_replicas() {
  const std::optional<std::vector<Route>> routes =
      routes_around(context_.directory, Key{static_cast<uint64_t>(context_.self.id)});
  if (!routes) {
    co_return false;
  }
  std::vector<PeerInfo> holders;
  for (const Route& route : *routes) {
    std::ranges::copy(route.holders, std::back_inserter(holders));
  }
  const std::vector<wire::RollCallReply> replies = co_await gather<wire::RollCallReply>(
      context_, replicas_.contacts(holders), method::kRollCall, to_wire(context_.self).SerializeAsString(), kTimeout,
      [](const std::vector<wire::RollCallReply>& /*so_far*/) { return false; });

  std::set<PeerId> answered;
  for (const wire::RollCallReply& reply : replies) {
    answered.insert(from_wire(reply.peer()).id);
    for (const wire::Config& named : reply.binding().configs()) {
      const Config config = from_wire(named);
      replicas_.adopt(config);
      if (Replica* replica = replicas_.at(config); replica != nullptr && !replica->binds(context_.self)) {
        replica->consent();
      }
    }
  }
  answered.erase(context_.self.id);
  co_return std::ranges::all_of(*routes, [&](const Route& route) {
    return std::ranges::any_of(route.holders, [&](const PeerInfo& holder) { return answered.contains(holder.id); });
  });
}

}  // namespace mosaic::dht
