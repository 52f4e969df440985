#pragma once

#include <map>

#include "dht/consensus/replica.h"
#include "dht/context.h"

namespace mosaic::dht {

// Lets a holder that hears no majority of its voters go on answering searches, for as long as its panel has been told
// of no drop. Askers ask that panel again, so this only spares them answers that they would have to throw away.
class Clearance {
 public:
  explicit Clearance(Context& context) : context_(context) {}

  // Call it with each beat.
  void renew(const std::map<Key, Replica>& replicas);
  bool covers(const Replica& replica) const;

 private:
  Task<> ask(Duration end);

  Context& context_;
  // For the leases with this end or a later one.
  Duration from_end_{};
  Time lasts_until_{};
  Time next_ask_at_{};
  Duration pause_{};
  bool has_failed_ = false;
  TaskScope asking_;
};

}  // namespace mosaic::dht
