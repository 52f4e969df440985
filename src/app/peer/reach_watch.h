// Lets a peer hold copies only while strangers reach it, finds and follows its public address, and asks its router for
// the port. journal/strangers-must-reach-a-holder.md, journal/changing-addresses.md, journal/joining-from-home.md
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "app/peer/knocks.h"
#include "app/peer/probes.h"
#include "app/peer/reach_rules.h"
#include "app/peer/router.h"
#include "search/node.h"

namespace mosaic::app {

struct Place {
  Address listen;
  // Its host is 0 until another peer has told it.
  Address advertise;

  bool is_known() const { return advertise.host != 0; }
};

// Why a peer's node is a client on another port, until strangers reach the peer's own.
struct Standby {
  enum class Cause : uint8_t { none, unreachable, only_ipv6, only_tcp, full_router };

  Cause cause = Cause::none;
  // How long it last stayed away for a full router.
  Duration rest{};
};

// How a peer goes on after it has ended one run of its node.
struct NextRun {
  std::optional<Place> moved_to;
  Standby standby;
  // See RefusalWatch.
  bool is_rejoining = false;
  // Its card lets it hold nothing, so it runs as a client from now on.
  bool is_guest = false;
};

class ReachWatch {
 public:
  struct Peer {
    Runtime& runtime;
    search::Node& node;
    Door& door;
    Knocks& knocks;
    Probes& probes;
    Router& router;
    Place place;
    std::vector<Address> contacts;
    Standby standby;
    // A restart would cost it the right to found.
    bool is_founding;
    // Null if it is to use UDP over IPv4 alone.
    Dialer::Ipv6Lookup ipv6_host_of;
    // Gets what the operator must do for strangers to reach the peer, or nothing if they do.
    std::function<void(std::optional<std::string>)> advise;
    std::function<void(NextRun)> restart;
  };

  // Opens the door, unless the peer stands by, once a knock is heard there.
  explicit ReachWatch(Peer peer);

 private:
  using Reports = std::vector<std::optional<wire::KnockReport>>;

  Task<> watch();
  // Returns whether the round passed.
  Task<bool> check(bool is_routine);
  Task<Reports> ask_all(std::vector<Address> helpers, Address address);
  Task<Reports::value_type> ask(Address helper, Address address);
  // Finds the public host and the router without waiting for any knock.
  Task<> look_outside();
  void note_seen_host(Address helper, uint32_t seen);
  void ask_router();
  // The place at another public port that the router has given, if the peer can use it.
  Task<std::optional<Place>> offered_place(bool is_needed);
  Task<> rest_while_in_touch();
  std::vector<Address> choose_helpers(size_t most);
  std::optional<Place> better_place(const Reports& reports) const;
  void act_on_verdict();
  void explain_failure();
  Task<> hand_over();
  // None of these has answered.
  void note_silence(const std::vector<Address>& helpers);
  Task<> try_other_ways(std::vector<Address> helpers);
  Task<> spare_the_router();
  Task<> rest_once_copies_have_gone();
  void rest() const;
  bool stands_by() const { return peer_.standby.cause != Standby::Cause::none; }
  void restart_with(Standby::Cause cause) const { peer_.restart({.standby = {cause, peer_.standby.rest}}); }
  void explain(const std::string& advice, bool is_worth_a_warning = true);

  Peer peer_;
  Clock& clock_;
  ReachJudge judge_;
  // Helpers that are passed over until a round passes, or no other is left.
  std::set<Address> silent_;
  std::optional<std::string> why_it_stays_;
  // Zero until the router has been asked in this run.
  Duration router_pause_{};
  Time router_asked_{};
  // While its router is full, what the operator is told in place of all else.
  std::optional<std::string> router_advice_;
  TaskScope handing_over_;
  TaskScope trying_other_ways_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
