#pragma once

#include <vector>

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {

void set_calendars_right(Cluster& cluster);

// Peers that go on working behind a partition while an operator gives them up. Until the sides have met they disagree,
// so no answer is checked. Afterwards the last acknowledged write of either must stand. Only calendars can tell which
// that is, so all are set right, and only images that are published from then on are written to.
class Fork {
 public:
  // Cuts them off. REQUIRES: the network has settled.
  Fork(Simulation& simulation, std::vector<Peer*> cut_off);

  // At any peer of the other side.
  dht::Recovery recover();
  // From now until `meet` ends, users of both sides publish and remove, often the same images.
  void keep_writing();
  // Heals the partition. Peers that the recovery has shut out are started with `--rejoin`.
  void heal();
  // Cuts the power of a peer that was cut off, as soon as one is setting a copy aside or handing it in.
  void interrupt_a_hand_in();
  // Waits for the network to settle, and checks answers again.
  void meet();

 private:
  Simulation& simulation_;
  Cluster& cluster_;
  simulated::SeededRandom& random_;
  std::vector<Peer*> cut_off_;
  std::vector<Peer*> others_;
  std::vector<Image*> images_;
  Timer next_write_;
};

}  // namespace mosaic::simulator
