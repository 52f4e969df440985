#pragma once

#include <boost/asio/ip/udp.hpp>
#include <functional>
#include <memory>
#include <string_view>

#include "runtime/network.h"

namespace mosaic::real {

// A UDP socket of either family that takes one datagram at a time, and so needs little memory. It may be destroyed at
// any moment, also by its receiver.
class PlainSocket {
 public:
  using Endpoint = boost::asio::ip::udp::endpoint;
  using Receiver = std::function<void(const Endpoint& from, std::string_view datagram)>;

  // Throws boost::system::system_error.
  PlainSocket(boost::asio::io_context& io, const Endpoint& local, Receiver receiver);
  ~PlainSocket();

  // As Network::send.
  void send(const Endpoint& to, std::string_view datagrams);

 private:
  struct State;
  static void await_datagram(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

// A port that the kernel chooses, on that host of this machine. Null if none is to be had.
std::unique_ptr<Network> open_side_port(boost::asio::io_context& io, uint32_t host);

}  // namespace mosaic::real
