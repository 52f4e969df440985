#include "app/http/server.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <list>
#include <map>

#include "app/asio_completion.h"
#include "app/http/room.h"
#include "app/peer/addresses.h"
#include "runtime/future.h"

namespace mosaic::app {

namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using Parser = http::request_parser<http::string_body>;

constexpr size_t kHeaderReadBytes = 2048;
// Also the buffer's limit, which alone bounds a chunk's first line and the trailer. Beast throws on a field of 64 KiB.
constexpr size_t kBodyReadBytes = size_t{60} * 1024;
constexpr size_t kSmallBodyBytes = size_t{1} << 20;
// An answer this small is always sent, so that slow readers of large ones do not turn writes that succeeded into busy.
constexpr size_t kFreeAnswerBytes = size_t{16} * 1024;
constexpr Duration kAcceptPause = 100ms;
// At the limit, a connection whose client is so slow gives way to a new one from the same address.
constexpr Duration kStaleAfter = 1s;
// The kernel counts the time since an arrival in ticks.
constexpr Duration kLongestTick = 10ms;

Address address_of(const tcp::endpoint& end) { return {end.address().to_v4().to_uint(), end.port()}; }

HttpRequest head_of(const Parser& parser, Address client) {
  const auto& message = parser.get();
  const std::string_view target = message.target();
  const size_t mark = std::min(target.find('?'), target.size());
  // Some proxies add a line of their own.
  const auto [first_forwarded, end_of_forwarded] = message.equal_range("X-Forwarded-For");
  return {.client = client,
          .method = message.method_string(),
          .path = std::string(target.substr(0, mark)),
          .query = std::string(target.substr(std::min(mark + 1, target.size()))),
          .host = message[http::field::host],
          .origin = message[http::field::origin],
          .fetch_site = message["Sec-Fetch-Site"],
          .authorization = message[http::field::authorization],
          .content_type = message[http::field::content_type],
          .not_after = message["Mosaic-Not-After"],
          .try_id = message["Mosaic-Try"],
          .forwarded_for = first_forwarded == end_of_forwarded ? "" : std::prev(end_of_forwarded)->value()};
}

std::string serialize_head(const HttpResponse& response, bool keep_alive, std::string_view common_headers) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n"
      "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n{}{}\r\n",
      response.status, std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
      response.media_type, response.bytes().size(), keep_alive ? "keep-alive" : "close", common_headers,
      response.headers);
}

bool has_hung_up(tcp::socket& socket) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP};
  return !socket.is_open() || poll(&watched, 1, 0) > 0;
}

Duration time_since_last_arrival(tcp::socket& socket) {
  tcp_info state{};
  socklen_t size = sizeof state;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &state, &size);
  return std::chrono::milliseconds(state.tcpi_last_data_recv);
}

// What a server's connections share.
struct Shared {
  Clock& clock;
  HttpService& service;
  HttpLimits limits;
  Room places{clock, limits.connections, 1, kStaleAfter};
  Room bodies{clock, limits.body_bytes, kSmallBodyBytes};
  Room answers{clock, limits.answer_bytes, kSmallBodyBytes};
};

class Connection {
 public:
  Connection(Shared& shared, tcp::socket socket) : shared_(shared), socket_(std::move(socket)) {
    ErrorCode ignored;
    ignored = socket_.set_option(tcp::no_delay(true), ignored);
    ignored = socket_.non_blocking(true, ignored);
    client_ = address_of(socket_.remote_endpoint(ignored));
    tenant_ = HttpRequest{.client = client_}.tenant();
  }

  Address client() const { return client_; }

  Task<> serve() {
    if (!place_.hold(tenant_, 1, opened_)) {
      is_refused_ = true;
      co_await refuse_and_close({Failure::Kind::busy, fmt::format("this peer is at its limit of {} connections",
                                                                  shared_.limits.connections)});
      co_return;
    }
    while (co_await serve_request()) {
    }
  }

  // It has had time to read its answer.
  bool is_a_lingering_refusal() const { return is_refused_ && shared_.clock.now() >= opened_ + kAcceptPause; }

  // What it awaits then fails.
  void close() {
    ErrorCode ignored;
    ignored = socket_.close(ignored);
    place_.release();
  }

