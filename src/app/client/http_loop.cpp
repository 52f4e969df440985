#include "app/client/http_loop.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cctype>
#include <stdexcept>
#include <unordered_map>
#include <vector>

#include "app/asio_completion.h"
#include "app/peer/addresses.h"

namespace mosaic::app {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using Failure = ClientResponse::Failure;
using Connection = beast::basic_stream<tcp, asio::io_context::executor_type>;

constexpr size_t kMaxIdleConnections = 4096;
constexpr size_t kMaxResponseBytes = size_t{256} << 20;
constexpr size_t kFirstReadBytes = 8192;

std::string head_of(Address peer, const ClientRequest& request, const std::string& token) {
  std::string head = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n", request.method, request.target,
                                 peer.text(), request.body.size());
  if (!request.content_type.empty()) {
    head += fmt::format("Content-Type: {}\r\n", request.content_type);
  }
  if (!token.empty()) {
    head += fmt::format("Authorization: Bearer {}\r\n", token);
  }
  return head + "\r\n";
}

// Closes the connection unless it can carry another request.
Task<ClientResponse> exchange(Connection& connection, std::string_view head, std::string_view body) {
  const std::array<asio::const_buffer, 2> parts{asio::buffer(head), asio::buffer(body)};
  beast::error_code error = co_await Completion([&](auto done) { asio::async_write(connection, parts, done); });
  const bool wrote_all = !error;

  // A peer may refuse a body before taking all of it, so a failed write can still have an answer.
  beast::flat_buffer buffer;
  buffer.reserve(kFirstReadBytes);
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  if (error != beast::error::timeout) {
    error = co_await Completion([&](auto done) { beast::http::async_read(connection, buffer, parser, done); });
  }
  if (error || !wrote_all || !parser.keep_alive()) {
    connection.close();
  }
  if (error) {
    co_return ClientResponse{.failure = error == beast::error::timeout ? Failure::timed_out : Failure::broken,
                             .body = error.message()};
  }
  auto& response = parser.get();
  co_return ClientResponse{.status = static_cast<int>(response.result_int()),
                           .has_retry_after = response.count(beast::http::field::retry_after) > 0,
                           .body = std::move(response.body())};
}

}  // namespace

Address resolve(std::string_view host_and_port, uint16_t default_port) {
  const bool has_port = host_and_port.find(':') != std::string_view::npos;
  return resolve_address("the address",
                         has_port ? std::string(host_and_port) : fmt::format("{}:{}", host_and_port, default_port));
}

Address resolve_url(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  std::string_view authority = url.substr(url.starts_with(kScheme) ? kScheme.size() : 0);
  if (authority.ends_with('/')) {
    authority.remove_suffix(1);
  }
  if (authority.empty() || authority.find('/') != std::string_view::npos) {
    throw std::runtime_error(fmt::format("\"{}\" is not a peer's URL, such as http://127.0.0.1:7101", url));
  }
  return resolve(authority, 80);
}

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    if (std::isalnum(byte) != 0 || byte == '-' || byte == '_' || byte == '.') {
      encoded += static_cast<char>(byte);
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

struct HttpLoop::State {
  std::unique_ptr<Connection> take_idle(Address peer) {
    auto& connections = idle[peer.packed()];
    if (connections.empty()) {
      return nullptr;
    }
    auto connection = std::move(connections.back());
    connections.pop_back();
    --idle_count;
    return connection;
  }

  void keep_if_open(Address peer, std::unique_ptr<Connection> connection) {
    if (connection->socket().is_open() && idle_count < kMaxIdleConnections) {
      idle[peer.packed()].push_back(std::move(connection));
      ++idle_count;
    }
  }

  std::string token;
  asio::io_context context{1};
  std::unordered_map<uint64_t, std::vector<std::unique_ptr<Connection>>> idle;
  size_t idle_count = 0;
  TaskScope tasks;
};

HttpLoop::HttpLoop(std::string token) : state_(std::make_unique<State>()) { state_->token = std::move(token); }
HttpLoop::~HttpLoop() = default;

Task<ClientResponse> HttpLoop::fetch(Address peer, const ClientRequest& request) {
  const auto deadline = SteadyClock::now() + request.timeout;
  const std::string head = head_of(peer, request, state_->token);

  // The peer may have closed a kept connection meanwhile. Then a new one gets the request again.
  auto connection = state_->take_idle(peer);
  const bool was_kept = connection != nullptr;
  if (was_kept) {
    connection->expires_at(deadline);
    ClientResponse response = co_await exchange(*connection, head, request.body);
    if (response.failure != Failure::broken) {
      state_->keep_if_open(peer, std::move(connection));
      co_return response;
    }
  }

  connection = std::make_unique<Connection>(state_->context.get_executor());
  connection->expires_at(deadline);
  const tcp::endpoint endpoint(asio::ip::address_v4(peer.host), peer.port);
  beast::error_code error = co_await Completion([&](auto done) { connection->async_connect(endpoint, done); });
  if (!error) {
    connection->socket().set_option(tcp::no_delay(true), error);  // NOLINT(bugprone-unused-return-value)
  }
  if (error) {
    co_return ClientResponse{.failure = was_kept ? Failure::broken : Failure::not_connected, .body = error.message()};
  }
  ClientResponse response = co_await exchange(*connection, head, request.body);
  state_->keep_if_open(peer, std::move(connection));
  co_return response;
}

Task<> HttpLoop::sleep_until(SteadyClock::time_point when) {
  asio::steady_timer timer(state_->context, when);
  co_await Completion([&](auto done) { timer.async_wait(done); });
}

void HttpLoop::spawn(Task<> task) { state_->tasks.spawn(std::move(task)); }

size_t HttpLoop::running_tasks() const { return state_->tasks.size(); }

void HttpLoop::run() {
  state_->context.restart();
  state_->context.run();
}

ClientResponse HttpLoop::fetch_now(Address peer, const ClientRequest& request) {
  ClientResponse response;
  spawn([](Task<ClientResponse> fetching, ClientResponse& result) -> Task<> { result = co_await fetching; }(
                                                                      fetch(peer, request), response));
  run();
  return response;
}

}  // namespace mosaic::app
