// HTTP/1.1 on the peer's own thread. It knows connections and their limits, and nothing of Mosaic's routes.
#pragma once

#include <memory>

#include "app/http/message.h"
#include "runtime/clock.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace boost::asio {
class io_context;
}

namespace mosaic::app {

class HttpService {
 public:
  virtual ~HttpService() = default;
  // Sees a request before its body is read, and may refuse it or add to it.
  virtual Outcome<BodyLimit> screen(HttpRequest& request) = 0;
  // REQUIRES: `screen` accepted the request.
  virtual Task<HttpResponse> answer(HttpRequest request) = 0;
  // The request is answered `busy` without a call of `answer`.
  virtual void note_busy(const HttpRequest& /*request*/) {}
  // Header lines for every response, each ending in CRLF. `origin` is that header of the request.
  virtual std::string common_headers(std::string_view /*origin*/) const { return {}; }
};

struct HttpLimits {
  size_t connections = 4096;
  // From one address on the Internet. A local one may be a proxy's.
  size_t connections_of_a_stranger = SIZE_MAX;
  size_t header_bytes = size_t{32} * 1024;
  // Each takes far more memory than it does bytes.
  size_t header_lines = 256;
  // Of all the requests being read or answered. The last eighth is kept for small ones, so uploads cannot stop
  // searches.
  size_t body_bytes = size_t{320} << 20;
  // Of all the answers being sent, likewise.
  size_t answer_bytes = size_t{64} << 20;
  // Between requests, and within one.
  Duration idle_time = 10min;
  Duration stall_time = 10s;
  // For a body or an answer, which must keep the pace that this takes. So a trickle cannot hold its room for long.
  Duration transfer_time = 30min;
};

class HttpServer {
 public:
  // Whether the machine must have the address now, or the server may wait for it to come back.
  enum class IfAbsent : uint8_t { fail, wait };

  // Takes the address at once. Throws std::runtime_error if it cannot, naming `option`.
  HttpServer(boost::asio::io_context& io, Clock& clock, Address address, HttpLimits limits = {},
             IfAbsent if_absent = IfAbsent::fail, std::string_view option = "--http");
  ~HttpServer();

  // Tells the port if 0 was asked for.
  Address address() const;
  // Never returns. Destroying the task gives up the address, closes every connection and cancels the requests being
  // answered, after which `io` must not run again.
  Task<> serve(HttpService* service);

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace mosaic::app
