#pragma once

#include "dht/directory/directory.h"
#include "members/exchange.h"

namespace mosaic::members {

// How many other holders have a peer's orders and key on their disks.
enum class Support : uint8_t {
  none,
  some,
  // With the peer they are three, or all of a smaller network.
  enough,
};

// Exchanges orders with other holders until enough have the same, or until the deadline.
Task<Support> find_seconders(Clock* clock, const dht::Directory* directory, Exchange* exchange, Time deadline);
// Exchanges orders with each of these, and counts those that then do not have the same.
Task<size_t> count_dissenters(Clock* clock, const dht::Directory* directory, Exchange* exchange,
                              std::set<dht::PeerId> holders);

}  // namespace mosaic::members
