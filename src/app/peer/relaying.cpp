#include "app/peer/relaying.h"

#include "app/peer/addresses.h"
#include "runtime/real/plain_socket.h"

namespace mosaic::app {

namespace {

// Behind a router, its clients' flows would only fill another household's table.
bool can_relay(const PeerSettings& settings) {
  const Address own = settings.node.address;
  const uint64_t upload = settings.max_upload.value_or(0);
  return !settings.node.dht.client_only && own.host != kAnyHost && !is_local(own) && is_this_machine(own) &&
         (upload == 0 || upload >= 2 * relay::kQuotaBytesPerSecond);
}

bool may_need_relay(const PeerSettings& settings) {
  return settings.node.dht.client_only && !is_loopback(settings.node.address);
}

bool has_router_towards(Address other) { return is_local({own_host_towards(other)}); }

}  // namespace

RelayPorts::RelayPorts(Clock& clock, Network& port, const PeerSettings& settings) : for_node_(&port) {
  if (!settings.no_relay && can_relay(settings)) {
    for_node_ = &of_relay_.emplace(port);
  } else if (!settings.no_relay && may_need_relay(settings)) {
    for_node_ = &of_client_.emplace(clock, port);
  }
}

Relaying::Relaying(real::Process& process, RelayPorts& ports, search::Node& node, const PeerSettings& settings)
    : ports_(ports) {
  dht::Directory& directory = node.dht().directory();
  if (ports.of_relay_) {
    const auto open_port = [&process, host = settings.node.address.host] {
      return real::open_side_port(process.io(), host);
    };
    relay_.emplace(process.runtime().clock, *ports.of_relay_, node.rpc(), directory.peers(), open_port);
    directory.declare_relaying(std::nullopt);
    if (const uint64_t upload = settings.max_upload.value_or(0); upload != 0) {
      node.rpc().limit_upload(upload - relay::kQuotaBytesPerSecond);
    }
  } else if (ports.of_client_) {
    finder_.emplace(relay::Finder::Client{process.runtime(), *ports.of_client_, node.rpc(), directory.peers(),
                                          node.dht().admission(), settings.node.dht.contacts, has_router_towards});
  }
}

std::optional<Address> Relaying::used_relay() const {
  const std::optional<relay::ClientPort>& port = ports_.of_client_;
  return port && port->seat() ? std::optional(port->seat()->relay.address) : std::nullopt;
}

}  // namespace mosaic::app
