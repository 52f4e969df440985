// An HTTP client for one thread, with any number of requests in flight over kept connections.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/network.h"
#include "runtime/task.h"

namespace mosaic::app {

using SteadyClock = std::chrono::steady_clock;

// Where a peer's HTTP interface is, perhaps behind a proxy.
struct PeerUrl {
  // Reads "http://HOST:PORT/PREFIX" or the same with https. Only the host is needed. Throws std::runtime_error.
  static PeerUrl parse(std::string_view url);
  PeerUrl(Address direct) : address(direct) {}

  Address address;
  // The name that the certificate must have, or empty for plain HTTP.
  std::string tls_name;
  // The Host header, if it is not the address.
  std::string host;
  std::string prefix;

  bool needs_proxy() const { return !tls_name.empty() || !prefix.empty(); }
};

// For those who need the peer itself, and no proxy. Throws std::runtime_error.
Address resolve_url(std::string_view url);
// For a value in a query string.
std::string percent_encode(std::string_view text);

struct ClientRequest {
  std::string method = "GET";
  std::string target;
  std::string content_type;
  std::string body;
  // The Mosaic-Not-After header, or empty.
  std::string not_after;
  // The Mosaic-Try header, which goes with that.
  std::string try_id;
  // Over the longest deadline that a peer takes, so that its answer at that time is not missed.
  std::chrono::milliseconds timeout = std::chrono::seconds(70);
};

struct ClientResponse {
  enum class Failure : uint8_t {
    none,
    // The peer never saw the request.
    not_connected,
    // The peer may have acted on it, or may yet.
    broken,
    timed_out,
  };

  Failure failure = Failure::none;
  // Zero after a failure.
  int status = 0;
  bool has_retry_after = false;
  // The Mosaic-Clock header, which a proxy's own answers lack.
  std::string clock;
  // The Mosaic-Took header, or zero.
  std::chrono::milliseconds time_at_peer{};
  // This answers a second copy, since a kept connection broke or as the peer says. A peer may have acted on the first,
  // or may yet.
  bool was_sent_twice = false;
  // Only the end of the connection ended the body, so it may be cut off.
  bool has_open_end = false;
  // After a failure, its cause.
  std::string body;

  bool ok() const { return status == 200; }
  bool busy() const { return status == 503; }
};

class HttpLoop {
 public:
  // Every request carries `token`, unless it is empty.
  explicit HttpLoop(std::string token);
  ~HttpLoop();

  // `request` must outlive the task. REQUIRES: one address always comes with the same `tls_name`.
  Task<ClientResponse> fetch(PeerUrl peer, const ClientRequest& request);
  Task<> sleep_until(SteadyClock::time_point when);

  void spawn(Task<> task);
  size_t running_tasks() const;
  // Returns when every task has ended.
  void run();
  // Blocks. Not for use inside a task.
  ClientResponse fetch_now(const PeerUrl& peer, const ClientRequest& request);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace mosaic::app
