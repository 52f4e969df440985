#pragma once

#include <set>

#include "dht/consensus/replicas.h"
#include "dht/replication/writer.h"

namespace mosaic::dht {

// Writes each overruled copy into its range. The holders that a forced recovery took for dead may have gone on
// acknowledging writes until they heard of it. What was written after the recovery has higher versions, and wins.
class OverruledCopies {
 public:
  OverruledCopies(Context& context, Replicas& replicas, Writer& writer)
      : context_(context), replicas_(replicas), writer_(writer) {}

  // Call it about once a second.
  void tick();

 private:
  Task<> hand_in(Range range);

  Context& context_;
  Replicas& replicas_;
  Writer& writer_;
  std::set<Range> under_way_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
