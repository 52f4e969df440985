// Relays and their clients, in a simulated cluster.
#pragma once

#include <map>

#include "relay/finder.h"
#include "relay/relay.h"
#include "tests/simulator/cluster.h"

namespace mosaic::simulator {

// Starts a peer of the cluster again, as a relay. Only this may crash it.
class RelayAt {
 public:
  RelayAt(simulated::World& world, Cluster& cluster, Peer& at);
  ~RelayAt() { crash(); }

  void crash();

  Peer& peer;
  std::optional<relay::SharedPort> port;
  std::optional<relay::Relay> relay;

 private:
  Cluster& cluster_;
  uint16_t ports_opened_ = 0;
};

// A client behind a router, which has a flow for each address that it has sent to in the last 30 s.
class HomeClient final : private Network {
 public:
  HomeClient(simulated::Host& on, std::vector<Address> contacts, bool uses_relays = true,
             const transport::NetworkSecret& secret = Cluster::kSecret);
  ~HomeClient() override;

  size_t most_flows() const { return most_flows_; }
  // Zero if it has none.
  Address relay() const { return port->seat() ? port->seat()->relay.address : Address(); }

  simulated::Host& host;
  std::optional<relay::ClientPort> port;
  std::optional<Runtime> runtime;
  std::optional<search::Node> node;
  std::optional<relay::Finder> finder;

 private:
  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { host.runtime().network.set_receiver(std::move(receiver)); }
  Duration waited() const override { return host.runtime().network.waited(); }

  std::map<Address, Time> flows_;
  size_t most_flows_ = 0;
};

}  // namespace mosaic::simulator
