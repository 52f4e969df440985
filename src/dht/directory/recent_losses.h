#pragma once

#include <map>

#include "dht/directory/ring_table.h"
#include "dht/peer_info.h"
#include "runtime/clock.h"

namespace mosaic::dht {

// Counts the peers that have lately gone without leaving.
class RecentLosses {
 public:
  explicit RecentLosses(const Clock& clock) : clock_(clock) {}

  void add(PeerId peer) { count(peer, clock_.now()); }
  void note_return(PeerId peer);
  void forget(PeerId peer);
  bool are_a_mass_outage(size_t peers_left) const;

 private:
  struct Loss {
    PeerId peer{};
    Time at;

    RingOrder order() const { return {static_cast<uint64_t>(peer), 0}; }
  };

  void count(PeerId peer, Time lost_at);

  const Clock& clock_;
  RingTable<Loss> latest_;
  std::map<Time, size_t> by_second_;
};

}  // namespace mosaic::dht
