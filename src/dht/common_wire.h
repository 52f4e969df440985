#pragma once

#include "dht/common.pb.h"
#include "dht/peer_info.h"

namespace mosaic::dht {

wire::Range to_wire(Range range);
wire::Peer to_wire(const PeerInfo& peer);

Range from_wire(const wire::Range& range);
PeerInfo from_wire(const wire::Peer& peer);

}  // namespace mosaic::dht
