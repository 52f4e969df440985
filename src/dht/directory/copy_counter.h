#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "dht/directory/routes_by_holder.h"
#include "dht/makeup.h"

namespace mosaic::dht {

// How many peers are in some trouble, and the lowest of their addresses, in order.
struct SomePeers {
  static constexpr size_t kMostListed = 100;

  static SomePeers of(const std::vector<PeerInfo>& peers);
  bool empty() const { return count == 0; }
  bool operator==(const SomePeers&) const = default;

  size_t count = 0;
  std::vector<Address> first;
};

// Counts the live copies of every range in the directory, and finds the peers in trouble. It sends nothing. It follows
// each change, so a count takes no longer in a large network than in a small one.
class CopyCounter final : TableWatcher {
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
    // They take writes only because some full holders still do.
    size_t nearly_full_ranges = 0;
    // Their live copies are all on one machine, in a network that must be able to lose it.
    size_t confined_ranges = 0;
    SomePeers slow;
    SomePeers full;
    SomePeers stalled;
    SomePeers mending;
    // Holders that strangers cannot reach. They take writes, but count as no copy.
    SomePeers unreachable;
    // Lost peers that a route still lists.
    SomePeers missed;
  };

  // REQUIRES: the directory has no other watcher.
  explicit CopyCounter(Directory& directory);
  CopyCounter(const CopyCounter&) = delete;
  CopyCounter& operator=(const CopyCounter&) = delete;
  ~CopyCounter() override { directory_.set_watcher(nullptr); }

  // `silent` peers count as lost until the next count. See Status::makeup. Without it, any lost peer that has no
  // successor at its address is taken for a fourth.
  Count count(const std::vector<PeerInfo>& silent = {}, std::optional<Makeup> makeup = std::nullopt);
  // Leaves out those that have a successor at their address. In a large network there are thousands.
  std::vector<Lost> lost() const;
  std::vector<PeerInfo> live_among(std::vector<PeerInfo> holders) const;

 private:
  // All that a count needs to know of a route.
  struct Holders {
    uint8_t listed = kHolders;
    uint8_t lost = 0;
    uint8_t unknown = 0;
    uint8_t full = 0;
    // Of the full ones.
    uint8_t refusing = 0;
    // They take writes, but are unreachable or refilling.
    uint8_t not_serving = 0;
    bool share_a_machine = false;

    auto operator<=>(const Holders&) const = default;
  };
  struct UnusualRoute {
    Key first{};
    uint8_t depth = 0;
    Holders holders;

    RingOrder order() const { return {static_cast<uint64_t>(first), depth}; }
  };
  // Absent peers are lost or leaving.
  enum Trouble : uint8_t { kSlow, kFull, kStalled, kMending, kUnreachable, kMissed, kAbsent, kTroubles };

  void peer_changed(PeerId peer) override;
  void route_added(Range range, std::span<const PeerId> holders) override;
  void route_erased(Range range, std::span<const PeerId> holders) override;

  // A silent peer has one even if the table does not know it.
  const PeerRow* row_of(PeerId peer) const;
  bool is_silent(const PeerRow& row) const;
  bool is_lost(const PeerRow& row) const;
  bool has_successor(const PeerRow& lost) const;
  void set_silent(const std::vector<PeerInfo>& silent);
  void review_troubles(PeerId peer);
  Holders describe(std::span<const PeerId> holders) const;
  void tally(Range range, Holders holders);
  void add_ranges(Count& count, Holders holders, size_t ranges, const std::optional<Makeup>& makeup) const;
  SomePeers peers_with(Trouble trouble) const;

  Directory& directory_;
  const PeerTable& peers_;
  const RouteTable& routes_;
  RoutesByHolder routes_by_holder_{routes_};
  std::vector<PeerRow> silent_;
  // All other routes have the default Holders.
  RingTable<UnusualRoute> unusual_routes_;
  std::map<Holders, size_t> unusual_counts_;
  std::array<std::set<std::pair<Address, PeerId>>, kTroubles> by_trouble_;
  // The peers that are in any of those sets, or would be if a route named them.
  std::map<PeerId, Address> troubled_;
};

}  // namespace mosaic::dht
