#include "app/http/member_routes.h"

#include "app/base64.h"
#include "app/http/json.h"
#include "app/http/peer_id.h"
#include "app/parse_json.h"
#include "app/peer/invite.h"
#include "members/block_history.h"
#include "members/duties.h"
#include "members/packed.h"
#include "relay/listing.h"
#include "search/hex.h"

namespace mosaic::app {
namespace {

using members::Role;
using search::from_hex;

// With this peer's own, enough that an invite outlives the departure of several.
constexpr size_t kOtherInviteContacts = 4;
constexpr size_t kInviteRelays = 3;
constexpr std::chrono::seconds kUsualLifetime = 24h * 7;
constexpr std::chrono::seconds kLongestLifetime = 24h * 3650;
constexpr size_t kHoldersAskedForAPage = 256;
constexpr std::string_view kStanding = "standing";

template <Packed T>
std::string hex(const T& value) {
  return search::to_hex(bytes_of(value));
}

std::string text_of(const members::InviteId& invite) {
  return invite == members::kStandingInvite ? std::string(kStanding) : hex(invite);
}

std::optional<members::InviteId> parse_invite_id(std::string_view text) {
  return text == kStanding ? members::kStandingInvite : from_hex<members::InviteId>(text);
}

// Only those that answer. After a recovery the directory still lists peers of the other past, who would lead there.
Task<std::vector<Address>> find_contacts(Site* site) {
  std::vector<Address> contacts;
  if (!site->options.dht.client_only) {
    contacts.push_back(site->options.address);
  }
  // Relays first, since they let in those who have no UDP over IPv4.
  const dht::Directory& directory = site->node.dht().directory();
  std::vector<dht::PeerInfo> peers =
      relay::draw_relays(directory.peers(), site->runtime.random, kInviteRelays,
                         [](const dht::PeerRow& row) { return row.ipv6_host().has_value(); });
  std::ranges::copy(relay::draw_relays(directory.peers(), site->runtime.random, kInviteRelays - peers.size(),
                                       [](const dht::PeerRow& row) { return !row.ipv6_host(); }),
                    std::back_inserter(peers));
  std::ranges::copy(directory.random_peers(2 * kOtherInviteContacts), std::back_inserter(peers));
  std::vector<Task<std::optional<wire::PeerReport>>> calls;
  calls.reserve(peers.size());
  for (const dht::PeerInfo& peer : peers) {
    calls.push_back(site->probes.report_of(peer));
  }
  const auto reports = co_await when_all(site->runtime.clock, std::move(calls));
  const size_t most = contacts.size() + kOtherInviteContacts;
  for (size_t i = 0; i < peers.size() && contacts.size() < most; ++i) {
    if (reports[i] && std::ranges::count(contacts, peers[i].address) == 0) {
      contacts.push_back(peers[i].address);
    }
  }
  co_return contacts;
}

Json describe_stewards(const members::Ledger& ledger) {
  Json keys = Json::array();
  if (ledger.has_stewards()) {
    std::ranges::transform(members::list_in<members::PublicKey>(ledger.stewards().keys()), std::back_inserter(keys),
                           hex<members::PublicKey>);
  }
  return {{"stewards", std::move(keys)}, {"need", ledger.stewards().need()}, {"closed", ledger.is_closed()}};
}

std::string_view state_of(const members::Sighting& seen, const members::Bans& bans, const Site& site) {
  const dht::PeerRow* row = site.node.dht().directory().peers().find(seen.peer);
  if (site.members.ledger().has_ended(seen.standing)) {
    return bans.spares(seen.standing.member) ? "handing over" : "expelled";
  }
  if (seen.holds == 0) {
    return "client";
  }
  return row != nullptr && row->alive() ? "holding" : "away";
}

// What a draft is asked for with: an object whose fields are each left out, or as `Json::get` can read them.
class Wish {
 public:
  explicit Wish(std::string_view body) : fields_(parse_json(body)) {}

