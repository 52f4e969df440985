#pragma once

#include "tests/simulator/simulation.h"

namespace mosaic::simulator {

struct WorkloadOptions {
  Duration mean_gap = 100ms;
  // Of the writes. Above a half the collection shrinks, and words merge.
  double share_of_removals = 0.3;
  size_t descriptors = kSmallPicture;
};

// Random requests at random peers, for as long as it lives. Most concern the few images written last, so that
// publishes, replacements, removals, clean-ups and reads of one image race.
class Workload {
 public:
  Workload(Simulation& simulation, WorkloadOptions options);

 private:
  void act();
  void write(Peer& peer);
  // Several at once, at any peers of the scans' publisher.
  void replace(Image& scan);
  Duration draw_limit();
  void remember(Image& image);
  void read(Peer& peer);
  Image& choose_image(double share_of_recent);

  Simulation& simulation_;
  simulated::SeededRandom& random_;
  WorkloadOptions options_;
  std::deque<Image*> recent_;
  Timer next_;
};

}  // namespace mosaic::simulator