  // Answers without reading the rest of the request. Closing with unread bytes would reset the connection and could
  // destroy the answer, so they are discarded for a while.
  Task<> refuse_and_close(Failure failure) {
    co_await respond(HttpResponse::of(failure), false, true);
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
  // Nothing while it is the client that waits.
  void await_client(std::optional<Time> since) {
    if (socket_.is_open() && !is_refused_) {
      place_.hold(tenant_, 1, since);
    }
  }

  void allow(Duration time) { deadline_ = shared_.clock.now() + time; }

  // For the next step of a transfer. The total is zero if it is not known.
  void allow_at_pace(Time began, size_t bytes_done, size_t total_bytes) {
    const double part = total_bytes == 0 ? 1 : static_cast<double>(bytes_done) / static_cast<double>(total_bytes);
    const auto earned = std::chrono::duration_cast<Duration>(shared_.limits.transfer_time * part);
    deadline_ = std::min(shared_.clock.now(), began + earned) + shared_.limits.stall_time;
  }

  // Beast's own limit bounds only what it has yet to parse, and its reading goes on until the head ends.
  Task<ErrorCode> read_head() {
    const HttpLimits& limits = shared_.limits;
    if (buffer_.size() > 0) {
      // Other connections get a turn between pipelined requests.
      co_await Completion([&](auto done) { asio::post(socket_.get_executor(), [done] { done({}); }); });
    }
    for (size_t parsed = 0;;) {
      ErrorCode error = http::error::need_more;
      if (buffer_.size() > 0) {
        const size_t used = parser_->put(buffer_.data(), error);
        buffer_.consume(used);
        parsed += used;
      }
      if (error && error != http::error::need_more) {
        co_return error;
      }
      const bool whole = parser_->is_header_done();
      if (parsed + (whole ? 0 : buffer_.size()) > limits.header_bytes ||
          std::cmp_greater(std::distance(parser_->get().begin(), parser_->get().end()), limits.header_lines)) {
        co_return http::error::header_limit;
      }
      if (whole) {
        co_return ErrorCode();
      }
      error = co_await Completion([&](auto done) {
        socket_.async_read_some(buffer_.prepare(kHeaderReadBytes), [this, done](ErrorCode result, size_t bytes) {
          buffer_.commit(bytes);
          done(result);
        });
      });
      if (error) {
        co_return error;
      }
    }
  }

  // Whether the connection may take another request.
  Task<bool> serve_request() {
    const Time ready_since = shared_.clock.now();
    const bool is_first = !std::exchange(has_served_, true);
    parser_.emplace();
    parser_->header_limit(shared_.limits.header_bytes);
    parser_->body_limit(UINT64_MAX);
    buffer_.shrink_to_fit();
    allow(shared_.limits.idle_time);
    await_client(ready_since);
    if (const ErrorCode error = co_await read_head()) {
      const bool got_some = parser_->got_some();
      parser_.reset();
      if (error == http::error::header_limit) {
        co_await refuse_and_close(
            {Failure::Kind::too_large, fmt::format("the URL and headers are over the limit of {} bytes or {} lines",
                                                   shared_.limits.header_bytes, shared_.limits.header_lines)});
      } else if (got_some) {
        co_await refuse_and_close(bad_request("this is not a whole HTTP/1.1 request: " + error.message()));
      }
      co_return false;
    }

    HttpRequest request = head_of(*parser_, client_);
    origin_ = request.origin;
    is_proxied_try_ = !request.try_id.empty() && !request.forwarded_for.empty();
    const bool with_body = request.method != "HEAD";
    const Outcome<BodyLimit> limit = shared_.service.screen(request);
    tenant_ = request.tenant();
    await_client(shared_.clock.now());
    // Reading the small body of a refused request keeps the connection usable.
    const bool worth_reading = limit || !expects_continue();
    const std::optional<Failure> unread =
        worth_reading ? co_await read_body(limit ? *limit : BodyLimit{.bytes = kSmallBodyBytes}) : limit.failure();
    if (const std::optional<Failure> refusal = limit ? unread : limit.failure();
        refusal && refusal->kind == Failure::Kind::busy) {
      shared_.service.note_busy(request);
    }
    if (unread) {
      parser_.reset();
      body_share_.release();
      co_await refuse_and_close(limit ? *unread : limit.failure());
      co_return false;
    }

    const bool keep_alive = parser_->keep_alive();
    request.body = std::move(parser_->get().body());
    parser_.reset();
    // Until the previous answer was sent, a pipelined request waited for its own connection, and not for this peer.
    const Duration waited =
        std::min(time_since_last_arrival(socket_), is_first ? Duration::max() : shared_.clock.now() - ready_since);
    request.waited = waited > kLongestTick ? waited : 0us;
    request.client_has_gone = [this] { return has_hung_up(socket_); };
    deadline_ = Time::max();
    await_client(std::nullopt);
    body_share_.hold(tenant_, request.body.size(), std::nullopt);
    HttpResponse response =
        limit ? co_await shared_.service.answer(std::move(request)) : HttpResponse::of(limit.failure());
    body_share_.release();
    const std::function<void()> afterwards = std::move(response.afterwards);
    const bool sent = co_await respond(std::move(response), keep_alive, with_body);
    if (afterwards) {
      afterwards();
    }
    co_return sent&& keep_alive;
  }

  bool expects_continue() const { return boost::beast::iequals(parser_->get()[http::field::expect], "100-continue"); }

  // Counts a body of this size against the limits.
  std::optional<Failure> hold_body(uint64_t bytes, const BodyLimit& limit, Time began) {
    if (bytes > limit.bytes) {
      return limit.refusal();
    }
    if (!body_share_.hold(tenant_, bytes, began)) {
      return Failure{Failure::Kind::busy, "this peer is receiving as many uploads as it can hold; try again shortly"};
    }
    return std::nullopt;
  }

  Task<std::optional<Failure>> read_body(BodyLimit limit) {
    if (parser_->is_done()) {
      co_return std::nullopt;
    }
    const uint64_t announced = parser_->content_length().value_or(0);
    const Time began = shared_.clock.now();
    std::optional<Failure> failure = hold_body(announced, limit, began);
    if (!failure && expects_continue()) {
      co_await send("HTTP/1.1 100 Continue\r\n\r\n", {});
    }
    parser_->eager(true);
    // One read may take in any number of chunks.
    parser_->body_limit(limit.bytes);
    buffer_.reserve(kBodyReadBytes);
    while (!failure && !parser_->is_done()) {
      allow_at_pace(began, parser_->get().body().size(), announced);
      if (const ErrorCode error =
              co_await Completion([&](auto done) { http::async_read_some(socket_, buffer_, *parser_, done); })) {
        if (error == http::error::body_limit) {
          co_return limit.refusal();
        }
        co_return bad_request(fmt::format("the body was cut off, too slow or malformed after {} bytes; send it again",
                                          parser_->get().body().size()));
      }
      failure = hold_body(std::max<uint64_t>(announced, parser_->get().body().size()), limit, began);
    }
    co_return failure;
  }

  Task<bool> respond(HttpResponse response, bool keep_alive, bool with_body) {
    const Time now = shared_.clock.now();
    await_client(now);
    Room::Part share(shared_.answers, [this] { close(); });
    if (with_body && response.bytes().size() > kFreeAnswerBytes &&
        !share.hold(tenant_, response.bytes().size(), now, response.shared_body.get())) {
      const Failure busy{Failure::Kind::busy, "this peer is sending as many answers as it can hold; try again shortly"};
      // Assigning to a string may keep its memory.
      std::ignore = std::exchange(response, HttpResponse::of(busy));
    }
    if (response.status == 503 && !response.settles_try && is_proxied_try_) {
      response.headers += "Mosaic-Repeated: true\r\n";
    }
    const std::string head = serialize_head(response, keep_alive, shared_.service.common_headers(origin_));
    co_return co_await send(head, with_body ? response.bytes() : "");
  }

  Task<bool> send(std::string_view head, std::string_view body) {
    std::array<asio::const_buffer, 2> rest = {asio::buffer(head), asio::buffer(body)};
    const size_t total = head.size() + body.size();
    for (const Time began = shared_.clock.now(); asio::buffer_size(rest) > 0;) {
      ErrorCode error;
      const size_t written = socket_.write_some(rest, error);
      rest[1] += written - std::min(written, rest[0].size());
      rest[0] += written;
      if (error == asio::error::would_block) {
        allow_at_pace(began, total - asio::buffer_size(rest), total);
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
  Address client_;
  std::string origin_;
  bool is_proxied_try_ = false;
  boost::beast::flat_buffer buffer_{kBodyReadBytes};
  std::optional<Parser> parser_;
  // Of the latest request.
  std::string tenant_;
  const Time opened_ = shared_.clock.now();
  Room::Part place_{shared_.places, [this] { close(); }};
  Room::Part body_share_{shared_.bodies, [this] { close(); }};
  bool is_refused_ = false;
  bool has_served_ = false;
  Time deadline_ = Time::max();
};

class Connections {
 public:
  Connections(Clock& clock, HttpService& service, const HttpLimits& limits) : shared_{clock, service, limits} {
    tasks_.spawn(stop_stalled());
  }

  bool full() const { return open_.size() >= shared_.limits.connections + kMaxRefusals; }
  void add(tcp::socket socket) { tasks_.spawn(run(open_.emplace(open_.end(), shared_, std::move(socket)))); }
  void close_lingering_refusals() {
    for (Connection& connection : open_) {
      if (connection.is_a_lingering_refusal()) {
        connection.close();
      }
    }
  }

 private:
  // Connections that are being told `busy`. Past these, new ones wait in the kernel's queue.
  static constexpr size_t kMaxRefusals = 64;

  Task<> run(std::list<Connection>::iterator connection) {
    const Address client = connection->client();
    // A refusal would hold a descriptor for seconds.
    if (++open_by_host_[client.host] <= shared_.limits.connections_of_a_stranger || is_local(client)) {
      co_await connection->serve();
    }
    open_.erase(connection);
    if (--open_by_host_[client.host] == 0) {
      open_by_host_.erase(client.host);
    }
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
  std::map<uint32_t, size_t> open_by_host_;
  TaskScope tasks_;
};

// While an acceptor is open, the kernel takes connections and their uploads, even if nobody will ever read them.
class Listening {
 public:
  explicit Listening(tcp::acceptor& acceptor) : acceptor_(acceptor) {}
  Listening(const Listening&) = delete;
  Listening& operator=(const Listening&) = delete;
  ~Listening() {
    ErrorCode ignored;
    ignored = acceptor_.close(ignored);
  }

 private:
  tcp::acceptor& acceptor_;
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

HttpServer::HttpServer(asio::io_context& io, Clock& clock, Address address, HttpLimits limits, IfAbsent if_absent,
                       std::string_view option) {
  try {
    tcp::acceptor acceptor(io, tcp::v4());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    if (if_absent == IfAbsent::wait) {
      // If this fails, so does the bind.
      const int on = 1;
      setsockopt(acceptor.native_handle(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
    }
    acceptor.bind({asio::ip::address_v4(address.host), address.port});
    acceptor.listen();
    listener_ = std::make_unique<Listener>(Listener{clock, limits, std::move(acceptor)});
    listener_->acceptor.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve HTTP on {}: {}. Choose another address with {}", address.text(),
                                         error.code().message(), option));
  }
}

HttpServer::~HttpServer() = default;

Address HttpServer::address() const { return address_of(listener_->acceptor.local_endpoint()); }

Task<> HttpServer::serve(HttpService* service) {
  Connections connections(listener_->clock, *service, listener_->limits);
  const Listening listening(listener_->acceptor);
  for (;;) {
    tcp::socket socket(listener_->acceptor.get_executor());
    if (connections.full() || co_await Completion([&](auto done) { listener_->acceptor.async_accept(socket, done); })) {
      co_await Sleep(listener_->clock, kAcceptPause);
      connections.close_lingering_refusals();
      co_await Completion([&](auto done) { asio::post(socket.get_executor(), [done] { done({}); }); });
    } else {
      connections.add(std::move(socket));
      accept_waiting(listener_->acceptor, connections);
    }
  }
}

}  // namespace mosaic::app
