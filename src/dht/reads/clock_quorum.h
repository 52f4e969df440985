// Whose clocks a proof needs, so that no one host, site or region can supply them. It does not depend on what the
// asker knows of the network, since a frozen asker knows too little. See tests/models/proving.pml.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include "dht/peer_info.h"
#include "runtime/hash.h"

namespace mosaic::dht {

class ClockQuorum {
 public:
  static constexpr size_t kLeastMachines = 4;
  static constexpr size_t kLeastRegions = 2;
  // That of peers without a label, which may share a host with any other.
  static inline const auto kNoRegion = static_cast<uint32_t>(hash64(""));

  // Where so many machines are asked anyway, half of them cost no time.
  void want_half_of(size_t machines) { wanted_machines_ = std::max(wanted_machines_, machines / 2); }

  // Returns whether the machine is new.
  bool count(const PeerInfo& peer) {
    if (peer.region != kNoRegion) {
      regions_.insert(peer.region);
    }
    return machines_.insert(peer.machine).second;
  }

  size_t machines() const { return machines_.size(); }
  bool lacks_a_region() const { return regions_.size() < kLeastRegions; }
  bool has_a_machine_to_spare() const { return machines_.size() > wanted_machines_; }
  bool is_complete() const { return machines_.size() >= wanted_machines_ && !lacks_a_region(); }

 private:
  size_t wanted_machines_ = kLeastMachines;
  boost::container::small_flat_set<uint32_t, 32> machines_;
  boost::container::small_flat_set<uint32_t, 4> regions_;
};

}  // namespace mosaic::dht
