// How one peer gets the orders that another has.
#pragma once

#include "members/lobby.h"
#include "members/papers.h"

namespace mosaic::members {

wire::OrdersReply tell_orders(const Papers& papers, const wire::OrdersRequest& request);

struct Fetched {
  // The other peer's `Papers::digest`.
  uint64_t digest = 0;
  // It has stewards that this peer does not accept.
  bool has_rival_stewards = false;
};

// Adds those that the papers lack. Nothing if the other peer fell silent, or its orders changed meanwhile.
// One that `is_likely_dead` is sent a single datagram.
Task<std::optional<Fetched>> fetch_orders(Lobby* lobby, Papers* papers, Address from, bool is_likely_dead = false);

}  // namespace mosaic::members
