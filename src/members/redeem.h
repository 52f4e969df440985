// The joiner's side of an invite that runs out.
#pragma once

#include <vector>

#include "dht/peer_info.h"
#include "members/card.h"
#include "runtime/runtime.h"
#include "search/outcome.h"

namespace mosaic::members {

struct WaysToSponsor {
  // The sponsor's own comes first. REQUIRES: not empty.
  std::vector<Address> contacts;
  // With it, the other contacts can pass the request on: the sponsor may have moved, or share the joiner's router.
  std::optional<dht::PeerId> sponsor{};
};

// For a peer that does not run yet. It also leaves the network's orders on the disk. A repeat with the same key costs
// no further use.
Task<search::Outcome<Admission>> redeem(Runtime* runtime, Ticket ticket, Seed seed, WaysToSponsor ways);

}  // namespace mosaic::members
