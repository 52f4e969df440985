#include "runtime/real/plain_socket.h"

#include <boost/asio/ip/v6_only.hpp>

#include "runtime/relayed.h"

namespace mosaic::real {
namespace {

using boost::asio::ip::udp;

// For the replies to a wide search, which come together.
constexpr int kBufferBytes = 1 << 20;

class SidePort final : public Network {
 public:
  SidePort(boost::asio::io_context& io, uint32_t host)
      : socket_(io, endpoint_of({host, 0}), [this](const udp::endpoint& from, std::string_view datagram) {
          if (receiver_) {
            receiver_({from.address().to_v4().to_uint(), from.port()}, datagram);
          }
        }) {}

  void send(Address to, std::string_view datagrams) override { socket_.send(endpoint_of(to), datagrams); }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return {}; }

 private:
  static udp::endpoint endpoint_of(Address address) {
    return {boost::asio::ip::address_v4(address.host), address.port};
  }

  Receiver receiver_;
  PlainSocket socket_;
};

}  // namespace

struct PlainSocket::State {
  udp::socket socket;
  Receiver receiver;
  Endpoint from{};
  std::array<char, kMaxRelayedBytes> buffer{};
};

PlainSocket::PlainSocket(boost::asio::io_context& io, const Endpoint& local, Receiver receiver)
    : state_(std::make_shared<State>(udp::socket(io, local.protocol()), std::move(receiver))) {
  udp::socket& socket = state_->socket;
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  if (local.address().is_v6()) {
    socket.set_option(boost::asio::ip::v6_only(true));
  }
  socket.set_option(udp::socket::receive_buffer_size(kBufferBytes));
  socket.non_blocking(true);
  socket.bind(local);
  await_datagram(state_);
}

PlainSocket::~PlainSocket() {
  boost::system::error_code ignored;
  std::ignore = state_->socket.close(ignored);
}

void PlainSocket::send(const Endpoint& to, std::string_view datagrams) {
  for_each_datagram(datagrams, [&](std::string_view datagram) {
    boost::system::error_code lost;
    state_->socket.send_to(boost::asio::buffer(datagram), to, 0, lost);
  });
}

void PlainSocket::await_datagram(const std::shared_ptr<State>& state) {
  state->socket.async_receive_from(boost::asio::buffer(state->buffer), state->from,
                                   [state](boost::system::error_code error, size_t bytes) {
                                     if (!error && state->socket.is_open()) {
                                       state->receiver(state->from, {state->buffer.data(), bytes});
                                     }
                                     if (state->socket.is_open()) {
                                       await_datagram(state);
                                     }
                                   });
}

std::unique_ptr<Network> open_side_port(boost::asio::io_context& io, uint32_t host) {
  try {
    return std::make_unique<SidePort>(io, host);
  } catch (const boost::system::system_error&) {
    return nullptr;
  }
}

}  // namespace mosaic::real
