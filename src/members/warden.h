#pragma once

#include "dht/dht.h"
#include "members/census.h"

namespace mosaic::members {

// Carries out expulsions, by making traffic keys that the expelled do not get. A holder that the network cannot do
// without is spared until it has handed over, or until the repairs after earlier cuts have made room for its own.
// The holder that took the order does this, and any other steps in if nothing happens.
class Warden {
 public:
  Warden(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, Papers& papers, Roll& roll);

  // Shuts out all that can go just now, and sees to the others later. False if it made no key.
  // REQUIRES: may_act().
  Task<bool> carry_out();
  // Call it when the papers have changed.
  void stand_by();
  // Whether others would take a key from this peer.
  bool may_act() const;
  Task<Census> census() { return take_census(&runtime_.clock, &rpc_, &dht_.directory(), &roll_, &papers_.ledger()); }

 private:
  bool has_work() const;
  Task<> watch();
  Task<bool> cut_once();
  // The ranges that may suffer from the loss of those holders.
  Task<std::vector<wire::Seats::Range>> ranges_at_stake(std::set<dht::PeerId> dismissed);
  bool is_down(dht::PeerId peer) const;
  wire::Seats own_seats() const;

  Runtime& runtime_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  Papers& papers_;
  Roll& roll_;
  // Of the last key that this peer made.
  uint64_t own_fingerprint_ = 0;
  TaskScope watching_;
};

}  // namespace mosaic::members
