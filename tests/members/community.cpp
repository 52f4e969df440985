#include "tests/members/community.h"

#include "members/boxes.h"
#include "transport/versions.h"

namespace mosaic::members {

void Community::found(size_t count, size_t stubborn) {
  for (size_t number = 0; number < count; ++number) {
    Peer& peer = add();
    peer.is_stubborn = number >= count - stubborn;
    peer.credentials.first_order = number == 0 ? first_order(root_key_of(kSecret), steward).bytes() : "";
    start(peer, number == 0 ? count : 0);
  }
  settle();
}

Community::Peer& Community::add() {
  Peer& peer = peers.emplace_back(world.add_host());
  peer.credentials = {
      .seed = draw<Seed>(world.random()), .door_key = transport::door_key_of(kSecret), .network_secret = kSecret};
  return peer;
}

Ticket Community::ticket_from(Peer& sponsor, Sponsor::Terms terms) {
  wire::Order order = sponsor.ledger().next_order();
  order.set_sponsor(std::string(bytes_of(sponsor.papers->card())));
  give(sponsor, signed_by(order, {steward}));
  terms.expires = sponsor.host.clock().calendar_time() + 10min;
  return *world.run(sponsor.member->sponsor().make_ticket(terms, Time::max()));
}

Task<search::Outcome<Admission>> Community::redeem_for(Peer& joiner, const Ticket& ticket) {
  return redeem(&joiner.host.runtime(), ticket, joiner.credentials.seed, {{peers.front().host.address()}});
}

Community::Peer& Community::join(const Ticket& ticket, bool is_stubborn) {
  Peer& peer = add();
  peer.is_stubborn = is_stubborn;
  peer.credentials.network_secret.reset();
  peer.credentials.is_client = ticket.role != Role::hold;
  peer.credentials.admission = *world.run(redeem_for(peer, ticket));
  start(peer);
  return peer;
}

void Community::start(Peer& peer, size_t founding_peers) {
  Runtime& runtime = peer.host.runtime();
  std::vector<Address> contacts = peer.contacts;
  for (const Peer& other : peers | std::views::take(3)) {
    if (&other != &peer && peer.contacts.empty()) {
      contacts.push_back(other.host.address());
    }
  }
  peer.fate.reset();
  Papers& papers = peer.papers.emplace(runtime, peer.credentials);
  Member& member = peer.member.emplace(runtime, papers);
  const dht::Options options{.machine = peer.host.address().text(),
                             .contacts = contacts,
                             .founding_peers = founding_peers,
                             .client_only = peer.credentials.is_client};
  search::Node& node = peer.node.emplace(
      runtime, search::NodeOptions{.keyring = &member, .address = peer.host.address(), .dht = options});
  if (peer.is_stubborn) {
    peer.roll.emplace(runtime, node.rpc(), node.dht().directory(), papers);
  } else {
    peer.duties.emplace(member, Duties::Peer{runtime, node.rpc(), node.dht(), node.store(), contacts,
                                             [&peer](Fate fate) { peer.fate = std::move(fate); }});
  }
}

void Community::cut_power(Peer& peer) {
  peer.host.power_cut([&] {
    peer.roll.reset();
    peer.duties.reset();
    peer.node.reset();
    peer.member.reset();
    peer.papers.reset();
  });
}

void Community::settle() {
  const auto is_settled = [](Peer& peer) {
    if (!peer.node || peer.ledger().has_ended(peer.papers->card().standing())) {
      return true;
    }
    const dht::Status status = peer.node->dht().status();
    return status.ready && status.repairs_in_progress == 0;
  };
  const Time deadline = world.now() + 3min;
  do {
    world.run_for(10s);
    ASSERT_LT(world.now(), deadline) << "the network does not settle";
  } while (!std::ranges::all_of(peers, is_settled));
}

void Community::cut_off(const std::vector<size_t>& numbers) {
  std::array<std::vector<Address>, 2> sides;
  for (size_t number = 0; number < peers.size(); ++number) {
    sides.at(std::ranges::count(numbers, number)).push_back(peers[number].host.address());
  }
  world.fabric().partition(sides[0], sides[1]);
}

Order Community::draft(Peer& at, Expellees expellees) {
  wire::Order order = at.ledger().next_order();
  *order.mutable_expulsion() = *world.run(at.duties->draft(std::move(expellees)));
  return signed_by(order, {steward});
}

std::string Community::submit(Peer& at, const Order& order) {
  return world.run(at.duties->submit(order, at.host.clock().now() + 1min)).value_or(search::Failure()).message;
}

void Community::give(Peer& at, const Order& order) { EXPECT_EQ(submit(at, order), ""); }

bool Community::asks(Peer& from, Peer& to, transport::Method method, std::string body) {
  return world.run(from.node->rpc().call(to.node->rpc().self(), method, std::move(body), {.timeout = 50ms}))
      .has_value();
}

}  // namespace mosaic::members
