#pragma once

#include "dht/consensus/leases.h"

namespace mosaic::dht {

// Tells the network, through this peer's row in the directory, when it is slow, full or stalled. So every peer can name
// those in trouble, and nothing is sent while nothing changes.
class SelfCheck {
 public:
  SelfCheck(Context& context, Replicas& replicas, Leases& leases, Lateness& lateness)
      : context_(context), replicas_(replicas), leases_(leases), lateness_(lateness) {}

  // Call it every kHeartbeatInterval.
  void tick();
  bool is_stalled() const;

 private:
  bool is_slow_in(const Replica& replica) const;
  bool takes_no_writes(const Replica& replica) const;

  Context& context_;
  Replicas& replicas_;
  Leases& leases_;
  Lateness& lateness_;
  Time slow_until_{};
  Time full_until_{};
  // In a row. Time that this peer spent stopped does not count.
  int stalled_ticks_ = 0;
};

}  // namespace mosaic::dht
