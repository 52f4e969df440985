#pragma once

#include <functional>
#include <map>

#include "dht/replication/difference.h"
#include "dht/replication/supplier.h"

namespace mosaic::dht {

// Decides what to pull and from whom: a new holder's first copy, what a returning one has missed, and writes that
// reached only some of the holders and were never acknowledged.
class Filler {
 public:
  // `on_filled` runs when a replica's `filled` has become true.
  Filler(Context& context, Replicas& replicas, std::function<void()> on_filled);

  void epoch_changed(Replica& replica, const std::optional<Config>& earlier);
  // Call it about once a second.
  void tick();

  // Plans a comparison of the range with the other holders, or of the parts that it has split into.
  void compare_soon(Range range);
  // For a peer that is no holder. True once it has synced all that the other has of the range.
  Task<bool> copy_from(Config config, transport::Contact holder);

  uint64_t bytes_received() const { return difference_.bytes_received(); }

 private:
  // The replica, while this peer is still filling it for that admission.
  Replica* filling(Range range, Epoch admitted);
  Task<> fill(Range range, Epoch admitted);
  // The serving holders in random order, with the silent ones last.
  std::vector<transport::Contact> sources_of(const Config& config);
  // With no holder serving, this merges the disks that the history lists. `read` carries over between tries.
  // Unless it `makes_do`, it must read those of all the holders.
  Task<bool> read_history(Config config, std::vector<DiskRead>& read, bool makes_do);
  // Whether the recent batches of a serving holder have made a returning holder's copy whole.
  Task<bool> catch_up(Config config, Epoch whole_through);
  // Takes the recent batches of those holders, or plans a whole comparison if that may not be enough.
  Task<> even_out(Config config, std::vector<PeerInfo> holders);
  Task<> compare_with_holders(Config config);

  Context& context_;
  Replicas& replicas_;
  std::function<void()> on_filled_;
  Supplier supplier_;
  Difference difference_;
  // Former first holders, which may come back with writes that they never passed on.
  std::multimap<Key, PeerInfo> lost_first_holders_;
  bool comparing_ = false;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
