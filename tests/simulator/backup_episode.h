#pragma once

#include <set>

#include "tests/simulator/simulation.h"
#include "tests/simulator/widening.h"

namespace mosaic::simulator {

// Two backups are taken of a running network, which then loses all its folders to much older ones. A restore of both
// must bring back every write, and another of the earlier backup must undo none. REQUIRES: a settled network.
void back_up_and_restore(Simulation& simulation, const std::set<Widening>& wide);

}  // namespace mosaic::simulator
