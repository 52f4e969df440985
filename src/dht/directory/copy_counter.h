#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>
#include <optional>
#include <vector>

#include "dht/directory/peer_table.h"
#include "dht/directory/route_table.h"

namespace mosaic::dht {

// Counts the live copies of every range in the directory, and finds the peers in trouble. It sends nothing. A large
// directory is counted a part at a time, so that no search waits long behind it, and one that has not
// changed is not counted again.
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
    // Three if no fourth peer is alive or lost.
    size_t wanted_copies = 0;
    size_t short_ranges = 0;
    // The slow peers' usual share of the ranges is about as many. Routes do not say whom they lack.
    bool are_short_of_slow_peers = false;
    // They have lost holders, and have too few left to take a write.
    size_t broken_ranges = 0;
    // They have too few holders with room to take a write.
    size_t full_ranges = 0;
    std::vector<PeerInfo> slow;
    std::vector<PeerInfo> full;
    std::vector<PeerInfo> stalled;
    std::vector<Lost> lost;
  };

  CopyCounter(const PeerTable& peers, const RouteTable& routes) : peers_(peers), routes_(routes) {}

  // Counts the next part, and returns the last whole count if there is one. `silent` peers count as lost.
  // While all is well, only news of trouble begins a new count.
  const std::optional<Count>& advance(std::vector<PeerInfo> silent);
  // The whole directory as it is now, which takes about 4 ms at 60,000 peers.
  const Count& count_now(std::vector<PeerInfo> silent);
  // Leaves out those that the latest count takes for lost.
  std::vector<PeerInfo> live_among(std::vector<PeerInfo> holders) const;

 private:
  uint64_t changes() const { return peers_.rows().changes() + routes_.rows().changes(); }
  // Leaves out the moves and splits of ranges that keep four holders, of which a large network always has some.
  uint64_t alarms() const { return peers_.rows().changes() + routes_.short_routes_learned(); }
  void count_part(std::vector<PeerInfo> silent, size_t routes);
  void begin();
  void count(const RouteRow& route);

  const PeerTable& peers_;
  const RouteTable& routes_;
  std::optional<Count> last_;

  // What the latest count began with.
  uint64_t changes_ = 0;
  uint64_t alarms_ = 0;
  std::vector<PeerInfo> silent_;

  // The count that is under way, if there is a next row.
  std::optional<RingOrder> next_row_;
  Count counting_;
  // Set for the low bits of each dead or full peer's id, which spares nearly all holders the two lookups.
  std::bitset<size_t{1} << 16> may_be_unwell_;
  boost::unordered_flat_set<PeerId> dead_;
  boost::unordered_flat_set<PeerId> full_;
  boost::unordered_flat_set<PeerId> missed_;
};

}  // namespace mosaic::dht
