// A real peer's part in relaying, if it has one. docs/relays.md
#pragma once

#include <memory>
#include <optional>

#include "app/peer/peer.h"
#include "relay/finder.h"
#include "relay/relay.h"

namespace mosaic::app {

// What a node's network is made of. A peer that neither relays nor may need a relay has the port as it is.
class RelayPorts {
 public:
  // `settings.node` must have its address and contacts.
  RelayPorts(Clock& clock, Network& port, const PeerSettings& settings);

  Network& for_node() { return *for_node_; }

 private:
  friend class Relaying;

  std::optional<relay::SharedPort> of_relay_;
  std::optional<relay::ClientPort> of_client_;
  Network* for_node_;
};

// Build it after the node.
class Relaying {
 public:
  Relaying(real::Process& process, RelayPorts& ports, search::Node& node, const PeerSettings& settings);

  // The relay that this client asks through.
  std::optional<Address> used_relay() const;
  // Null unless this peer is one.
  const relay::Relay* own_relay() const { return relay_ ? &*relay_ : nullptr; }

 private:
  RelayPorts& ports_;
  std::optional<relay::Relay> relay_;
  std::optional<relay::Finder> finder_;
};

}  // namespace mosaic::app
