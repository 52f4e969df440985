#include "runtime/real/datagram_stream.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "runtime/bytes.h"
#include "runtime/relayed.h"

namespace mosaic::real {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// About the replies to one search.
constexpr size_t kMostWaitingBytes = size_t{256} << 10;

}  // namespace

struct DatagramStream::State : std::enable_shared_from_this<State> {
  State(tcp::socket given, Receiver to) : socket(std::move(given)), receiver(std::move(to)) {}

  void begin() {
    error_code ignored;
    std::ignore = socket.set_option(tcp::no_delay(true), ignored);
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    is_connected = true;
    read_length();
    write_waiting();
  }

  void close() {
    error_code ignored;
    std::ignore = socket.close(ignored);
    is_closed = true;
  }

  // A handler that keeps this alive, and takes the next step unless the stream has ended.
  auto then(void (State::*step)()) {
    return [self = shared_from_this(), step](error_code error, auto... /*bytes*/) {
      error || self->is_closed ? self->close() : (*self.*step)();
    };
  }

  void read_length() {
    boost::asio::async_read(socket, boost::asio::buffer(&length, sizeof length), then(&State::read_datagram));
  }

  void read_datagram() {
    if (length == 0 || length > datagram.size()) {
      close();
      return;
    }
    boost::asio::async_read(socket, boost::asio::buffer(datagram, length), then(&State::deliver));
  }

  void deliver() {
    receiver({datagram.data(), length});
    read_length();
  }

  void write_waiting() {
    writing = std::exchange(waiting, {});
    if (!writing.empty()) {
      boost::asio::async_write(socket, boost::asio::buffer(writing), then(&State::write_waiting));
    }
  }

  tcp::socket socket;
  Receiver receiver;
  bool is_connected = false;
  bool is_closed = false;
  uint16_t length = 0;
  std::array<char, kMaxRelayedBytes> datagram{};
  std::string waiting;
  std::string writing;
};

DatagramStream::DatagramStream(tcp::socket connected, Receiver receiver)
    : state_(std::make_shared<State>(std::move(connected), std::move(receiver))) {
  state_->begin();
}

DatagramStream::DatagramStream(boost::asio::io_context& io, const tcp::endpoint& to, Receiver receiver)
    : state_(std::make_shared<State>(tcp::socket(io), std::move(receiver))) {
  state_->socket.async_connect(to, state_->then(&State::begin));
}

DatagramStream::~DatagramStream() { state_->close(); }

void DatagramStream::send(std::string_view datagrams) {
  if (state_->is_closed || state_->waiting.size() >= kMostWaitingBytes) {
    return;
  }
  for_each_datagram(datagrams, [this](std::string_view datagram) {
    append(state_->waiting, static_cast<uint16_t>(datagram.size()));
    state_->waiting += datagram;
  });
  if (state_->is_connected && state_->writing.empty()) {
    state_->write_waiting();
  }
}

bool DatagramStream::is_closed() const { return state_->is_closed; }

}  // namespace mosaic::real
