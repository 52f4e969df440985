// Notices that a copy of this peer's data folder runs elsewhere, as after a machine was cloned.
#pragma once

#include <functional>

#include "search/node.h"

namespace mosaic::app {

// Both runs have one id, so each would take the other's place in every range, for ever. The younger one gives way.
// To the network that is a restart of the older on an old disk. A client makes no claim that the other could hear,
// so it always counts as the younger.
class DoubleWatch {
 public:
  // Also answers the other run's question. `on_older_run` is called at most once, with that run's address.
  DoubleWatch(Clock& clock, search::Node& node, bool is_client, std::function<void(Address)> on_older_run);

 private:
  Task<> watch();
  uint64_t age_ms() const;

  Clock& clock_;
  search::Node& node_;
  const bool is_client_;
  std::function<void(Address)> on_older_run_;
  const Time started_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
