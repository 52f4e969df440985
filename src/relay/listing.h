// What the directory says of relays.
#pragma once

#include "dht/directory/peer_table.h"

namespace mosaic::relay {

// Up to `count` random ones that are wanted, from as many areas as they can be.
std::vector<dht::PeerInfo> draw_relays(const dht::PeerTable& peers, Random& random, size_t count,
                                       const std::function<bool(const dht::PeerRow&)>& is_wanted);

std::optional<Ipv6Host> ipv6_host_at(const dht::PeerTable& peers, Address relay);

}  // namespace mosaic::relay
