#pragma once

#include <set>

#include "tests/simulator/storm.h"
#include "tests/simulator/widening.h"

namespace mosaic::simulator {

// What operators do between storms: `leave` and `recover` beside deaths or a partition, and starts on folders with
// another past. None may lose an acknowledged write, since no more disks are lost than the guarantees allow.
class Episodes {
 public:
  Episodes(Simulation& simulation, const std::set<Widening>& wide, Storm::Backups& backups);

  // From a settled network to a full recovery. Without those widenings it does nothing.
  void play_one();

 private:
  using Episode = void (Episodes::*)();

  void leave_beside_deaths();
  void recover_beside_deaths();
  void foreign_folder();
  void lone_recover();
  void recover_beside_live_holders();
  void freeze();
  void backup();
  void restore();

  // These three return how many peers have died.
  size_t lose_some_in_a_power_cut();
  size_t lose_holders_but_one_that_is_behind();
  size_t lose_largest_machine();

  // Whether three peers are left of more, and some range takes all their votes. One death then needs a `recover`.
  bool has_leftover_voters();
  // All members in a random order, the holders of one range first.
  std::vector<Peer*> partners();
  void kill(std::span<Peer* const> victims);
  void join(size_t count);
  void require_turning_away(Peer& outsider);

  Simulation& simulation_;
  Cluster& cluster_;
  simulated::SeededRandom& random_;
  const std::set<Widening>& wide_;
  Storm::Backups& backups_;
};

}  // namespace mosaic::simulator
