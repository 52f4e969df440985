#include "app/client/http_loop.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cctype>
#include <charconv>
#include <stdexcept>
#include <unordered_map>
#include <vector>

#include "app/asio_completion.h"
#include "app/http/text.h"
#include "app/peer/addresses.h"

namespace mosaic::app {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using Failure = ClientResponse::Failure;
using Stream = beast::basic_stream<tcp, asio::io_context::executor_type>;

struct Connection {
  Stream plain;
  std::optional<asio::ssl::stream<Stream&>> tls;
};

constexpr size_t kMaxIdleConnections = 4096;
constexpr size_t kMaxResponseBytes = size_t{256} << 20;
constexpr size_t kFirstReadBytes = 8192;

std::string head_of(const PeerUrl& peer, const ClientRequest& request, const std::string& token) {
  std::string head =
      fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n", request.method, peer.prefix, request.target,
                  peer.host.empty() ? peer.address.text() : peer.host, request.body.size());
  if (!request.content_type.empty()) {
    head += fmt::format("Content-Type: {}\r\n", request.content_type);
  }
  if (!request.not_after.empty()) {
    head += fmt::format("Mosaic-Not-After: {}\r\n", request.not_after);
    head += request.try_id.empty() ? "" : fmt::format("Mosaic-Try: {}\r\n", request.try_id);
  }
  if (!token.empty()) {
    head += fmt::format("Authorization: Bearer {}\r\n", token);
  }
  return head + "\r\n";
}

// Closes the connection unless it can carry another request.
template <typename Layer>
Task<ClientResponse> exchange_over(Layer& connection, std::string_view head, std::string_view body) {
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
    beast::get_lowest_layer(connection).close();
  }
  if (error) {
    co_return ClientResponse{.failure = error == beast::error::timeout ? Failure::timed_out : Failure::broken,
                             .body = error.message()};
  }
  auto& response = parser.get();
  const std::string_view took = response["Mosaic-Took"];
  uint32_t took_ms = 0;
  std::from_chars(took.data(), took.data() + took.size(), took_ms);
  co_return ClientResponse{.status = static_cast<int>(response.result_int()),
                           .has_retry_after = response.count(beast::http::field::retry_after) > 0,
                           .clock = std::string(response["Mosaic-Clock"]),
                           .time_at_peer = std::chrono::milliseconds(took_ms),
                           .was_sent_twice = response.count("Mosaic-Repeated") > 0,
                           .has_open_end = !parser.content_length() && !parser.chunked(),
                           .body = std::move(response.body())};
}

Task<ClientResponse> exchange(Connection& connection, std::string_view head, std::string_view body) {
  return connection.tls ? exchange_over(*connection.tls, head, body) : exchange_over(connection.plain, head, body);
}

// It trusts the system's certificates, or those of SSL_CERT_FILE.
asio::ssl::context& tls_context() {
  static asio::ssl::context context = [] {
    asio::ssl::context made(asio::ssl::context::tls_client);
    SSL_CTX_set_min_proto_version(made.native_handle(), TLS1_2_VERSION);
    made.set_default_verify_paths();
    made.set_verify_mode(asio::ssl::verify_peer);
    return made;
  }();
  return context;
}

// Returns why it failed, if it did.
Task<std::optional<std::string>> connect(Connection& connection, const PeerUrl& peer) {
  const tcp::endpoint endpoint(asio::ip::address_v4(peer.address.host), peer.address.port);
  beast::error_code error = co_await Completion([&](auto done) { connection.plain.async_connect(endpoint, done); });
  if (!error) {
    connection.plain.socket().set_option(tcp::no_delay(true), error);  // NOLINT(bugprone-unused-return-value)
  }
  if (!error && !peer.tls_name.empty()) {
    SSL* const session = connection.tls.emplace(connection.plain, tls_context()).native_handle();
    SSL_set_tlsext_host_name(session, peer.tls_name.c_str());
    if (SSL_set1_host(session, peer.tls_name.c_str()) != 1) {
      co_return "no certificate can have that name";
    }
    error =
        co_await Completion([&](auto done) { connection.tls->async_handshake(asio::ssl::stream_base::client, done); });
    if (const long verdict = SSL_get_verify_result(session); verdict != X509_V_OK) {
      co_return fmt::format(
          "its certificate is refused: {}. Install ca-certificates, or name your own in SSL_CERT_FILE",
          X509_verify_cert_error_string(verdict));
    }
  }
  co_return error ? std::optional(error.message()) : std::nullopt;
}

}  // namespace

PeerUrl PeerUrl::parse(std::string_view url) {
  std::string_view rest = url;
  const std::string scheme = url.find("://") == std::string_view::npos ? "http" : lower_case(take_until(rest, "://"));
  const std::string_view authority = rest.substr(0, rest.find('/'));
  if ((scheme != "http" && scheme != "https") || authority.empty() ||
      url.find_first_of(" \r\n?#@") != std::string_view::npos) {
    throw std::runtime_error(fmt::format("\"{}\" is not a peer's URL, such as http://127.0.0.1:7101", url));
  }
  PeerUrl parsed(resolve_address("the address", with_port(authority, scheme == "https" ? 443 : 80)));
  parsed.prefix = rest.substr(0, rest.find_last_not_of('/') + 1).substr(authority.size());
  if (scheme == "https") {
    parsed.tls_name = authority.substr(0, authority.find(':'));
  }
  parsed.host = authority;
  return parsed;
}

Address resolve_url(std::string_view url) {
  const PeerUrl parsed = PeerUrl::parse(url);
  if (parsed.needs_proxy()) {
    throw std::runtime_error(fmt::format("\"{}\" is a proxy's URL; this needs the peer's own http://HOST:PORT", url));
  }
  return parsed.address;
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
    if (connection->plain.socket().is_open() && idle_count < kMaxIdleConnections) {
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

Task<ClientResponse> HttpLoop::fetch(PeerUrl peer, const ClientRequest& request) {
  const auto deadline = SteadyClock::now() + request.timeout;
  const std::string head = head_of(peer, request, state_->token);

  // The peer may have closed a kept connection meanwhile. Then a new one gets the request again.
  auto connection = state_->take_idle(peer.address);
  const bool was_kept = connection != nullptr;
  if (was_kept) {
    connection->plain.expires_at(deadline);
    ClientResponse response = co_await exchange(*connection, head, request.body);
    if (response.failure != Failure::broken) {
      state_->keep_if_open(peer.address, std::move(connection));
      co_return response;
    }
  }

  connection = std::make_unique<Connection>(Stream(state_->context.get_executor()));
  connection->plain.expires_at(deadline);
  if (std::optional<std::string> cause = co_await connect(*connection, peer)) {
    co_return ClientResponse{.failure = was_kept ? Failure::broken : Failure::not_connected, .body = std::move(*cause)};
  }
  ClientResponse response = co_await exchange(*connection, head, request.body);
  response.was_sent_twice |= was_kept;
  state_->keep_if_open(peer.address, std::move(connection));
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

ClientResponse HttpLoop::fetch_now(const PeerUrl& peer, const ClientRequest& request) {
  ClientResponse response;
  spawn([](Task<ClientResponse> fetching, ClientResponse& result) -> Task<> { result = co_await fetching; }(
                                                                      fetch(peer, request), response));
  run();
  return response;
}

}  // namespace mosaic::app
