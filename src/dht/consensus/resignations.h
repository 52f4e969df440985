#pragma once

#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Asks a holder that is being dropped to give up its leases, and answers such requests. A slow holder does so in one
// round trip, which saves the writes that it holds up the rest of kLease.
class Resignations {
 public:
  Resignations(Context& context, Replicas& replicas);

  // Set once that very run has resigned for the rest of the epoch, if it does so by `until`.
  Future<> request(const PeerInfo& holder, const Config& config, Time until);

 private:
  struct Request {
    PeerInfo holder;
    Range range;
    Epoch epoch = 0;
    Time until;
    Promise<> granted;
  };

  void send_requests();
  Task<> exchange(transport::Contact holder, wire::Resignation asked);
  wire::Resignation resign(const wire::Resignation& asked);

  Context& context_;
  Replicas& replicas_;
  std::vector<Request> requests_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
