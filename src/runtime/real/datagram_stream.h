#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string_view>

namespace mosaic::real {

// Datagrams over TCP, each after its length in two bytes. It closes at any error. It may be destroyed at any moment.
class DatagramStream {
 public:
  using Receiver = std::function<void(std::string_view datagram)>;

  DatagramStream(boost::asio::ip::tcp::socket connected, Receiver receiver);
  // What is sent meanwhile waits for the connection.
  DatagramStream(boost::asio::io_context& io, const boost::asio::ip::tcp::endpoint& to, Receiver receiver);
  ~DatagramStream();

  // As Network::send. They are lost if too much is waiting.
  void send(std::string_view datagrams);
  bool is_closed() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace mosaic::real
