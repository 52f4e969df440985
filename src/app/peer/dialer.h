#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "relay/way.h"
#include "runtime/ipv6.h"
#include "runtime/network.h"

namespace boost::asio {
class io_context;
}

namespace mosaic::real {
class DatagramStream;
class PlainSocket;
}  // namespace mosaic::real

namespace mosaic::app {

using relay::Way;

// A client's port. While nothing answers there, it also tries the other entrances that relays have, and then keeps to
// the best way that works. Peers go by their IPv4 addresses on all of them. journal/relays.md
class Dialer final : public Network {
 public:
  using Ipv6Lookup = std::function<std::optional<Ipv6Host>(Address)>;

  Dialer(Clock& clock, boost::asio::io_context& io, Network& port, Ipv6Lookup ipv6_host_of);
  ~Dialer() override;

  Way way() const { return way_; }

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return arriving_by_ == Way::udp ? port_.waited() : Duration(); }
  void hold_sends() override { port_.hold_sends(); }
  void release_sends() override { port_.release_sends(); }

 private:
  struct Stream {
    std::unique_ptr<real::DatagramStream> connection;
    // When it was opened, or last brought anything.
    Time fresh_at;
  };

  Duration silence() const;
  void send_over_ipv6(Address to, std::string_view datagrams);
  void send_over_tcp(Address to, std::string_view datagrams);
  void close_stale_streams();
  void receive(Way way, Address from, std::string_view datagram);

  Clock& clock_;
  boost::asio::io_context& io_;
  Network& port_;
  const Ipv6Lookup ipv6_host_of_;
  Receiver receiver_;
  Way way_ = Way::udp;
  Way arriving_by_ = Way::udp;
  size_t unanswered_ = 0;
  Time silent_since_{};
  Time better_ways_due_{};
  std::unique_ptr<real::PlainSocket> ipv6_socket_;
  std::map<std::pair<Ipv6Host, uint16_t>, Address> called_over_ipv6_;
  std::map<Address, Stream> streams_;
  Timer tidying_{clock_};
};

}  // namespace mosaic::app
