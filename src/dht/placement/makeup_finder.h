#pragma once

#include <optional>

#include "dht/consensus/replicas.h"
#include "dht/makeup.h"

namespace mosaic::dht {

// Reads the network's makeup from this peer's ranges. A peer that has a part in none, as a client, asks a holder, but
// only while the network is so small that the answer matters. On a last machine, any peer asks one that is stalled.
class MakeupFinder {
 public:
  MakeupFinder(Context& context, const Replicas& replicas);

  // Call it about once a second.
  void tick();
  std::optional<Makeup> makeup() const;

 private:
  std::optional<Makeup> of_own_ranges() const;
  std::optional<PeerInfo> whom_to_ask() const;
  Task<> ask(transport::Contact holder);

  Context& context_;
  const Replicas& replicas_;
  std::optional<Makeup> heard_;
  TaskScope asking_;
};

}  // namespace mosaic::dht
