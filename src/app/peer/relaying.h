// A real peer's part in relaying, if it has one. journal/relays.md
#pragma once

#include <memory>
#include <optional>

#include "app/peer/dialer.h"
#include "app/peer/door.h"
#include "app/peer/peer.h"
#include "relay/finder.h"
#include "relay/relay.h"

namespace mosaic::real {
class Entrances;
}

namespace mosaic::app {

// The layers between a peer's socket and its node. One that neither relays nor may need a relay has only the door.
class NodePorts {
 public:
  // `settings.node` must have its address. The node uses `standby_port` in place of the door, unless that is null.
  NodePorts(real::Process& process, transport::Versions& versions, Network* standby_port, const Invite& invite,
            const PeerSettings& settings);
  ~NodePorts();

  Door& door() { return door_; }
  Network& for_node() { return *for_node_; }

 private:
  friend class Relaying;

  std::unique_ptr<real::Entrances> entrances_;
  Door door_;
  // Null while there is no node.
  const dht::PeerTable* peers_ = nullptr;
  std::optional<Dialer> dialer_;
  std::optional<relay::SharedPort> of_relay_;
  std::optional<relay::ClientPort> of_client_;
  Network* for_node_;
};

// Build it after the node.
class Relaying {
 public:
  Relaying(real::Process& process, NodePorts& ports, search::Node& node, const PeerSettings& settings);
  ~Relaying() { ports_.peers_ = nullptr; }

  Way way() const { return ports_.dialer_ ? ports_.dialer_->way() : Way::udp; }
  // The relay that this client asks through.
  std::optional<Address> used_relay() const;
  // Null unless this peer is one.
  const relay::Relay* own_relay() const { return relay_ ? &*relay_ : nullptr; }

 private:
  NodePorts& ports_;
  std::optional<relay::Relay> relay_;
  std::optional<relay::Finder> finder_;
};

}  // namespace mosaic::app
