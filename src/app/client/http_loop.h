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

// The first IPv4 address of "HOST" or "HOST:PORT". Throws std::runtime_error if there is none.
Address resolve(std::string_view host_and_port, uint16_t default_port);
// Reads "http://HOST:PORT". The scheme may be left out. Throws std::runtime_error.
Address resolve_url(std::string_view url);
// For a value in a query string.
std::string percent_encode(std::string_view text);

struct ClientRequest {
  std::string method = "GET";
  std::string target;
  std::string content_type;
  std::string body;
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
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

  // `request` must outlive the task.
  Task<ClientResponse> fetch(Address peer, const ClientRequest& request);
  Task<> sleep_until(SteadyClock::time_point when);

  void spawn(Task<> task);
  size_t running_tasks() const;
  // Returns when every task has ended.
  void run();
  // Blocks. Not for use inside a task.
  ClientResponse fetch_now(Address peer, const ClientRequest& request);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace mosaic::app
