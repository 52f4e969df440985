#include "dht/common_wire.h"

#include <algorithm>

namespace mosaic::dht {

wire::Range to_wire(Range range) {
  wire::Range out;
  out.set_first(static_cast<uint64_t>(range.first));
  out.set_depth(range.depth);
  return out;
}

wire::Peer to_wire(const PeerInfo& peer) {
  wire::Peer out;
  out.set_id(static_cast<uint64_t>(peer.id));
  out.set_incarnation(static_cast<uint64_t>(peer.incarnation));
  out.set_address(peer.address.packed());
  out.set_machine(peer.machine);
  out.set_region(peer.region);
  out.set_area(peer.area);
  out.set_is_established(peer.is_established);
  out.set_is_part_time(peer.is_part_time);
  return out;
}

Range from_wire(const wire::Range& range) {
  return Range::around(Key{range.first()}, std::min<uint32_t>(range.depth(), Range::kMaxDepth));
}

PeerInfo from_wire(const wire::Peer& peer) {
  return {PeerId{peer.id()},
          Incarnation{peer.incarnation()},
          Address::unpack(peer.address()),
          peer.machine(),
          peer.region(),
          peer.area(),
          peer.is_established(),
          peer.is_part_time()};
}

}  // namespace mosaic::dht
