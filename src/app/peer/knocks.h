#pragma once

#include <memory>
#include <optional>
#include <set>

#include "app/peer/dialer.h"
#include "app/peer/door.h"
#include "app/peer/probes.pb.h"
#include "transport/rpc.h"

namespace boost::asio {
class io_context;
}

namespace mosaic::app {

// Sends each peer one empty request, and returns those from which nothing comes back.
Task<std::set<Address>> silent_at_first_try(Clock* clock, transport::Rpc* rpc, transport::Method method,
                                            std::vector<Address> peers);

// A router lets in whomever a peer has called, so replies prove nothing. A knock comes from a port that the peer has
// never sent to, as a stranger's call does. Knocks pass between peers of any lineage, and at a shut door.
class Knocks {
 public:
  // Answers knocks at `door`, and knocks for whoever asks there.
  Knocks(Runtime& runtime, boost::asio::io_context& io, Door& door, const transport::NetworkSecret& secret,
         transport::Versions& versions);
  ~Knocks();

  // Has `helper` knock for this peer at `address`. Nothing if the helper does not answer.
  Task<std::optional<wire::KnockReport>> ask(Address helper, Address address, bool look_elsewhere);
  // The best way by which any of them answers, if one does.
  Task<std::optional<Way>> find_way(std::vector<Address> helpers, Dialer::Ipv6Lookup ipv6_host_of);
  // See `silent_at_first_try`. It calls them from a port that no router has seen.
  Task<std::set<Address>> silent_on_new_flows(std::vector<Address> peers);

 private:
  struct Desk;
  struct SidePort;

  // Null if no socket is to be had. With a lookup, it has a dialer.
  std::shared_ptr<SidePort> open_port(Dialer::Ipv6Lookup ipv6_host_of = nullptr) const;
  std::shared_ptr<SidePort> fresh_port();
  Task<wire::KnockReport> knock_for(transport::Contact asker, wire::KnockRequest request);
  Task<> keep_desk();

  Runtime& runtime_;
  boost::asio::io_context& io_;
  Door& door_;
  const transport::NetworkSecret secret_;
  transport::Versions& versions_;
  std::shared_ptr<SidePort> side_port_;
  Time side_port_fresh_until_{};
  std::unique_ptr<Desk> desk_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
