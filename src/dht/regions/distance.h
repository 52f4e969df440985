#pragma once

#include <optional>
#include <vector>

#include "dht/context.h"

namespace mosaic::dht {

// Round trips within a continent are shorter, and most across an ocean are longer.
inline constexpr Duration kNear = 80ms;

// What some peers turned out to be. One prompt answer shows that a peer is near, whereas it is far only if its
// answers are steadily late: queues and starved machines make round trips long, but uneven.
struct Distances {
  size_t near = 0;
  size_t far = 0;
  // Late, but not steadily so.
  size_t unclear = 0;

  size_t count() const { return near + far + unclear; }
  bool are_near() const { return far == 0 && 2 * near > count(); }
  bool are_scattered() const { return far > 0 && 3 * far >= count(); }
  Distances operator+(Distances other) const { return {near + other.near, far + other.far, unclear + other.unclear}; }
};

// A near peer costs one call, and any other up to eight. It leaves out the silent, and those that have left the area
// that their PeerInfo names.
Task<Distances> time_peers(Context& context, std::vector<PeerInfo> peers);

// The first of the peers that answers one call promptly. It calls a few at a time.
Task<std::optional<PeerInfo>> first_near(Context& context, std::vector<PeerInfo> peers);

// Nothing if even that one is far. Where one is near, it takes one call to each, and waits only for that one.
Task<std::optional<PeerInfo>> nearest_of(Context& context, std::vector<PeerInfo> peers);

// Those of the peers that are far from this one, whatever their areas.
Task<std::vector<PeerInfo>> far_among(Context& context, std::vector<PeerInfo> peers);

// Lets other peers time this one.
void answer_timings(Context& context);

}  // namespace mosaic::dht
