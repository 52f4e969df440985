// Whole peers with keys, in a simulated world.
#pragma once

#include <gtest/gtest.h>

#include "dht/routing_methods.h"
#include "members/duties.h"
#include "members/expulsion_draft.h"
#include "members/redeem.h"
#include "runtime/simulated/world.h"
#include "search/node.h"
#include "tests/members/orders.h"

namespace mosaic::members {

using ::testing::IsSubstring;

class Community : public ::testing::Test {
 protected:
  struct Peer {
    explicit Peer(simulated::Host& on) : host(on) {}
    const Ledger& ledger() const { return papers->ledger(); }

    simulated::Host& host;
    Credentials credentials;
    // Empty for the first three peers.
    std::vector<Address> contacts;
    // It neither hands over nor ends when it is expelled.
    bool is_stubborn = false;
    std::optional<Fate> fate;
    std::optional<Papers> papers;
    std::optional<Member> member;
    std::optional<search::Node> node;
    std::optional<Duties> duties;
    // A stubborn one's.
    std::optional<Roll> roll;
  };

  // The last `stubborn` of them are.
  void found(size_t count, size_t stubborn = 0);
  // With the standing invite. It does not run yet.
  Peer& add();
  Ticket ticket_from(Peer& sponsor, Sponsor::Terms terms);
  Task<search::Outcome<Admission>> redeem_for(Peer& joiner, const Ticket& ticket);
  Peer& join(const Ticket& ticket, bool is_stubborn = false);
  void start(Peer& peer, size_t founding_peers = 0);
  static void cut_power(Peer& peer);
  void settle();
  // From all others that have been added.
  void cut_off(const std::vector<size_t>& numbers);

  Order draft(Peer& at, Expellees expellees);
  // The failure's message, or nothing.
  std::string submit(Peer& at, const Order& order);
  void give(Peer& at, const Order& order);
  void expel(Peer& at, Expellees expellees) { give(at, draft(at, std::move(expellees))); }
  static Expellees only(Peer& peer) { return {.peers = {peer.node->dht().self().id}}; }
  // Whether the request gets an answer.
  bool asks(Peer& from, Peer& to, transport::Method method = dht::kFindRouteMethod, std::string body = {});

  simulated::World world{1};
  const SigningKey steward = key_number(1);
  std::deque<Peer> peers;
};

}  // namespace mosaic::members
