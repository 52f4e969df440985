#pragma once

#include <optional>

#include "app/child_process.h"
#include "runtime/network.h"

namespace mosaic::app {

// The router between this machine and the other peers, if there is one, and the port that it forwards on request.
// It outlives the runs of a peer's node, and never blocks them. journal/joining-from-home.md
class Router {
 public:
  // This machine's private host, and the one that other peers see in its place.
  struct Hosts {
    uint32_t inside = 0;
    uint32_t outside = 0;
  };

  explicit Router(bool may_be_asked) : may_be_asked_(may_be_asked) {}
  // Waits a moment for the port to be given back.
  ~Router();

  // A packet that left with the source `own` has arrived with `seen`.
  void note_path(uint32_t own, uint32_t seen);
  // Nothing unless a packet has been seen to pass a router.
  const std::optional<Hosts>& hosts() const { return hosts_; }
  bool may_be_asked() const { return may_be_asked_; }
  // Whether another peer answered the latest knock that this one missed.
  void note_port_taken(bool is_taken) { is_port_taken_ = is_taken; }
  bool is_port_taken() const { return is_port_taken_; }

  // Has the router forward `public_port`, or another, to `port` until `give_back`. A further call asks again.
  // Without `hosts` nothing is sent, so servers and local clusters leave their networks alone.
  void ask_to_forward(uint16_t port, uint16_t public_port);
  // The public port that it has last granted.
  std::optional<uint16_t> forwarded_port();
  void give_back();

 private:
  void hear_child();

  const bool may_be_asked_;
  std::optional<Hosts> hosts_;
  bool is_port_taken_ = false;
  std::optional<uint16_t> forwarded_port_;
  // Set while there is a child to collect.
  std::optional<OwnedDescriptor> socket_;
  pid_t child_ = 0;
};

}  // namespace mosaic::app
