#include "app/http/server.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <list>

#include "app/asio_completion.h"
#include "runtime/future.h"

namespace mosaic::app {

namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using Parser = http::request_parser<http::string_body>;

// Beast reads 512 bytes at a time into a buffer with no room reserved.
constexpr size_t kHeaderReadBytes = 2048;
// Also the buffer's limit, which alone bounds a chunk's first line and the trailer. Beast throws on a field of 64 KiB.
constexpr size_t kBodyReadBytes = size_t{60} * 1024;
constexpr size_t kSmallBodyBytes = size_t{1} << 20;
constexpr Duration kAcceptPause = 100ms;

HttpRequest head_of(const Parser& parser) {
  const auto& message = parser.get();
  const std::string_view target = message.target();
  const size_t mark = std::min(target.find('?'), target.size());
  return {.method = message.method_string(),
          .path = std::string(target.substr(0, mark)),
          .query = std::string(target.substr(std::min(mark + 1, target.size()))),
          .host = message[http::field::host],
          .origin = message[http::field::origin],
          .fetch_site = message["Sec-Fetch-Site"],
          .authorization = message[http::field::authorization],
          .content_type = message[http::field::content_type]};
}

std::string serialize(const HttpResponse& response, bool keep_alive, bool with_body) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n"
      "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n{}\r\n{}",
      response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.media_type, response.body.size(), keep_alive ? "keep-alive" : "close", response.headers,
      with_body ? std::string_view(response.body) : "");
}

// The kernel counts this in ticks, of up to 10 ms.
Duration time_since_last_arrival(tcp::socket& socket) {
  constexpr Duration kLongestTick = 10ms;
  tcp_info state{};
  socklen_t size = sizeof state;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &state, &size);
  const Duration waited = std::chrono::milliseconds(state.tcpi_last_data_recv);
  return waited > kLongestTick ? waited : 0us;
}

Failure too_large(const BodyLimit& limit) {
  return {Failure::Kind::too_large, fmt::format("the body is over the limit of {} bytes{}", limit.bytes, limit.advice)};
}

// What a server's connections share.
struct Shared {
  Clock& clock;
  HttpService& service;
  HttpLimits limits;
  size_t body_bytes_held = 0;
};

class Connection {
 public:
  Connection(Shared& shared, tcp::socket socket) : shared_(shared), socket_(std::move(socket)) {
    ErrorCode ignored;
    ignored = socket_.set_option(tcp::no_delay(true), ignored);
    ignored = socket_.non_blocking(true, ignored);
  }

  Task<> serve() {
    while (co_await serve_request()) {
    }
  }

  // Answers without reading the rest of the request. Closing with unread bytes would reset the connection and could
  // destroy the answer, so they are discarded for a while.
  Task<> refuse_and_close(Failure failure) {
    co_await send(serialize(HttpResponse::of(failure), false, true));
    ErrorCode error;
    error = socket_.shutdown(tcp::socket::shutdown_send, error);
    buffer_.clear();
    allow(shared_.limits.stall_time);
    while (!error && shared_.clock.now() < deadline_) {
      error = co_await Completion([&](auto done) { socket_.async_read_some(buffer_.prepare(kBodyReadBytes), done); });
    }
  }

  // One timer for all connections calls this: a timer for each read would cost system calls on every search.
  void stop_if_stalled(Time now) {
    if (now > deadline_) {
      ErrorCode ignored;
      ignored = socket_.cancel(ignored);
    }
  }

 private:
  void allow(Duration time) { deadline_ = shared_.clock.now() + time; }

  // Whether the connection may take another request.
  Task<bool> serve_request() {
    parser_.emplace();
    parser_->header_limit(shared_.limits.header_bytes);
    parser_->body_limit(UINT64_MAX);
    buffer_.shrink_to_fit();
    buffer_.reserve(kHeaderReadBytes);
    allow(shared_.limits.idle_time);
    if (const ErrorCode error =
            co_await Completion([&](auto done) { http::async_read_header(socket_, buffer_, *parser_, done); })) {
      if (error == http::error::header_limit) {
        co_await refuse_and_close(
            {Failure::Kind::too_large,
             fmt::format("the URL and headers are over the limit of {} bytes", shared_.limits.header_bytes)});
      } else if (parser_->got_some()) {
        co_await refuse_and_close(bad_request("this is not a whole HTTP/1.1 request: " + error.message()));
      }
      co_return false;
    }

    HttpRequest request = head_of(*parser_);
    const bool with_body = request.method != "HEAD";
    const Outcome<BodyLimit> limit = shared_.service.screen(request);
    // Reading the small body of a refused request keeps the connection usable.
    const bool worth_reading = limit || !expects_continue();
    const std::optional<Failure> unread =
        worth_reading ? co_await read_body(limit ? *limit : BodyLimit{.bytes = kSmallBodyBytes}) : limit.failure();
    if (unread) {
      parser_.reset();
      release_body();
      co_await refuse_and_close(limit ? *unread : limit.failure());
      co_return false;
    }

    const bool keep_alive = parser_->keep_alive();
    request.body = std::move(parser_->get().body());
    request.waited = time_since_last_arrival(socket_);
    deadline_ = Time::max();
    const HttpResponse response =
        limit ? co_await shared_.service.answer(std::move(request)) : HttpResponse::of(limit.failure());
    release_body();
    const bool sent = co_await send(serialize(response, keep_alive, with_body));
    if (response.afterwards) {
      response.afterwards();
    }
    co_return sent&& keep_alive;
  }

