#pragma once

#include "dht/placement/reconfigurer.h"

namespace mosaic::dht {

// Gives the ranges that this peer leads back to holders that were replaced while they were away. Those have kept their
// copies, so they fetch only what they missed, and their team is whole again. See journal/sleepers.md.
class Homecoming {
 public:
  Homecoming(Context& context, Replicas& replicas, Loads& loads, Reconfigurer& reconfigurer)
      : context_(context), replicas_(replicas), loads_(loads), reconfigurer_(reconfigurer) {}

  // Call it about once a second.
  void tick();

 private:
  std::vector<PeerInfo> absentees_of(const Replica& replica) const;
  Task<> take_back(std::vector<PeerInfo> returned);

  Context& context_;
  Replicas& replicas_;
  Loads& loads_;
  Reconfigurer& reconfigurer_;
  Time next_look_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
