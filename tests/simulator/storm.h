#pragma once

#include <set>

#include "tests/simulator/simulation.h"
#include "tests/simulator/slowness.h"

namespace mosaic::simulator {

// One spell of random faults, starting from a settled network.
class Storm {
 public:
  enum class Kind {
    // Any peers stop and return, two of them (one among three) with old, empty or damaged disks.
    restarts,
    // Up to two peers die for good, and no other restarts: a range that meets both waits for an operator.
    deaths,
    // Both at once and without limits on deaths. Answers must stay right, but nothing need recover.
    ruin,
    // One peer or one machine is slow, and nothing else is wrong. The other peers must serve while that lasts.
    slowness,
  };

  // The states of each peer's disk that may come back.
  using Backups = std::map<size_t, std::vector<simulated::MemoryDisk::Snapshot>>;

  Storm(Simulation& simulation, Kind kind, Backups& backups);

  void rage(Duration length);
  // Ends every fault and starts every member that is down.
  void clear();

 private:
  using Strike = void (Storm::*)();

  void await_moment();
  Peer& victim();
  std::vector<Peer*> some_members();
  bool may_forget(const Peer& peer);
  Slowness draw_slowness(const Peer& peer);
  // The peer, or at times its whole machine. Returns the victims.
  std::vector<Peer*> begin_slow_spell(Peer& peer);
  void require_service_despite_slowness(Duration length);
  void stop(Peer& peer);
  void start_soon(Peer& peer);
  void later(Duration longest, std::function<void()> action);
  void count(Fault fault) { simulation_.faults.add(fault); }
  void note(const Peer& peer, std::string_view what) const;

  void spoil_links();
  void partition();
  void cut_off_one();
  void censor();
  void heal();
  void pause();
  void skew_clock();
  void slow_disk();
  void slow_down();
  void back_up();
  void join();
  void leave();
  void restart();
  void restart_several();
  // One machine, or all but one.
  void switch_off_machines();
  void cut_power_everywhere();
  void restart_on_old_disk();
  void restart_on_empty_disk();
  void restart_at_new_address();
  void damage_disk();
  void fill_disk();
  void fail_syncs();
  void kill();

  Simulation& simulation_;
  Cluster& cluster_;
  simulated::Fabric& fabric_;
  simulated::SeededRandom& random_;
  Kind kind_;
  Backups& backups_;
  std::vector<Strike> strikes_;
  // Victims are mostly this key's holders, so that faults meet in large networks too.
  dht::Key focus_;
  Peer* suspect_ = nullptr;
  size_t peers_at_start_;
  // By peer number.
  std::set<size_t> forgetful_;
  std::set<size_t> moved_;
  std::set<size_t> failed_disks_;
  std::set<size_t> departing_;
  std::deque<std::optional<SlowSpell>> slow_spells_;
  std::deque<Timer> timers_;
};

}  // namespace mosaic::simulator
