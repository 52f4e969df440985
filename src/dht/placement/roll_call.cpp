#include "dht/placement/roll_call.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "dht/common_wire.h"
#include "dht/routing.pb.h"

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
    if (wire::RollCall call; call.ParseFromString(request.body)) {
      context_.directory.absorb(call.farewell());
      request.reply(answer(call).SerializeAsString());
    }
  });
}

wire::RollCallReply RollCall::answer(const wire::RollCall& call) const {
  const PeerInfo caller = from_wire(call.peer());
  wire::RollCallReply reply;
  *reply.mutable_peer() = to_wire(context_.self);
  for (const auto& [first, replica] :
       std::ranges::subrange(replicas_.all().lower_bound(Key{call.from()}), replicas_.all().end())) {
    // What a former member remembers may be long out of date.
    const Config& config = replica.config();
    if (replica.outdated() || !config.seat_of(context_.self)) {
      continue;
    }
    const bool binds =
        config.seat_of(caller) || config.lists(caller) || (replica.accepted() && may_name(*replica.accepted(), caller));
    if (binds ? !add_to_page(config, *reply.mutable_binding())
              : config.voter_count() < kVoters && !add_to_page(config, *reply.mutable_small())) {
      reply.set_resume(static_cast<uint64_t>(first));
      break;
    }
  }
  return reply;
}

Task<> RollCall::take_up(transport::Contact from, Config config) {
  co_await replicas_.settle(from, config);
  if (Replica* replica = replicas_.at(config); replica != nullptr && !replica->binds(context_.self)) {
    replica->consent();
  }
}

Task<std::optional<PeerId>> RollCall::recall_from(transport::Contact contact, const std::set<Range>* handed_over) {
  wire::RollCall call;
  *call.mutable_peer() = to_wire(context_.self);
  if (const PeerRow* own = context_.directory.peers().find(context_.self.id); own != nullptr && context_.leaving) {
    wire::RouteDescription farewell;
    farewell.add_peers(own->fact());
    call.set_farewell(farewell.SerializeAsString());
  }
  std::optional<PeerInfo> source;
  while (const auto reply =
             co_await context_.rpc.ask<wire::RollCallReply>(contact, method::kRollCall, call, kTimeout)) {
    for (const wire::Config& named : reply->binding().configs()) {
      co_await take_up(contact, from_wire(named));
    }
    for (const wire::Config& small : reply->small().configs()) {
      const Config config = from_wire(small);
      if (!context_.options.client_only &&
          std::ranges::none_of(*handed_over, [&](Range range) { return range.overlaps(config.range); })) {
        co_await take_up(contact, config);
      }
    }
    const PeerInfo answering = from_wire(reply->peer());
    if (std::exchange(source, answering).value_or(answering) != answering) {
      break;
    }
    if (reply->resume() == 0) {
      co_return answering.id;
    }
    call.set_from(reply->resume());
  }
  co_return std::nullopt;
}

Task<bool> RollCall::recall_replicas(std::set<Range> handed_over) {
  const std::optional<std::vector<Route>> routes =
      routes_around(context_.directory, Key{static_cast<uint64_t>(context_.self.id)});
  if (!routes) {
    co_return false;
  }
  std::vector<PeerInfo> holders;
  for (const Route& route : *routes) {
    std::ranges::copy(route.holders, std::back_inserter(holders));
  }
  std::vector<Task<std::optional<PeerId>>> calls;
  for (const transport::Contact& contact : replicas_.contacts(holders)) {
    calls.push_back(recall_from(contact, &handed_over));
  }
  const std::vector<std::optional<PeerId>> sources = co_await when_all(context_.clock(), std::move(calls));
  std::set<std::optional<PeerId>> answered(sources.begin(), sources.end());
  answered.erase(context_.self.id);
  co_return std::ranges::all_of(*routes, [&](const Route& route) {
    return std::ranges::any_of(route.holders, [&](const PeerInfo& holder) { return answered.contains(holder.id); });
  });
}

}  // namespace mosaic::dht
