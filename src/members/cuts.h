// Which expelled holders a network can do without.
#pragma once

#include <functional>
#include <span>

#include "members/bans.h"

namespace mosaic::members {

// Moves holders from `spared` to `cut`, as long as each of their ranges keeps enough copies and votes to take writes.
// It drops those from both that have no seat left. `is_down` tells of the other peers.
void cut_what_can_go(Bans& bans, std::span<const wire::Seats::Range> ranges,
                     const std::function<bool(dht::PeerId)>& is_down);

}  // namespace mosaic::members
