// Virtual machines whose hosts take some of their time, as in journal/full-size-again.md.
#pragma once

#include <unordered_map>
#include <vector>

#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {

// The moments in which a host holds up one machine. Datagrams wait for their end, out of its peers' sight.
class Theft {
 public:
  static constexpr double kUsualShare = 0.05;
  static constexpr Duration kUsualStall = 1ms;

  explicit Theft(uint64_t seed) : random_(seed) {}

  void set(double share, Duration shortest_stall);
  // REQUIRES: `now` never goes back.
  Duration wait_at(Time now);

 private:
  simulated::SeededRandom random_;
  double share_ = kUsualShare;
  Duration shortest_ = kUsualStall;
  Time begins_;
  Time ends_;
};

// Takes over a trial's links. The more of a machine's time is stolen, the longer it stalls, and the fewer datagrams it
// bears before they queue.
class Hosts {
 public:
  Hosts(Trial& trial, uint64_t seed);

  void set_stolen(size_t machine, double share);
  // The first so many machines then reach only each other.
  void cut_off(size_t machines) { cut_off_ = machines; }
  double stolen(size_t machine) const { return machines_.at(machine).stolen; }
  Duration queue(size_t machine) const;

 private:
  struct Machine {
    Theft theft;
    size_t peers = 0;
    double stolen = 0;
    Duration for_each_datagram{};
    Time busy_until{};
  };

  Duration wait_at(size_t machine);
  // False if its queue is full.
  bool take_datagram(size_t machine);

  Trial& trial_;
  std::unordered_map<uint64_t, size_t> machine_at_;
  std::vector<Machine> machines_;
  size_t cut_off_ = 0;
};

}  // namespace mosaic::simulator
