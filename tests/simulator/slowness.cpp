#include "tests/simulator/slowness.h"

namespace mosaic::simulator {

SlowSpell::SlowSpell(simulated::World& world, const std::vector<Peer*>& victims, const Slowness& slowness)
    : whole_machines_(slowness.whole_machines) {
  std::ranges::transform(victims, std::back_inserter(hosts_), [](Peer* peer) { return &peer->host; });
  apply(slowness);
  if (slowness.stopped > 0s) {
    stutter_.emplace(world.clock(), hosts_, slowness.stopped, slowness.period);
  }
}

SlowSpell::~SlowSpell() { apply({}); }

void SlowSpell::apply(const Slowness& slowness) {
  using simulated::MemoryDisk;
  for (simulated::Host* host : hosts_) {
    if (whole_machines_) {
      host->machine().line.set_quality(slowness.line);
      host->machine().drive.set_rate(slowness.syncs_per_second);
    } else {
      host->line().set_quality(slowness.line);
      host->disk().set_latency(std::max(slowness.sync_time / 2, MemoryDisk::kUsualLeastLatency),
                               std::max(slowness.sync_time, MemoryDisk::kUsualMostLatency));
    }
  }
}

}  // namespace mosaic::simulator
