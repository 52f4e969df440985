#pragma once

#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Deletes each leftover copy once other peers have shown that they have the range's data. Hearing of an epoch that does
// without the copy is not enough, since that epoch's holders may all have died since.
class Leftovers {
 public:
  Leftovers(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {}

  // Call it about once a second.
  void tick();

 private:
  Task<> drop_those_with_other_copies(std::vector<Config> configs);
  Task<> drop_if_others_have_data(Config config);

  Context& context_;
  Replicas& replicas_;
  TaskScope asking_;
};

}  // namespace mosaic::dht
