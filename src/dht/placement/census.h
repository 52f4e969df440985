#pragma once

#include <vector>

#include "dht/placement/floor.h"
#include "dht/placement/loads.h"
#include "dht/placement/survey.h"

namespace mosaic::dht {

// Finds out whether three machines that stay up are running together anywhere in the network, since a range's own
// members may be on fewer. The directory only says whom to call: it may list one machine under two labels after a
// reboot. Nobody is called while the floors of the ranges that this peer leads agree with the directory.
class Census {
 public:
  Census(Context& context, const Replicas& replicas, Loads& loads, Surveyor& surveyor)
      : context_(context), replicas_(replicas), loads_(loads), surveyor_(surveyor) {}

  // Call it at least about once a second.
  void tick();
  // With the runs that have just answered.
  FloorEvidence evidence() const;

 private:
  // Whether a machine that stays up is listed as alive, and is missing from the range's steady peers.
  // Or two are alive that the range has never seen together.
  bool misses_a_machine(const Config& config) const;
  Task<> call_steady_machines();

  Context& context_;
  const Replicas& replicas_;
  Loads& loads_;
  Surveyor& surveyor_;
  std::vector<PeerInfo> answered_;
  Time fresh_until_{};
  TaskScope calling_;
};

}  // namespace mosaic::dht
