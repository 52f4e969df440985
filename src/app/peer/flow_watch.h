// Tells when a holder's router has no room for the flows that other peers open to it. journal/relays.md
#pragma once

#include "app/peer/knocks.h"
#include "search/node.h"

namespace mosaic::app {

// Ends once that is proven: calls from a new port are lost, while the same peers answer at the holder's own.
// Until then it opens a flow every 15 s, if the holder has a router and the network is large enough to fill one.
Task<> until_router_is_full(Runtime* runtime, search::Node* node, Knocks* knocks, std::function<bool()> has_router);

}  // namespace mosaic::app
