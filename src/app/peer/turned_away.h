// What a peer does when a network turns its folder away.
#pragma once

#include <vector>

#include "members/sources.h"
#include "runtime/real/process.h"
#include "search/node.h"

namespace mosaic::app {

// Stops the process once the folder is an outcast, or the release is too old. With `--rejoin` it stops it once the
// invite's network has refused.
class RefusalWatch {
 public:
  RefusalWatch(real::Process& process, search::Node& node, const members::Sources& sources,
               std::vector<Address> contacts, bool may_rejoin);

  // The peer should then start again.
  bool has_begun_rejoining() const { return has_begun_rejoining_; }

 private:
  Task<> watch(const members::Sources* sources, std::vector<Address> contacts, bool may_rejoin);

  real::Process& process_;
  search::Node& node_;
  bool has_begun_rejoining_ = false;
  TaskScope tasks_;
};

// Call it before a node starts. It does nothing unless an earlier start has begun to rejoin. False if the process was
// stopped meanwhile. Throws std::runtime_error if the disk fails.
bool finish_rejoining(real::Process& process, const storage::StoreOptions& options);

}  // namespace mosaic::app
