// Whether this peer's next search should rest on leases, and whom it asks for the time besides its holders. It only
// decides what a search costs.
#pragma once

#include <vector>

#include "dht/directory/peer_table.h"
#include "dht/reads/clock_quorum.h"
#include "dht/reads/latency_model.h"
#include "dht/reads/reads.h"
#include "dht/reads/timekeeping.h"

namespace mosaic::dht {

class ClockChoice {
 public:
  ClockChoice(Runtime& runtime, const transport::Rpc& rpc, const Directory& directory, const ReplicaView& replicas,
              LatencyModel& latency);

  // False if the network has no quorum of clocks, confirmations would be quicker, or clocks have lately been short.
  bool are_clocks_worth_asking();
  // A proof has not got its clocks in time.
  void note_shortage();

  // About how long a holder waits for its voters, where clocks are worth asking.
  Duration time_to_confirm() const;

  // Two, so that one lost datagram or region costs nothing.
  std::vector<PeerInfo> far_clocks();
  // Those that would make up the machines of the `expected` quorum, with one to spare.
  std::vector<PeerInfo> further_clocks(ClockQuorum expected);

 private:
  // The quickest first.
  std::vector<PeerInfo> by_latency(std::vector<PeerInfo> peers);
  bool has_quorum() const;
  bool is_far(const PeerInfo& peer) const;
  bool are_voters_much_nearer() const;

  Runtime& runtime_;
  const transport::Rpc& rpc_;
  const PeerTable& peers_;
  const ReplicaView& replicas_;
  LatencyModel& latency_;
  // Nothing at a peer that holds no range.
  std::optional<Duration> own_time_to_confirm_;
  Time confirm_until_;
  Time compare_at_;
  Time short_at_;
  Duration pause_{};
};

}  // namespace mosaic::dht
