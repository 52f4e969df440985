#pragma once

#include <map>
#include <optional>

#include "runtime/ipv6.h"
#include "runtime/real/datagram_stream.h"
#include "runtime/real/plain_socket.h"
#include "runtime/runtime.h"

namespace mosaic::real {

// A port that also takes datagrams over TCP, and over UDP at an IPv6 address, both under the port's own number.
// Such a caller appears at an address in 240.0.0.0/4, which the Internet does not route, and is answered there.
class Entrances final : public Network {
 public:
  static constexpr size_t kMostCallers = 128;
  static constexpr size_t kMostCallersOfOneHost = 16;

  // `own` is the port's. An entrance that cannot be opened is logged, and left out.
  Entrances(Runtime& runtime, boost::asio::io_context& io, Address own, std::optional<Ipv6Host> ipv6_host);
  ~Entrances() override { port_.set_receiver({}); }

  // Nothing unless that entrance is open.
  std::optional<Ipv6Host> ipv6_host() const { return ipv6_host_; }

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return is_from_port_ ? port_.waited() : Duration(); }
  void hold_sends() override { port_.hold_sends(); }
  void release_sends() override { port_.release_sends(); }

 private:
  struct Caller {
    // Null if it calls over IPv6.
    std::unique_ptr<DatagramStream> stream;
    PlainSocket::Endpoint endpoint;
    Time came_at;
    // Only those who have a key of the network are answered, so the others are the first to make room.
    Time answered_at = Time::min();
  };

  void await_connection();
  void admit(boost::asio::ip::tcp::socket connection);
  void receive_over_ipv6(const PlainSocket::Endpoint& from, std::string_view datagram);
  // Makes room for it.
  Caller& add_caller(Address alias);
  void deliver(Address from, std::string_view datagram, bool is_from_port);

  Clock& clock_;
  Network& port_;
  // So that nobody can choose another's alias.
  const uint64_t seed_;
  Receiver receiver_;
  bool is_from_port_ = true;
  std::map<Address, Caller> callers_;
  std::optional<Ipv6Host> ipv6_host_;
  std::optional<PlainSocket> ipv6_socket_;
  // A wait that has ended is not cancelled with it.
  std::shared_ptr<boost::asio::ip::tcp::acceptor> acceptor_;
  Timer pause_{clock_};
};

}  // namespace mosaic::real
