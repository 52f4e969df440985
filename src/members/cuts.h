// Which expelled holders a network can do without.
#pragma once

#include <functional>
#include <span>

#include "members/bans.h"

namespace mosaic::members {

// Moves holders from `spared` to `cut`, as long as each of their ranges keeps enough copies and votes to take writes.
// It drops those from both that have no seat left. `is_down` tells of the other peers. Those that are `handing_in`
// may have the only copy of some records, and stay spared.
void cut_what_can_go(Bans& bans, std::span<const wire::Seats::Range> ranges,
                     const std::function<bool(dht::PeerId)>& is_down, const std::set<dht::PeerId>& handing_in = {});

}  // namespace mosaic::members
