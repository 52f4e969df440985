#pragma once

#include "members/card.h"
#include "members/lobby_port.h"
#include "runtime/on_network.h"
#include "transport/rpc.h"

namespace mosaic::members {

// Calls under the door key, for peers that may not share a traffic key. Former members have the door key too, so
// nothing here is believed without a signature or a box.
struct Lobby {
  static constexpr transport::Method kOrders{1, transport::Priority::write};
  static constexpr transport::Method kKey{2, transport::Priority::write};
  static constexpr transport::Method kRedeem{3, transport::Priority::write};
  static constexpr transport::Method kPassOn{4, transport::Priority::write};

  // Whoever receives at the runtime's network must offer datagrams to `port`.
  Lobby(const Runtime& of_peer, const Secret& door_key)
      : port(of_peer.network), runtime(on_network(of_peer, port)), rpc(runtime, door_key, Address()) {}

  LobbyPort port;
  Runtime runtime;
  transport::Rpc rpc;
};

}  // namespace mosaic::members
