#pragma once

#include <filesystem>
#include <memory>

#include "runtime/real/impaired_network.h"
#include "runtime/runtime.h"

namespace boost::asio {
class io_context;
}

namespace mosaic::real {

struct Options {
  // Created if missing.
  std::filesystem::path data;
  Address listen;
  Impairment impairment;
  // The most that answer requests at once. 0 stands for all that the process may run on.
  size_t cores = 0;
};

// The runtime of a real peer: an event loop on the thread that calls `run`, a UDP socket and a locked data folder.
// Destroy whatever is built on it first.
class Process {
 public:
  // Throws std::runtime_error, with a message for the user, if the folder or the address is unusable or in use.
  explicit Process(const Options& options);
  ~Process();

  Runtime& runtime();
  // The address bound, which tells the port if `listen` gave 0.
  Address address() const;
  // At that address, by their first byte.
  std::span<const uint64_t> datagrams_sent() const;
  // For other sockets and signals on the same thread. Its handlers may use the runtime. Do not run it yourself.
  boost::asio::io_context& io();

  // Runs callbacks until `stop` or `io().stop()`. May be called again. Throws std::runtime_error if a file of the
  // data folder is deleted while it is in use.
  void run();
  // May be called from any thread.
  void stop();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::real
