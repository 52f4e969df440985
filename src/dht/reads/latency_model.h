#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "dht/peer_info.h"
#include "dht/running_quantile.h"
#include "runtime/clock.h"

namespace mosaic::dht {

// What this peer has learned about how quickly others answer reads. In a large network it seldom asks the same peer
// twice, so most is learned for regions and machines, and only the exceptions for single peers.
class LatencyModel {
 public:
  LatencyModel(const Clock& clock, const transport::Rpc& rpc, const PeerInfo& self)
      : clock_(clock), rpc_(rpc), self_(self) {}

  // An area, and above it a class of measured distance.
  using RegionId = uint64_t;
  // No message is late before it has taken this much longer than its like.
  static constexpr Duration kLeastMargin = 1ms;

  static RegionId next_further(RegionId id) { return id + (uint64_t{1} << 32); }
  RegionId region_id(const PeerInfo& peer) const;
  Duration expected(const PeerInfo& peer);
  // Holders that are this close to the quickest count as equal, so that batching can decide between them.
  Duration slack() const;
  // Whether a message to `near` could be sent twice in the time of one to `far`.
  bool is_much_further(const PeerInfo& far, const PeerInfo& near);
  // After how long a message to the peer is late.
  Duration patience(const PeerInfo& peer);

  // Tells of the peer's region.
  void measured(const PeerInfo& peer, Duration took);
  // Tells of the peer itself.
  void answered(const PeerInfo& peer, bool in_time, Duration queue_delay);
  // It was late, or declined. It is passed over for a while, which grows fourfold until it answers in time.
  void failed(const PeerInfo& peer);

  // Tells of the peer's machine, which an asker meets far more often than any one peer of it. A place in a volley does
  // not depend on the asker's own delays. See journal/slowest-searches.md.
  void ended_volley_message(const PeerInfo& peer, bool was_straggler);
  // From 1 down to 0.75 for a machine that often straggles. That is enough to ask it seldom, and to notice it recover.
  double favour(const PeerInfo& peer) const;

 private:
  struct Region {
    RegionId id;
    // Whether the quantiles rest on nothing but the label's being foreign.
    bool guessed;
    RunningQuantile median;
    RunningQuantile tail;
  };

  struct Peer {
    Time avoid_until;
    Time reported_at;
    Duration queue_delay{};
    int strikes = 0;
  };

  static constexpr size_t kMaxRegions = 32;
  static constexpr size_t kMaxExceptions = 256;

  Region& region_of(const PeerInfo& peer);
  Peer& exception_for(PeerId id);

  const Clock& clock_;
  const transport::Rpc& rpc_;
  // Its area may change.
  const PeerInfo& self_;
  std::vector<Region> regions_;
  // Peers that were late, or had a queue.
  std::map<PeerId, Peer> exceptions_;
  // Running shares of stragglers, by the machine's label. Machines that are too many to tell apart share the places.
  std::array<float, 2048> straggling_{};
};

}  // namespace mosaic::dht
