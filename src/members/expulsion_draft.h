#pragma once

#include <set>

#include "members/census.h"
#include "search/outcome.h"

namespace mosaic::members {

// Whom a steward wants out. With nobody in it, the order only closes the network.
struct Expellees {
  std::set<dht::PeerId> peers;
  std::vector<MemberId> members;
  std::vector<InviteId> invites;
  bool at_once = false;
  bool drops_unknown = false;
  // Such an invite exists, though nobody may have used it.
  std::function<bool(const InviteId&)> is_own_invite = [](const InviteId& /*invite*/) { return false; };
};

// Finds the peers' keys, and the cards that must be kept. It fails if there is an objection to the result.
search::Outcome<wire::Order::Expulsion> draft_expulsion(Expellees wanted, const Census& census, const Ledger& ledger,
                                                        const dht::Directory& directory);

// Why an expulsion that the ledger lacks might just now cost data or members that its stewards have not given up.
std::optional<search::Failure> object_to_expulsion(const wire::Order::Expulsion& expulsion, const Census& census,
                                                   const Ledger& ledger, const dht::Directory& directory);

}  // namespace mosaic::members