  template <typename T>
  T take(const char* name, T otherwise = {}) {
    T value = fields_.value(name, std::move(otherwise));
    fields_.erase(name);
    return value;
  }
  template <typename Parse>
  auto take_list(const char* name, Parse parse) {
    std::vector<typename decltype(parse(""))::value_type> values;
    for (const std::string& text : take<std::vector<std::string>>(name)) {
      const auto value = parse(text);
      if (!value) {
        throw std::runtime_error(fmt::format("'{:.80}' is mistyped, or cannot be among the {}", text, name));
      }
      values.push_back(*value);
    }
    return values;
  }
  void require_all_taken() const {
    if (!fields_.empty()) {
      throw std::runtime_error(fmt::format("this kind of order has no '{:.80}'", fields_.begin().key()));
    }
  }

 private:
  Json fields_;
};

// Fills in all but an expulsion. Throws std::exception.
std::optional<members::Expellees> read_wish(Wish wish, members::Duties& duties, members::wire::Order& order) {
  using members::pack_set;
  std::optional<members::Expellees> expellees;
  order.set_reason(wish.take<std::string>("reason"));
  if (const auto kind = wish.take<std::string>("kind"); kind == "stewards") {
    members::wire::Order::Stewards& stewards = *order.mutable_stewards();
    stewards.set_keys(pack_set(wish.take_list("keys", from_hex<members::PublicKey>)));
    stewards.set_need(wish.take<uint32_t>("need", (stewards.keys().size() / sizeof(members::PublicKey) / 2) + 1));
    stewards.set_upheld(duties.ledger().orders_of_this_term());
    stewards.set_drops_unknown(wish.take<bool>("drop_unknown"));
  } else if (kind == "sponsor") {
    order.set_sponsor(std::string(bytes_of(duties.member().papers().card())));
  } else if (kind == "expel") {
    const std::vector<dht::PeerId> peers = wish.take_list("peers", parse_peer_id);
    expellees = {{peers.begin(), peers.end()},
                 wish.take_list("members", from_hex<members::MemberId>),
                 wish.take_list("invites", parse_invite_id),
                 wish.take<bool>("now"),
                 wish.take<bool>("drop_unknown")};
  } else if (kind == "block" || kind == "unblock") {
    members::wire::Order::Block& block = *order.mutable_block();
    block.set_images(pack_set(wish.take_list("images", search::ImageId::parse)));
    block.set_publishers(pack_set(wish.take_list("publishers", from_hex<search::PublisherId>)));
    block.set_lifts(kind == "unblock");
    if ((block.images().empty() && block.publishers().empty()) || (!block.lifts() && order.reason().empty())) {
      throw std::runtime_error("name an image or a publisher, and give a reason for a block");
    }
  } else if (kind == "revoke") {
    for (const dht::RouteName& route : wish.take_list("routes", dht::RouteName::parse)) {
      order.mutable_revocation()->add_routes(route.text());
    }
    if (!order.has_revocation()) {
      throw std::runtime_error("name a route, as the health shows it");
    }
  } else {
    throw std::runtime_error("kind must be stewards, sponsor, expel, block, unblock or revoke");
  }
  wish.require_all_taken();
  return expellees;
}

Task<bool> is_informed_by(const members::Member* member, Clock* clock, Time deadline) {
  while (!member->is_informed() && clock->now() < deadline) {
    co_await Sleep(*clock, 5ms);
  }
  co_return clock->now() < deadline;
}

Failure uninformed() {
  return {Failure::Kind::busy, "this peer has yet to hear from its network; /v1/status says why"};
}

}  // namespace

Reply make_invite(Call call) {
  members::Member& member = call.site.members.member();
  const auto uses = call.parameters.integer("uses", 1, members::Sponsor::kMaxUses);
  const auto seconds = call.parameters.integer("expires_in_s", 1, kLongestLifetime.count());
  const auto role = call.parameters.parsed("role", "hold, publish or search", members::parse_role);
  if (const auto failure = call.parameters.failure() ? call.parameters.failure() : refuse_guest(call.site)) {
    co_return *failure;
  }
  const Time deadline = call.deadline();
  Invite invite{.contacts = co_await find_contacts(&call.site)};
  if (invite.contacts.empty()) {
    co_return Failure{Failure::Kind::busy, "this client knows no peer to put in an invite yet"};
  }
  for (const Address contact : invite.contacts) {
    if (const std::optional<Ipv6Host> host = relay::ipv6_host_at(call.site.node.dht().directory().peers(), contact)) {
      invite.ipv6_hosts[contact] = *host;
    }
  }
  const std::optional<members::Secret>& secret = member.papers().credentials().network_secret;
  if (secret && !call.site.members.ledger().is_closed() && !uses && !seconds && !role) {
    invite.secret = *secret;
    co_return json_response({{"invite", invite.text()}});
  }
  if (call.site.options.dht.client_only) {
    co_return Failure{Failure::Kind::forbidden, "nobody could reach a client to use its invite; ask at a holder"};
  }
  const members::Sponsor::Terms terms{
      role.value_or(Role::hold), uses.value_or(1),
      call.site.runtime.clock.calendar_time() + std::chrono::seconds(seconds.value_or(kUsualLifetime.count()))};
  const Outcome<members::Ticket> ticket = co_await member.sponsor().make_ticket(terms, deadline);
  if (!ticket) {
    co_return ticket.failure();
  }
  invite.ticket = *ticket;
  invite.sponsor = call.site.node.dht().self().id;
  co_return json_response({{"invite", invite.text()},
                           {"id", text_of(ticket->invite)},
                           {"role", name_of(terms.role)},
                           {"uses", terms.uses},
                           {"expires", terms.expires.time_since_epoch().count()}});
}

Reply list_members(Call call) {
  const auto from = call.parameters.parsed("from", "a peer's id", parse_peer_id).value_or(dht::PeerId{});
  if (const auto failure = call.parameters.failure() ? call.parameters.failure() : refuse_guest(call.site)) {
    co_return *failure;
  }
  members::Duties& duties = call.site.members;
  std::vector<dht::PeerInfo> holders;
  std::string next;
  for (const auto& listed :
       call.site.node.dht().directory().list_peers(from, kHoldersAskedForAPage + 1, &dht::PeerRow::alive)) {
    if (holders.size() < kHoldersAskedForAPage) {
      holders.push_back(listed.info);
    } else {
      next = hex_number(listed.info.id);
    }
  }
  const std::vector<members::Sighting> sightings = co_await duties.roll().ask(std::move(holders));
  const members::Bans bans = duties.member().papers().bans();
  Json described = Json::array();
  for (const members::Sighting& seen : sightings) {
    described.push_back({{"id", hex_number(seen.peer)},
                         {"key", hex(seen.standing.member)},
                         {"address", seen.address().text()},
                         {"role", name_of(seen.role)},
                         {"invite", text_of(seen.standing.invite)},
                         {"state", state_of(seen, bans, call.site)},
                         {"may_invite", duties.ledger().may_sponsor(seen.standing.member)},
                         {"seen", seen.seen}});
  }
  Json answer = describe_stewards(duties.ledger());
  answer.update({{"members", std::move(described)}, {"next", next}});
  co_return json_response(answer);
}

Reply list_blocks(Call call) {
  const bool wants_lifted = call.parameters.flag("lifted");
  if (call.parameters.failure()) {
    co_return *call.parameters.failure();
  }
  members::BlockHistory history;
  if (wants_lifted) {
    for (const members::Ledger::Entry& order : call.site.members.ledger().entries()) {
      history.add(order.bytes);
    }
  }
  const search::Blocks& wanted = wants_lifted ? history.lifted : *call.site.options.blocks;
  Json blocks = Json::array();
  for (const auto& [id, reason] : wanted.images) {
    blocks.push_back({{"image", id.text()}, {"reason", reason}});
  }
  for (const auto& [key, reason] : wanted.publishers) {
    blocks.push_back({{"publisher", hex(key)}, {"reason", reason}});
  }
  co_return json_response({{"blocks", std::move(blocks)}});
}

Reply draft_order(Call call) {
  if (std::optional<Failure> failure = refuse_guest(call.site)) {
    co_return *failure;
  }
  members::Duties& duties = call.site.members;
  co_await duties.catch_up();
  members::wire::Order text = duties.ledger().next_order();
  std::optional<members::Expellees> expellees;
  try {
    expellees = read_wish(Wish(call.body), duties, text);
  } catch (const std::exception& error) {
    co_return bad_request(error.what());
  }
  if (expellees) {
    expellees->is_own_invite = std::bind_front(&members::Sponsor::has_made, &duties.member().sponsor());
    auto expulsion = co_await duties.draft(std::move(*expellees));
    if (!expulsion) {
      co_return expulsion.failure();
    }
    *text.mutable_expulsion() = std::move(*expulsion);
  }
  const std::optional<members::Order> order = members::Order::draft(text);
  if (!order) {
    co_return bad_request(fmt::format(
        "a reason has at most {} bytes, there are 1 to {} stewards, and an order needs more than half of them",
        members::kMaxReasonBytes, members::kMaxStewards));
  }
  Json answer = describe_stewards(duties.ledger());
  answer["order"] = to_base64(order->bytes());
  co_return json_response(answer);
}

Reply submit_order(Call call) {
  members::Duties& duties = call.site.members;
  call.body.erase(call.body.find_last_not_of(" \r\n") + 1);
  std::optional<members::Order> order = members::Order::parse(from_base64(call.body).value_or(""));
  if (!order) {
    co_return bad_request("this is not a whole order; POST /v1/orders/draft makes one");
  }
  if (std::optional<Failure> failure = co_await duties.submit(std::move(*order), call.deadline())) {
    co_return *failure;
  }
  Json handing_over = Json::array();
  for (const members::Dismissed& holder : duties.member().papers().bans().spared) {
    handing_over.push_back(hex_number(holder.peer));
  }
  co_return json_response({{"in_force", true}, {"handing_over", std::move(handing_over)}});
}

Reply answer_by_all_orders(Reply (*handler)(Call), Call call) {
  Clock& clock = call.site.runtime.clock;
  members::Member& member = call.site.members.member();
  const Time deadline = call.deadline();
  if (!member.is_informed()) {
    if (!co_await is_informed_by(&member, &clock, deadline)) {
      co_return uninformed();
    }
    call.time_limit = deadline - clock.now();
  }
  const uint64_t gaps_before = member.exchange().gaps_filled();
  Outcome<HttpResponse> response = co_await handler(std::move(call));
  // The request's own calls may have been the first that anyone answered.
  if (!member.is_informed()) {
    co_await is_informed_by(&member, &clock, deadline);
  }
  if (!member.is_informed() || member.exchange().gaps_filled() != gaps_before) {
    co_return uninformed();
  }
  co_return response;
}

Task<> pass_on_members(Site& site) { return site.members.roll().pass_on(); }

std::optional<Failure> refuse_searcher(const Site& site) {
  return site.members.member().role() == Role::search ? refuse_guest(site) : std::nullopt;
}

std::optional<Failure> refuse_guest(const Site& site) {
  const Role role = site.members.member().role();
  if (role == Role::hold) {
    return std::nullopt;
  }
  return Failure{Failure::Kind::forbidden, fmt::format("this peer is a member that may only search{}",
                                                       role == Role::publish ? " and publish" : "")};
}

std::optional<Failure> refuse_if_blocked(const Call& call) {
  const search::Blocks& blocks = *call.site.options.blocks;
  if (const auto block = blocks.publishers.find(call.site.node.publisher().id()); block != blocks.publishers.end()) {
    return Failure{Failure::Kind::forbidden, "the stewards have blocked this publisher: " + block->second};
  }
  const search::ImageId id =
      call.image && !blocks.images.empty() ? search::ImageId::of(call.image->descriptors) : call.id;
  if (const auto block = blocks.images.find(id); block != blocks.images.end()) {
    return Failure{Failure::Kind::forbidden, "the stewards have blocked this image: " + block->second};
  }
  return std::nullopt;
}

}  // namespace mosaic::app
