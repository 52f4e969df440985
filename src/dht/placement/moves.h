// How both kinds of balancing judge a move. These rules only compute.
#pragma once

#include <span>

#include "dht/placement/loads.h"

namespace mosaic::dht {

// One side of a move: its load before the move, and its capacity.
struct Carrier {
  Share share;
  double capacity = 1;
};

// How much `extra` would add to the unevenness of the network if the carrier took it on.
double added_strain(Carrier carrier, Share extra);
// How much more even the load would be after the move. Zero if it would leave the taker above both `fair` and the
// giver in either respect, since the range would then only be passed on, or back.
double gain_of_move(Share range, Carrier giver, Carrier taker, double fair);
// Whether the peer could take a range of this size, and would not be filled by it.
bool has_room_for(const wire::Offer& offer, Load range);
// The heaviest of the seats whose ranges may still split, if its share is above `least`.
const Replica* heaviest_to_split(std::span<const Replica* const> replicas, const Loads& loads, size_t peers,
                                 double least);

}  // namespace mosaic::dht
