#pragma once

#include <vector>

#include "dht/placement/loads.h"

namespace mosaic::dht {

// Deletes each leftover copy once other peers have shown that they serve the range. Hearing of an epoch that does
// without the copy is not enough, since that epoch's holders may all have died since.
class Leftovers {
 public:
  Leftovers(Context& context, Replicas& replicas, const Loads& loads)
      : context_(context), replicas_(replicas), loads_(loads) {}

  // Call it about once a second.
  void tick();
  // Whether the replica has a leftover that is kept because this peer is about to hold the range again.
  bool may_be_taken_back(const Replica& replica) const;

 private:
  Task<> drop_those_with_other_copies(std::vector<Config> configs);
  Task<> drop_if_others_have_data(Config config);

  Context& context_;
  Replicas& replicas_;
  const Loads& loads_;
  TaskScope asking_;
};

}  // namespace mosaic::dht
