#pragma once

#include <vector>

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {

// Whole machines stand still with their clocks while the others go on. They thaw together, believing in leases that
// have ended, and hear only each other until the fabric heals.
class Freeze {
 public:
  // Freezes the machines of these peers.
  Freeze(Simulation& simulation, const std::vector<Peer*>& peers);

  const std::vector<Peer*>& frozen() const { return frozen_; }
  const std::vector<Peer*>& others() const { return others_; }

  // The other peers try for so long to remove the images, and to publish as many new ones.
  void write_meanwhile(const std::vector<Image*>& old_images, Duration length);
  // How many of those writes were acknowledged though a frozen holder would still answer for the record.
  size_t writes_missed() const { return writes_missed_; }
  // The first thing that the frozen peers do is to search for all those images.
  void thaw();
  // Again, after the fabric has healed.
  void cut_off();

 private:
  Simulation& simulation_;
  std::vector<Peer*> frozen_;
  std::vector<Peer*> others_;
  std::vector<Image*> written_;
  size_t writes_missed_ = 0;
};

std::vector<Peer*> peers_in_region_of(Cluster& cluster, Peer& peer);
std::vector<Image*> publish_new_images(Simulation& simulation, size_t count);

// A few freezes under load, of random machines or a region, and often in the middle of a handover or of searches.
void freeze_and_thaw(Simulation& simulation);

}  // namespace mosaic::simulator
