#pragma once

#include "app/peer/health.h"

namespace mosaic::app {

// Says so if any of this peer's ranges would lose its quorum with one region of three or more.
void judge_regions(Health& health, const dht::Status& status, const dht::PeerTable& peers);

}  // namespace mosaic::app
