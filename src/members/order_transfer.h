// How one peer gets the orders that another has.
#pragma once

#include "members/lobby.h"
#include "members/sources.h"

namespace mosaic::members {

wire::OrdersReply tell_orders(const Papers& papers, const wire::OrdersRequest& request);

struct Fetched {
  // The other peer's `Papers::digest`.
  uint64_t digest = 0;
  // Of its key.
  uint64_t fingerprint = 0;
  // Zero if it names none.
  uint64_t lineage_root = 0;
  // Its orders and key are on its disk.
  bool is_saved = false;
  // It has stewards that this peer does not accept.
  bool has_rival_stewards = false;
  // Why nothing was taken from it.
  enum class Doubt : uint8_t { none, other_lineage, first_stewards } doubt = Doubt::none;
};

// Adds those that the papers lack. Nothing if the other peer fell silent, or its orders changed meanwhile.
// One that `is_likely_dead` is sent a single datagram. Without `sources`, any peer of the papers' lineage is believed.
Task<std::optional<Fetched>> fetch_orders(Lobby* lobby, Papers* papers, Address from, bool is_likely_dead = false,
                                          Sources* sources = nullptr);

}  // namespace mosaic::members
