#pragma once

#include <map>
#include <set>
#include <vector>

#include "dht/placement/loads.h"
#include "dht/placement/survey.h"
#include "dht/replication/filler.h"

namespace mosaic::dht {

// A range without a quorum can recruit no holder, so each further death would take a copy for good. Its holders
// therefore have other peers copy it, until there are three. Those copies are leftovers, which answer nothing, and are
// read only by a forced recovery. See journal/rescue.md.
class Rescue {
 public:
  Rescue(Context& context, Replicas& replicas, Surveyor& surveyor, Loads& loads, Filler& filler);

  // Call it about once a second.
  void tick();

 private:
  using EpochOfRange = std::pair<Range, Epoch>;

  bool may_be_stuck(const Replica& replica) const;
  Task<> look_after_all(std::vector<Config> configs);
  Task<> look_after(Config config);
  // Adds the peer to the range's helpers if it agrees.
  Task<> ask_to_help(PeerInfo peer, Config config);
  bool agree_to_help(const wire::Rescue& asked, transport::Contact holder);
  Task<> copy(Config config, transport::Contact holder);

  Context& context_;
  Replicas& replicas_;
  Surveyor& surveyor_;
  Loads& loads_;
  Filler& filler_;
  std::map<EpochOfRange, std::vector<PeerInfo>> helpers_;
  // What this peer is copying for others, or has copied.
  std::set<EpochOfRange> taken_;
  TaskScope looking_;
  TaskScope copying_;
};

}  // namespace mosaic::dht
