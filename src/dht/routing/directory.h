#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "dht/peer_info.h"

namespace mosaic::dht {

// What this peer has heard of the network's peers and ranges. Any of it may be stale.
class Directory {
 public:
  // Keeps the route for the keys where it is the newest known, and spreads it.
  void learn(const Route& route);
  // The newest route known for the key. After a split its range may be wider than the true one.
  std::optional<Route> route(Key key) const;
  bool has_routes() const;
  bool covers_ring() const;

  // The newest known run of a peer.
  std::optional<PeerInfo> peer(PeerId id) const;
  // Spreads the news that this run has stopped or is leaving. A peer that is in fact alive contradicts it.
  void report_gone(const PeerInfo& peer);

  // These leave out peers that are gone or are only clients, and include this one otherwise.
  size_t peer_count() const;
  // Up to `count` peers, nearest on the ring first.
  std::vector<PeerInfo> peers_near(Key key, size_t count) const;
};

}  // namespace mosaic::dht
