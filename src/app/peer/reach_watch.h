// Lets a peer hold copies only while strangers reach it, and follows a change of its public address.
// journal/strangers-must-reach-a-holder.md, journal/changing-addresses.md
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "app/peer/knocks.h"
#include "app/peer/probes.h"
#include "app/peer/reach_rules.h"
#include "search/node.h"

namespace mosaic::app {

struct Place {
  Address listen;
  Address advertise;
};

// How a peer goes on after it has ended one run of its node.
struct NextRun {
  std::optional<Place> moved_to;
  // Its node is a client on another port, until strangers reach the peer's own.
  bool stands_by = false;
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
    Place place;
    std::vector<Address> contacts;
    bool stands_by;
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
  Task<> rest_while_in_touch();
  std::vector<Address> choose_helpers(size_t most);
  std::optional<Place> better_place(const Reports& reports) const;
  void act_on_verdict();
  void explain_failure();
  Task<> hand_over();

  Peer peer_;
  Clock& clock_;
  ReachJudge judge_;
  // Helpers that are passed over until a round passes, or no other is left.
  std::set<Address> silent_;
  std::optional<std::string> why_it_stays_;
  TaskScope handing_over_;
  TaskScope tasks_;
};

}  // namespace mosaic::app
