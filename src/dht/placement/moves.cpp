#include "dht/placement/moves.h"

#include <algorithm>
#include <cmath>

#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// Grows steeply, so that evening out the largest loads counts for most.
double strain(Share share, double capacity) {
  return capacity * (std::pow(share.data / capacity, 4) + std::pow(share.reads / capacity, 4));
}

}  // namespace

double added_strain(Carrier carrier, Share extra) {
  return strain(carrier.share + extra, carrier.capacity) - strain(carrier.share, carrier.capacity);
}

double gain_of_move(Share range, Carrier giver, Carrier taker, double fair) {
  const Share relieved = (giver.share + (range * -1)) * (1 / giver.capacity);
  const Share after = (taker.share + range) * (1 / taker.capacity);
  if (after.data > std::max(fair, relieved.data) || after.reads > std::max(fair, relieved.reads)) {
    return 0;
  }
  return -added_strain(giver, range * -1) - added_strain(taker, range);
}

bool has_room_for(const wire::Offer& offer, Load range) {
  return static_cast<double>(offer.room_bytes()) > 2 * range.bytes;
}

const Replica* heaviest_to_split(std::span<const Replica* const> replicas, const Loads& loads, size_t peers,
                                 double least) {
  const Replica* heaviest = nullptr;
  for (const Replica* replica : replicas) {
    if (const double share = loads.share(*replica).largest();
        share > least && may_split_for_load(replica->config(), peers)) {
      heaviest = replica;
      least = share;
    }
  }
  return heaviest;
}

}  // namespace mosaic::dht
