#include "tests/relay/cast.h"

#include "runtime/on_network.h"

namespace mosaic::simulator {
namespace {

constexpr Duration kFlowLife = 30s;

class SidePort final : public Network {
 public:
  SidePort(simulated::Fabric& fabric, simulated::Host& host, Address address) : fabric_(fabric), address_(address) {
    fabric.attach(address, [this](Address from, std::string_view datagram) { receiver_(from, datagram); },
                  {.own = &host.line()});
  }
  ~SidePort() override { fabric_.detach(address_); }

  void send(Address to, std::string_view datagrams) override { fabric_.send(address_, to, datagrams); }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return {}; }

 private:
  simulated::Fabric& fabric_;
  Address address_;
  Receiver receiver_;
};

}  // namespace

RelayAt::RelayAt(simulated::World& world, Cluster& cluster, Peer& at) : peer(at), cluster_(cluster) {
  cluster.crash(peer);
  peer.runtime.emplace(on_network(peer.host.runtime(), port.emplace(peer.host.runtime().network)));
  cluster.start(peer);
  const auto open_port = [this, &world] {
    const Address own = peer.host.address();
    const auto number = static_cast<uint16_t>(own.port + ++ports_opened_);
    return std::make_unique<SidePort>(world.fabric(), peer.host, Address{own.host, number});
  };
  dht::Directory& directory = peer.node->dht().directory();
  relay.emplace(peer.host.clock(), *port, peer.node->rpc(), directory.peers(), open_port);
  directory.declare_relaying(std::nullopt);
}

void RelayAt::crash() {
  if (relay) {
    relay.reset();
    cluster_.crash(peer);
    peer.runtime.reset();
    port.reset();
  }
}

HomeClient::HomeClient(simulated::Host& on, std::vector<Address> contacts, bool uses_relays,
                       const transport::NetworkSecret& secret)
    : host(on) {
  runtime.emplace(on_network(host.runtime(), port.emplace(host.clock(), static_cast<Network&>(*this))));
  host.clock().set_cost_of_reading(1us);
  node.emplace(*runtime,
               search::NodeOptions{.secret = secret,
                                   .address = {0, host.address().port},
                                   .dht = {.machine = host.address().text(), .contacts = contacts, .client_only = true},
                                   .store = ClusterOptions().store});
  if (uses_relays) {
    finder.emplace(relay::Finder::Client{*runtime, *port, node->rpc(), node->dht().directory().peers(),
                                         node->dht().admission(), contacts, [](Address /*relay*/) { return true; }});
  }
}

HomeClient::~HomeClient() {
  host.crash([this] {
    finder.reset();
    node.reset();
    port.reset();
  });
}

void HomeClient::send(Address to, std::string_view datagrams) {
  const Time now = host.clock().now();
  std::erase_if(flows_, [now](const auto& flow) { return flow.second + kFlowLife < now; });
  flows_[to] = now;
  most_flows_ = std::max(most_flows_, flows_.size());
  host.runtime().network.send(to, datagrams);
}

}  // namespace mosaic::simulator
