// Links between machines that each handle only so many datagrams a second, and that may be short of processor time.
#pragma once

#include <algorithm>
#include <map>
#include <unordered_map>

#include "runtime/simulated/world.h"

namespace mosaic::dht::testing {

class CrowdedMachines {
 public:
  // Each machine stalls at random times, and a path between two that has been idle takes a while to open.
  struct Strain {
    Duration longest_stall{};
    Duration mean_gap_between_stalls = 15s;
    Duration longest_opening{};
  };

  explicit CrowdedMachines(simulated::World& world) : world_(world) {
    world.fabric().set_links([this](Address from, Address to) { return link(from, to); });
  }

  void place(Address peer, size_t machine) { machine_of_[peer.packed()] = machine; }
  void set_strain(Strain strain) { strain_ = strain; }

 private:
  // Two cores that 60 peers share send and receive about 12,000 a second each.
  static constexpr Duration kForEachDatagram = 40us;
  static constexpr Duration kLongestQueue = 8s;
  static constexpr Duration kPathClosesAfter = 30s;

  struct Machine {
    Time busy_until{};
    std::optional<Time> next_stall;
  };
  struct Path {
    Time opens{};
    std::optional<Time> last_used;
  };

  // How long a datagram that comes now waits at the machine.
  Duration enqueue(Machine& machine) {
    const Time now = world_.now();
    machine.busy_until = std::max(machine.busy_until, now);
    if (now >= machine.next_stall.value_or(now)) {
      if (machine.next_stall) {
        machine.busy_until += random_.between({}, strain_.longest_stall);
      }
      machine.next_stall = now + random_.between({}, 2 * strain_.mean_gap_between_stalls);
    }
    machine.busy_until += machine.busy_until - now < kLongestQueue ? kForEachDatagram : 0us;
    return machine.busy_until - now;
  }

  simulated::Link link(Address from, Address to) {
    const Time now = world_.now();
    const size_t sender = machine_of_[from.packed()];
    const size_t receiver = machine_of_[to.packed()];
    Path& path = paths_[{sender, receiver}];
    if (sender != receiver && (!path.last_used || now - *path.last_used > kPathClosesAfter)) {
      path.opens = now + random_.between({}, strain_.longest_opening);
    }
    path.last_used = now;
    const Duration wait = std::max({enqueue(machines_[sender]), enqueue(machines_[receiver]), path.opens - now});
    return {.delay = wait + 100us, .loss = wait >= kLongestQueue ? 1.0 : 0.0};
  }

  simulated::World& world_;
  simulated::SeededRandom random_{1};
  Strain strain_;
  std::unordered_map<uint64_t, size_t> machine_of_;
  std::map<size_t, Machine> machines_;
  std::map<std::pair<size_t, size_t>, Path> paths_;
};

}  // namespace mosaic::dht::testing
