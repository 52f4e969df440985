#pragma once

#include "members/roll.h"

namespace mosaic::members {

inline constexpr transport::Method kSeats{72, transport::Priority::write};

// Who the members are by the word of all holders that answer, and how far that can be relied on.
struct Census {
  std::vector<Sighting> roll;
  std::set<dht::PeerId> answered;
  // Holders that this or another one lists, and that have neither answered, nor left, nor been expelled.
  std::set<dht::PeerId> silent;
  // A holder with a lease has vouched for each range, and has named no peer that this one has yet to hear of.
  bool is_current = false;
  // One that is not on the roll, and so could be neither kept nor spared.
  std::optional<dht::PeerId> unknown_holder;
  // Three that were neighbours on the ring are silent, and so may be all registrars of some member.
  bool may_lack_members = true;

  bool knows_all_holders() const { return is_current && !unknown_holder; }
};

// Adds what another holder's census needs besides the ranges.
void tell_of_neighbours(const dht::Directory& directory, const Roll& roll, wire::Seats& seats);

Task<Census> take_census(Clock* clock, transport::Rpc* rpc, const dht::Directory* directory, Roll* roll,
                         const Ledger* ledger);

}  // namespace mosaic::members
