#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dht/peer_info.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

struct Condition;
class Gossip;
class PeerTable;
class RouteTable;

// What this peer has heard of the network's peers and ranges. Any of it may be stale.
class Directory {
 public:
  struct ListedPeer {
    PeerInfo info;
    bool gone = false;
  };

  // Starts the gossip, which knocks at `contacts` and at the addresses that an earlier run left on disk.
  Directory(Runtime& runtime, transport::Rpc& rpc, Gossip& gossip, const PeerInfo& self, std::vector<Address> contacts,
            bool client_only);
  ~Directory();

  const PeerInfo& self() const;

  // Keeps the route for the keys where it is the newest known, and spreads it. A repeat costs one table lookup.
  void learn(const Route& route);
  // The newest route known for the key, with the newest known run of each holder. After a split its range may be wider
  // than the true one.
  std::optional<Route> route(Key key) const;
  bool has_routes() const;
  bool covers_ring() const;
  // Call it when the key's known holders fail, or none is known. Asks a few other peers, and ends when the route has
  // changed, after a moment, or at the deadline. Callers share the work, and it is paced, so it may be called in a
  // loop.
  Task<> refresh(Key key, Time deadline);
  // Starts the same search without waiting for it.
  void refresh_in_background(Key key);

  // The key's route and its holders' addresses, for another peer to `absorb`. Empty if there is no route.
  std::string describe_route(Key key) const;
  void absorb(std::string_view description);

  // The newest known run of a peer, even if it is gone. Clients are not listed.
  std::optional<PeerInfo> peer(PeerId id) const;
  bool is_gone(PeerId id) const;
  // Spreads the news that this run has stopped or is leaving. A peer that is in fact alive contradicts it, unless it
  // reported itself.
  void report_gone(const PeerInfo& peer);
  // Takes back this peer's report of itself.
  void report_staying();
  // Spreads this peer's condition if it has changed.
  void declare(const Condition& condition);

  // These leave out peers that are gone, are only clients or were only seen in a route, and include this one otherwise.
  size_t peer_count() const;
  // Up to `count` peers, nearest on the ring first.
  std::vector<PeerInfo> peers_near(Key key, size_t count) const;
  // Up to `count` distinct peers.
  std::vector<PeerInfo> random_peers(size_t count) const;

  // For the network view: up to `count` peers in ring order, starting at `from`.
  std::vector<ListedPeer> list_peers(PeerId from, size_t count) const;

  // For readers that cannot afford the copies that `route` makes.
  const PeerTable& peers() const;
  const RouteTable& routes() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::dht