  bool expects_continue() const { return boost::beast::iequals(parser_->get()[http::field::expect], "100-continue"); }

  // Counts a body of this size against the limits.
  std::optional<Failure> hold_body(uint64_t bytes, const BodyLimit& limit) {
    if (bytes > limit.bytes) {
      return too_large(limit);
    }
    release_body();
    const size_t room = bytes <= kSmallBodyBytes ? shared_.limits.body_bytes : shared_.limits.body_bytes / 8 * 7;
    if (shared_.body_bytes_held + bytes > room) {
      return Failure{Failure::Kind::busy, "this peer is receiving as many uploads as it can hold; try again shortly"};
    }
    body_bytes_held_ = bytes;
    shared_.body_bytes_held += bytes;
    return std::nullopt;
  }

  void release_body() { shared_.body_bytes_held -= std::exchange(body_bytes_held_, 0); }

  Task<std::optional<Failure>> read_body(BodyLimit limit) {
    if (parser_->is_done()) {
      co_return std::nullopt;
    }
    const uint64_t announced = parser_->content_length().value_or(0);
    std::optional<Failure> failure = hold_body(announced, limit);
    if (!failure && expects_continue()) {
      co_await send("HTTP/1.1 100 Continue\r\n\r\n");
    }
    parser_->eager(true);
    // One read may take in any number of chunks.
    parser_->body_limit(limit.bytes);
    buffer_.reserve(kBodyReadBytes);
    while (!failure && !parser_->is_done()) {
      allow(shared_.limits.stall_time);
      if (const ErrorCode error =
              co_await Completion([&](auto done) { http::async_read_some(socket_, buffer_, *parser_, done); })) {
        if (error == http::error::body_limit) {
          co_return too_large(limit);
        }
        co_return bad_request(fmt::format("the body was cut off or malformed after {} bytes; send it again",
                                          parser_->get().body().size()));
      }
      failure = hold_body(std::max<uint64_t>(announced, parser_->get().body().size()), limit);
    }
    co_return failure;
  }

  Task<bool> send(std::string bytes) {
    for (std::string_view rest = bytes; !rest.empty();) {
      ErrorCode error;
      rest.remove_prefix(socket_.write_some(asio::buffer(rest), error));
      if (error == asio::error::would_block) {
        allow(shared_.limits.stall_time);
        error = co_await Completion([&](auto done) { socket_.async_wait(tcp::socket::wait_write, done); });
      }
      if (error) {
        co_return false;
      }
    }
    co_return true;
  }

  Shared& shared_;
  tcp::socket socket_;
  boost::beast::flat_buffer buffer_{kBodyReadBytes};
  std::optional<Parser> parser_;
  size_t body_bytes_held_ = 0;
  Time deadline_ = Time::max();
};

class Connections {
 public:
  explicit Connections(const Shared& shared) : shared_(shared) { tasks_.spawn(stop_stalled()); }

  bool full() const { return open_.size() >= shared_.limits.connections + kMaxRefusals; }
  void add(tcp::socket socket) { tasks_.spawn(run(open_.emplace(open_.end(), shared_, std::move(socket)))); }

 private:
  // Connections that are being told `busy`. Past these, new ones wait in the kernel's queue.
  static constexpr size_t kMaxRefusals = 64;

  Task<> run(std::list<Connection>::iterator connection) {
    if (open_.size() <= shared_.limits.connections) {
      co_await connection->serve();
    } else {
      co_await connection->refuse_and_close(
          {Failure::Kind::busy,
           fmt::format("this peer is at its limit of {} connections", shared_.limits.connections)});
    }
    open_.erase(connection);
  }

  Task<> stop_stalled() {
    for (;;) {
      co_await Sleep(shared_.clock, shared_.limits.stall_time / 2);
      const Time now = shared_.clock.now();
      for (Connection& connection : open_) {
        connection.stop_if_stalled(now);
      }
    }
  }

  Shared shared_;
  std::list<Connection> open_;
  TaskScope tasks_;
};

// Taking one for each round of a busy loop would leave the rest in a queue that admission cannot see.
void accept_waiting(tcp::acceptor& acceptor, Connections& connections) {
  for (ErrorCode error; !error && !connections.full();) {
    if (tcp::socket socket = acceptor.accept(error); !error) {
      connections.add(std::move(socket));
    }
  }
}

}  // namespace

struct HttpServer::Listener {
  Clock& clock;
  HttpLimits limits;
  tcp::acceptor acceptor;
};

HttpServer::HttpServer(asio::io_context& io, Clock& clock, Address address, HttpLimits limits) {
  try {
    listener_ = std::make_unique<Listener>(
        Listener{clock, limits, tcp::acceptor(io, {asio::ip::address_v4(address.host), address.port})});
    listener_->acceptor.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve HTTP on {}: {}. Choose another address with --http",
                                         address.text(), error.code().message()));
  }
}

HttpServer::~HttpServer() = default;

Address HttpServer::address() const {
  const tcp::endpoint bound = listener_->acceptor.local_endpoint();
  return {bound.address().to_v4().to_uint(), bound.port()};
}

Task<> HttpServer::serve(HttpService* service) {
  Connections connections({listener_->clock, *service, listener_->limits});
  for (;;) {
    tcp::socket socket(listener_->acceptor.get_executor());
    if (connections.full() || co_await Completion([&](auto done) { listener_->acceptor.async_accept(socket, done); })) {
      co_await Sleep(listener_->clock, kAcceptPause);
    } else {
      connections.add(std::move(socket));
      accept_waiting(listener_->acceptor, connections);
    }
  }
}

}  // namespace mosaic::app
