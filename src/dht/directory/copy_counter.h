#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "dht/directory/peer_table.h"
#include "dht/directory/route_table.h"
#include "dht/makeup.h"

namespace mosaic::dht {

// Counts the live copies of every range in the directory, and finds the peers in trouble. It sends nothing. A
// directory that has not changed is not counted again.
class CopyCounter {
 public:
  // A peer that has gone without leaving.
  struct Lost {
    PeerRow row;
    // A route still lists it.
    bool is_missed = false;
  };

  struct Count {
    size_t ranges = 0;
    size_t fewest_copies = 0;
    // Three if no fourth peer is alive or missed.
    size_t wanted_copies = 0;
    size_t short_ranges = 0;
    // The slow peers' usual share of the ranges is about as many. Routes do not say whom they lack.
    bool are_short_of_slow_peers = false;
    // They have lost holders, and have too few left to take a write.
    size_t broken_ranges = 0;
    // They have too few holders with room to take a write.
    size_t full_ranges = 0;
    // Their live copies are all on one machine, in a network that must be able to lose it.
    size_t confined_ranges = 0;
    std::vector<PeerInfo> slow;
    std::vector<PeerInfo> full;
    std::vector<PeerInfo> stalled;
    std::vector<PeerInfo> mending;
    // Holders that strangers cannot reach. They take writes, but count as no copy.
    std::vector<PeerInfo> unreachable;
    std::vector<Lost> lost;
  };

  CopyCounter(const PeerTable& peers, const RouteTable& routes) : peers_(peers), routes_(routes) {}

  // See Status::makeup. Without it, any lost peer that has no successor at its address is taken for a fourth.
  void set_makeup(std::optional<Makeup> makeup);
  // For a watcher that looks once a second. While all is well only news of trouble begins a new count, and a large
  // directory is counted at most once in many looks. `silent` peers count as lost.
  const Count& look(std::vector<PeerInfo> silent);
  // The whole directory as it is now, which takes some milliseconds at 60,000 peers.
  const Count& count_now(std::vector<PeerInfo> silent);
  // Leaves out those that the latest count takes for lost.
  std::vector<PeerInfo> live_among(std::vector<PeerInfo> holders) const;

 private:
  uint64_t changes() const { return peers_.rows().changes() + routes_.rows().changes(); }
  // Leaves out the moves and splits of ranges that keep four holders, of which a large network always has some.
  uint64_t alarms() const { return peers_.rows().changes() + routes_.short_routes_learned(); }
  bool has_successor(const Lost& lost) const;
  void find_successors();
  void count_peers();
  void count(const RouteRow& route);
  // Adds it to the count if it is.
  bool note_if_unreachable(PeerId holder);
  bool is_confined(const RouteRow& route) const;

  const PeerTable& peers_;
  const RouteTable& routes_;
  Count count_;
  size_t looks_to_skip_ = 0;
  std::optional<Makeup> makeup_;
  // What the latest count began with.
  std::optional<uint64_t> changes_;
  uint64_t alarms_ = 0;
  std::vector<PeerInfo> silent_;
  // The full peers, and the lost ones with their places in the count.
  boost::unordered_flat_map<PeerId, std::optional<size_t>> unwell_;
  boost::unordered_flat_map<PeerId, PeerInfo> unreachable_;
  // For each lost peer's address, the peer that was there last, be it alive, lost or left.
  std::map<Address, PeerRow> last_at_address_;
  // Of the peers that are not lost.
  boost::unordered_flat_map<PeerId, uint32_t> machines_;
};

}  // namespace mosaic::dht
