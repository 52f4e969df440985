#pragma once

#include "runtime/simulated/stutter.h"
#include "tests/simulator/cluster.h"

namespace mosaic::simulator {

// The ways in which a peer can be slow but alive.
struct Slowness {
  // Whether the victims' machines have the fault, which all their peers then share.
  bool whole_machines = false;
  simulated::Line::Quality line;
  // A single peer's sync takes up to this long.
  Duration sync_time{};
  // What a machine's drive manages. Zero is no limit.
  double syncs_per_second = 0;
  // The victims are stopped for this long in every period.
  Duration stopped{};
  Duration period{};
};

// The victims are slow for as long as it lives.
class SlowSpell {
 public:
  SlowSpell(simulated::World& world, const std::vector<Peer*>& victims, const Slowness& slowness);
  ~SlowSpell();

 private:
  void apply(const Slowness& slowness);

  std::vector<simulated::Host*> hosts_;
  bool whole_machines_;
  std::optional<simulated::Stutter> stutter_;
};

}  // namespace mosaic::simulator
