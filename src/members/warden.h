#pragma once

#include "dht/dht.h"
#include "members/census.h"
#include "members/cut_claim.h"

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
  // Moves those that can go from `spared` to `cut`. False if another's cut is under way, whose order has yet to come.
  Task<bool> choose_cuts(Bans* bans, bool is_urgent);
  bool awaits_order_of(const CutClaim& claim, const std::set<dht::PeerId>& dismissed);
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
  // The last that named a holder whom no known order expels.
  dht::Version strange_claim_ = dht::Version::none;
  Time strange_since_;
  TaskScope watching_;
};

}  // namespace mosaic::members
