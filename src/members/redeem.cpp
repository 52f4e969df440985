#include "members/redeem.h"

#include <fmt/format.h>

#include "members/boxes.h"
#include "members/order_transfer.h"
#include "members/packed.h"
#include "members/sponsor.h"

namespace mosaic::members {
namespace {

using search::Failure;

// Enough for the sponsor to restart.
constexpr Duration kPatience = 30s;
// The sponsor itself is asked first, and then one more contact after each such time.
constexpr Duration kHeadStart = 1s;

// Has the port to itself.
struct LobbyAlone : Lobby {
  LobbyAlone(const Runtime& of_peer, const Secret& door_key) : Lobby(of_peer, door_key), network(of_peer.network) {
    network.set_receiver([this](Address from, std::string_view datagram) { port.take(from, datagram); });
  }
  ~LobbyAlone() { network.set_receiver({}); }

  Network& network;
};

Failure refused(std::string_view why) {
  return {Failure::Kind::forbidden, fmt::format("this invite {}; ask for a new one", why)};
}

search::Outcome<Admission> read_welcome(const wire::Welcome& welcome, const Ticket& ticket, const PublicKey& key) {
  if (welcome.refusal() != wire::Welcome::NONE) {
    return refused(welcome.refusal() == wire::Welcome::EXPIRED   ? "has expired"
                   : welcome.refusal() == wire::Welcome::USED_UP ? "is used up"
                                                                 : "was ended by an expulsion");
  }
  const std::optional<Card> card = unpack<Card>(welcome.card());
  const std::optional<PublicKey> root = unpack<PublicKey>(welcome.root());
  if (!card || !root || card->key != key || card->invite() != ticket.invite) {
    return refused("is unknown to the peer that it names");
  }
  return Admission{*card, *root};
}

// What the ways share.
struct Attempt {
  Lobby& lobby;
  const Ticket ticket;
  const Seed seed;
  const WaysToSponsor ways;
  const Time deadline;
  const Promise<search::Outcome<Admission>> outcome;
  // One way at a time may write the papers.
  bool is_taking_orders = false;
  bool has_heard_a_contact = false;

  bool has_go_betweens() const { return ways.sponsor && ways.contacts.size() > 1; }
};

// The sponsor's reply, directly from the first contact or else through that one.
Task<std::optional<std::string>> ask(Attempt* attempt, size_t contact) {
  Lobby& lobby = attempt->lobby;
  wire::PassOn pass_on;
  wire::RedeemRequest& request = *pass_on.mutable_request();
  request.set_invite(std::string(bytes_of(attempt->ticket.invite)));
  request.set_member_key(
      seal_under(attempt->ticket.secret, bytes_of(SigningKey(attempt->seed).id()), lobby.runtime.random));
  const transport::Contact to{attempt->ways.contacts[contact]};
  if (contact == 0) {
    const std::optional<transport::Reply> reply =
        co_await lobby.rpc.call(to, Lobby::kRedeem, request.SerializeAsString(), {.timeout = kRedeemTime});
    attempt->has_heard_a_contact |= reply.has_value();
    // Another peer may have been given the sponsor's address, and knows nothing of the invite.
    const bool is_in_doubt = !reply || (reply->body.empty() && attempt->has_go_betweens());
    co_return is_in_doubt ? std::nullopt : std::optional(reply->body);
  }
  pass_on.set_sponsor(static_cast<uint64_t>(*attempt->ways.sponsor));
  const auto passed = co_await lobby.rpc.ask<wire::PassedOn>(to, Lobby::kPassOn, pass_on, kRedeemTime + kHeadStart);
  attempt->has_heard_a_contact |= passed.has_value();
  co_return passed && passed->has_reply() ? std::optional(passed->reply()) : std::nullopt;
}

// Nothing if they are to be fetched again.
Task<std::optional<search::Outcome<Admission>>> take_orders(Attempt* attempt, Address from, Admission admission,
                                                            std::string mandate) {
  Runtime& runtime = attempt->lobby.runtime;
  // Anyone with the standing invite could offer other stewards, so the first ones must be the sponsor's.
  Papers papers(runtime, {.seed = attempt->seed, .admission = admission, .is_client = true});
  const std::optional<Fetched> fetched = co_await fetch_orders(&attempt->lobby, &papers, from);
  if (fetched && fetched->doubt == Fetched::Doubt::other_lineage) {
    co_return admission;  // The folder takes that side's orders if it rejoins.
  }
  if (!fetched || bytes_of(papers.ledger().mandate()) != mandate) {
    co_return std::nullopt;
  }
  if (papers.lineage_root() == 0) {
    papers.change_sides(fetched->lineage_root);
  }
  if (!co_await papers.is_saved_by(runtime.clock.now() + kPatience)) {
    co_return Failure{Failure::Kind::busy, "cannot save the network's orders; is the disk full?"};
  }
  co_return admission;
}

// False if it has had no outcome by the deadline.
Task<bool> try_way(Attempt* attempt, size_t contact) {
  Clock& clock = attempt->lobby.runtime.clock;
  for (co_await Sleep(clock, contact * kHeadStart); clock.now() < attempt->deadline;
       co_await Sleep(clock, kHeadStart)) {
    const std::optional<std::string> reply = co_await ask(attempt, contact);
    if (!reply || attempt->is_taking_orders) {
      continue;
    }
    wire::Welcome welcome;
    welcome.ParseFromString(open_under(attempt->ticket.secret, *reply).value_or(""));
    std::optional outcome = read_welcome(welcome, attempt->ticket, SigningKey(attempt->seed).id());
    attempt->is_taking_orders = true;
    if (*outcome) {
      outcome = co_await take_orders(attempt, attempt->ways.contacts[contact], **outcome, welcome.mandate());
    }
    if (outcome) {
      attempt->outcome.set(*outcome);
      co_return true;
    }
    attempt->is_taking_orders = false;
  }
  co_return false;
}

Task<> try_all_ways(Attempt* attempt) {
  std::vector<Task<bool>> ways;
  for (size_t contact = 0; contact < (attempt->has_go_betweens() ? attempt->ways.contacts.size() : 1); ++contact) {
    ways.push_back(try_way(attempt, contact));
  }
  if (std::ranges::count(co_await when_all(attempt->lobby.runtime.clock, std::move(ways)), true) == 0) {
    attempt->outcome.set(Failure{
        Failure::Kind::busy,
        fmt::format("the peer at {}, which made this invite, does not answer. It must run, and reach its network, "
                    "while the invite is first used{}",
                    attempt->ways.contacts.front().text(),
                    attempt->has_heard_a_contact ? "" : ". No peer has answered at all, so UDP may be blocked here")});
  }
}

}  // namespace

Task<search::Outcome<Admission>> redeem(Runtime* runtime, Ticket ticket, Seed seed, WaysToSponsor ways) {
  LobbyAlone lobby(*runtime, ticket.door_key);
  Attempt attempt{lobby,
                  ticket,
                  seed,
                  std::move(ways),
                  runtime->clock.now() + kPatience,
                  Promise<search::Outcome<Admission>>(runtime->clock)};
  TaskScope trying;
  trying.spawn(try_all_ways(&attempt));
  co_return co_await attempt.outcome.future();
}

}  // namespace mosaic::members
