#pragma once

#include "members/roll.h"

namespace mosaic::members {

inline constexpr transport::Method kSeats{72, transport::Priority::write};

// Who the members are by the word of all holders that answer, and how far that can be relied on.
struct Census {
  std::vector<Sighting> roll;
  std::set<dht::PeerId> answered;
  // A holder with a lease has vouched for each range, and has named no peer that this one has yet to hear of.
  bool is_current = false;
  // One that is not on the roll, and so could be neither kept nor spared.
  std::optional<dht::PeerId> unknown_holder;
  // All registrars of some stretch of the ring are silent.
  bool may_lack_members = true;

  bool knows_all_holders() const { return is_current && !unknown_holder; }
};

Task<Census> take_census(Clock* clock, transport::Rpc* rpc, const dht::Directory* directory, Roll* roll,
                         const Ledger* ledger);

}  // namespace mosaic::members
