#pragma once

#include <vector>

#include "dht/dht.h"
#include "dht/juries/hearings.h"
#include "dht/placement/survey.h"
#include "dht/recovery/muster.h"

namespace mosaic::dht {

// See Dht::force_recovery. It bypasses Paxos, so a range keeps its promises only if the silent members are really gone.
class ForcedRecovery {
 public:
  ForcedRecovery(Context& context, Replicas& replicas, Surveyor& surveyor, Hearings& hearings)
      : context_(context), replicas_(replicas), surveyor_(surveyor), hearings_(hearings), muster_(context, replicas) {}

  Task<Recovery> run();
  // Call it about once a second. Ends invitations whose recovery has not come, once the network can work without it.
  void tick();

 private:
  struct Diagnosis {
    Muster::Findings findings;
    std::vector<Config> stuck{};
    // The copies that were found may not have all that those ranges saved.
    bool may_lack_writes = false;
    // A peer has answered since the findings were made.
    bool has_latecomers = false;
  };

  Task<Diagnosis> diagnose();
  // See Muster::call.
  Task<Diagnosis> examine(std::vector<Range> suspects);
  Task<Diagnosis> judge(Muster::Findings found, bool calls_absent);
  // Cuts `part` into ranges, each with the newest that is known of it. That has no members if nothing is.
  void divide(Range part, const Muster::Findings& findings, std::vector<Muster::Known>& ranges) const;
  Task<bool> is_stuck(Muster::Known range, const std::vector<PeerInfo>* present);
  Config rebuild(const Config& config, Era era, const Muster::Findings& findings);
  Task<bool> has_quorum(Config config);
  Task<> decline_unless_stuck();

  Context& context_;
  Replicas& replicas_;
  Surveyor& surveyor_;
  Hearings& hearings_;
  Muster muster_;
  TaskScope declining_;
};

}  // namespace mosaic::dht
