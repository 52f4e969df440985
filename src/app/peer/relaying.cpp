#include "app/peer/relaying.h"

#include "app/peer/addresses.h"
#include "relay/listing.h"
#include "runtime/real/entrances.h"

namespace mosaic::app {

namespace {

// Behind a router, its clients' flows would only fill another household's table.
bool can_relay(const PeerSettings& settings) {
  const uint64_t upload = settings.max_upload.value_or(0);
  return !settings.no_relay && !settings.node.dht.client_only && is_own_and_public(settings.node.address) &&
         (upload == 0 || upload >= 2 * relay::kQuotaBytesPerSecond);
}

bool may_need_relay(const PeerSettings& settings) {
  return !settings.no_relay && settings.node.dht.client_only && !is_loopback(settings.node.address);
}

bool has_router_towards(Address other) { return is_local({own_host_towards(other)}); }

}  // namespace

NodePorts::NodePorts(real::Process& process, transport::Versions& versions, Network* standby_port, const Invite& invite,
                     const PeerSettings& settings)
    : entrances_(can_relay(settings) ? std::make_unique<real::Entrances>(process.runtime(), process.io(),
                                                                         settings.node.address, own_ipv6_host())
                                     : nullptr),
      door_(entrances_ ? *entrances_ : process.runtime().network, versions),
      for_node_(standby_port != nullptr ? standby_port : &door_.for_node()) {
  if (entrances_) {
    for_node_ = &of_relay_.emplace(*for_node_);
  } else if (may_need_relay(settings)) {
    const auto ipv6_host_of = [this, invite](Address relay) {
      const std::optional<Ipv6Host> listed = peers_ != nullptr ? relay::ipv6_host_at(*peers_, relay) : std::nullopt;
      return listed ? listed : invite.ipv6_host_of(relay);
    };
    Clock& clock = process.runtime().clock;
    for_node_ = &of_client_.emplace(clock, dialer_.emplace(clock, process.io(), *for_node_, ipv6_host_of));
  }
}

NodePorts::~NodePorts() = default;

Relaying::Relaying(real::Process& process, NodePorts& ports, search::Node& node, const PeerSettings& settings)
    : ports_(ports) {
  dht::Directory& directory = node.dht().directory();
  ports.peers_ = &directory.peers();
  if (ports.of_relay_) {
    const auto open_port = [&process, host = settings.node.address.host] {
      return real::open_side_port(process.io(), host);
    };
    relay_.emplace(process.runtime().clock, *ports.of_relay_, node.rpc(), directory.peers(), open_port);
    directory.declare_relaying(ports.entrances_->ipv6_host());
    if (const uint64_t upload = settings.max_upload.value_or(0); upload != 0) {
      node.rpc().limit_upload(upload - relay::kQuotaBytesPerSecond);
    }
  } else if (ports.of_client_) {
    finder_.emplace(relay::Finder::Client{process.runtime(), *ports.of_client_, node.rpc(), directory.peers(),
                                          node.dht().admission(), settings.node.dht.contacts, has_router_towards,
                                          [this] { return way(); }});
  }
}

std::optional<Address> Relaying::used_relay() const {
  const std::optional<relay::ClientPort>& port = ports_.of_client_;
  return port && port->seat() ? std::optional(port->seat()->relay.address) : std::nullopt;
}

}  // namespace mosaic::app
