// Whose clocks a proof needs, so that one of them has been running. See tests/models/proving.pml.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include "dht/directory/peer_table.h"

namespace mosaic::dht {

class ClockQuorum {
 public:
  static constexpr size_t kLeastMachines = 4;
  // Fewer peers in other regions would be a central server.
  static constexpr size_t kPeersForEachFarOne = 20;

  explicit ClockQuorum(const PeerTable& peers)
      : own_region_(peers.self().region),
        wanted_machines_(std::clamp<size_t>(peers.machine_count(), 1, kLeastMachines)),
        lacks_far_clock_(peers.region_count() > 1 &&
                         (peers.count() - peers.count_in_region(own_region_)) * kPeersForEachFarOne >= peers.count()) {}

  // Where so many machines are asked anyway, half of them cost no time.
  void want_half_of(size_t machines) { wanted_machines_ = std::max(wanted_machines_, machines / 2); }
  void want_far_clock() { lacks_far_clock_ = true; }
  void want_some_of(size_t machines) {
    wanted_machines_ = std::max(wanted_machines_, std::min(machines, kLeastMachines));
  }
  void want_as_much_as(const ClockQuorum& other) {
    wanted_machines_ = std::max(wanted_machines_, other.wanted_machines_);
    lacks_far_clock_ |= other.lacks_far_clock_;
  }

  // Returns whether the machine is new.
  bool count(const PeerInfo& peer) {
    lacks_far_clock_ &= peer.region == own_region_;
    return machines_.insert(peer.machine).second;
  }

  size_t machines() const { return machines_.size(); }
  bool lacks_far_clock() const { return lacks_far_clock_; }
  bool has_a_machine_to_spare() const { return machines_.size() > wanted_machines_; }
  bool is_complete() const { return machines_.size() >= wanted_machines_ && !lacks_far_clock_; }

 private:
  uint32_t own_region_;
  size_t wanted_machines_;
  bool lacks_far_clock_;
  boost::container::small_flat_set<uint32_t, 32> machines_;
};

}  // namespace mosaic::dht
