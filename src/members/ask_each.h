#pragma once

#include "dht/peer_info.h"

namespace mosaic::members {

// Sends each peer an empty request, a few hundred at a time. `take` gets the replies that come.
Task<> ask_each(Clock* clock, transport::Rpc* rpc, std::vector<dht::PeerInfo> peers, transport::Method method,
                std::function<void(const dht::PeerInfo&, std::string_view reply)> take);

}  // namespace mosaic::members
