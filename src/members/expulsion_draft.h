#pragma once

#include <set>

#include "members/roll.h"
#include "search/outcome.h"

namespace mosaic::members {

// Whom a steward wants out. With nobody in it, the order only closes the network.
struct Expellees {
  std::set<dht::PeerId> peers;
  std::vector<MemberId> members;
  std::vector<InviteId> invites;
  bool at_once = false;
  // Such an invite exists, though nobody may have used it.
  std::function<bool(const InviteId&)> is_own_invite = [](const InviteId& /*invite*/) { return false; };
};

// Finds the peers' keys, and the cards that must be kept. `roll` is from Roll::ask_all.
search::Outcome<wire::Order::Expulsion> draft_expulsion(Expellees wanted, std::span<const Sighting> roll,
                                                        const Ledger& ledger, const dht::Directory& directory);

}  // namespace mosaic::members
