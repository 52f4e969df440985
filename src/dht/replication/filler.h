#pragma once

#include <functional>
#include <set>

#include "dht/replication/difference.h"

namespace mosaic::dht {

// Decides what to pull and from whom: a new holder's first copy, and now and then a comparison between serving
// holders, which evens out writes that reached only some of them and were never acknowledged.
class Filler {
 public:
  // `on_filled` runs when a seat's `filled` has become true.
  Filler(Context& context, Replicas& replicas, std::function<void()> on_filled);

  void epoch_changed(Replica& replica, const std::optional<Config>& earlier);
  // Call it about once a second.
  void tick();

  uint64_t bytes_received() const { return difference_.bytes_received(); }

 private:
  // The seat, while this peer is still filling it for that admission.
  Replica* filling(Range range, Epoch admitted);
  Task<> fill(Range range, Epoch admitted);
  // With no holder serving, this merges the disks that the history lists. `read` carries over between tries.
  Task<bool> read_history(Config config, std::vector<DiskRead>& read);
  Task<std::optional<DiskRead>> pull_all(Config config, transport::Contact from, Difference::Source source);
  Task<> compare_with_holders(Config config);
  void compare_soon(Replica& replica);

  Context& context_;
  Replicas& replicas_;
  std::function<void()> on_filled_;
  Difference difference_;
  std::set<std::pair<Range, Epoch>> fills_;
  bool comparing_ = false;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
