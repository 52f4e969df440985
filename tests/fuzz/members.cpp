// Feeds arbitrary bytes to all that reads cards, orders, keys and their files. The first byte picks the reader.
//
//   cmake --preset fuzz && ninja -C build-fuzz fuzz-members
//   build-fuzz/bin/fuzz-members -max_len=1024 -len_control=0 -use_value_profile=1 -max_total_time=300
#include <sodium.h>

#include "app/peer/invite.h"
#include "members/boxes.h"
#include "members/cuts.h"
#include "members/guest_rights.h"
#include "members/key_transfer.h"
#include "members/member.h"
#include "members/order_transfer.h"
#include "members/redeem.h"
#include "members/roll.h"
#include "runtime/hash.h"
#include "runtime/simulated/world.h"
#include "tests/members/orders.h"

namespace mosaic::members {
namespace {

constexpr Seed kOtherSeed{9};

const Credentials& credentials() {
  static const Credentials kFounder{.network_secret = kSecret,
                                    .first_order = first_order(root_key_of(kSecret), key_number(1)).bytes()};
  return kFounder;
}

// Each after its length.
std::vector<std::string> pieces_of(std::string_view bytes) {
  std::vector<std::string> pieces;
  for (ByteReader reader(bytes); !reader.done() && pieces.size() < 8;) {
    pieces.emplace_back(reader.take(reader.read<uint8_t>()));
  }
  return pieces;
}

// A founder, and another peer that has its door key.
struct Two {
  Two() {
    host.runtime().network.set_receiver([this](Address from, std::string_view bytes) { lobby.port.take(from, bytes); });
    other.runtime().network.set_receiver(
        [this](Address from, std::string_view bytes) { others.port.take(from, bytes); });
  }
  void answer_with(transport::Method method, std::vector<std::string> replies) {
    others.rpc.serve(method, [replies](const transport::Request& request) mutable {
      if (!replies.empty()) {
        request.reply(replies.back());
        replies.pop_back();
      }
    });
  }

  simulated::World world{1};
  simulated::Host& host = world.add_host();
  simulated::Host& other = world.add_host();
  Papers papers{host.runtime(), credentials()};
  Lobby lobby{host.runtime(), {}};
  Lobby others{other.runtime(), {}};
};

void parse_order(std::string_view bytes) {
  if (const std::optional<Order> order = Order::parse(bytes)) {
    check(Order::parse(order->bytes()).value().id() == order->id(), "an order is passed on as it came");
    check(Ledger(key_number(1).id()).add(*order) != Ledger::Verdict::added, "nobody has signed it");
  }
}

// Random changes forge no signature, so the steward supplies those.
void apply_orders(std::string_view bytes) {
  Ledger ledger(root_key_of(kSecret).id());
  ledger.add(*Order::parse(credentials().first_order));
  for (const std::string& piece : pieces_of(bytes)) {
    wire::Order text = ledger.next_order();
    if (std::optional<Order> order = text.MergeFromString(piece) ? Order::draft(text) : std::nullopt) {
      order->in_words();
      order->sign(key_number(1));
      ledger.add(*order);
    }
  }
  check(ledger.digest_of(0) == 0, "the digest is that of the entries");
}

void ask_in_lobby(std::string_view bytes) {
  Two two;
  const Exchange exchange(two.lobby, two.papers);
  const Sponsor sponsor(two.lobby, two.papers);
  for (const transport::Method method : {Lobby::kOrders, Lobby::kKey, Lobby::kRedeem}) {
    two.world.run(two.others.rpc.call({two.host.address()}, method, std::string(bytes), {}));
  }
}

void offer_orders(std::string_view bytes) {
  Two two;
  two.answer_with(Lobby::kOrders, pieces_of(bytes));
  two.world.run(fetch_orders(&two.lobby, &two.papers, two.other.address()));
  check(two.papers.ledger().entries().size() == 1, "nobody has signed them");
}

void offer_key(std::string_view bytes) {
  Two two;
  wire::KeyReply boxed;
  boxed.set_card(std::string(bytes_of(Card{.key = SigningKey(kOtherSeed).id()}.signed_by(root_key_of(kSecret)))));
  wire::KeyGrant start;
  start.set_run_number(two.papers.run_number());
  boxed.set_grant(
      *seal_for(two.papers.card().key, kOtherSeed, start.SerializeAsString().append(bytes), two.world.random()));
  two.answer_with(Lobby::kKey, {boxed.SerializeAsString(), std::string(bytes)});
  const auto fetch = [&] { return two.world.run(fetch_key(&two.lobby, &two.papers, two.other.address())); };
  check(fetch() == KeyAnswer::none, "no key is taken without a box");
  fetch();
}

void offer_welcome(std::string_view bytes) {
  Two two;
  two.answer_with(Lobby::kRedeem, {seal_under({}, bytes, two.world.random())});
  two.world.run(redeem(&two.host.runtime(), {}, kOtherSeed, {{two.other.address()}}));
}

void read_files_and_check_in(std::string_view bytes) {
  simulated::World world(1);
  Runtime& runtime = world.add_host().runtime();
  for (const char* name : {"orders", "tickets", "sightings", "neighbours"}) {
    world.run(runtime.disk.replace(name, std::string(bytes_of(hash64(bytes))).append(bytes)));
  }
  Papers papers(runtime, credentials());
  Member member(runtime, papers);
  transport::Rpc rpc(runtime, {}, world.host(0).address(), &member);
  dht::Gossip gossip(runtime, rpc, false);
  const dht::Directory directory(runtime, rpc, gossip, {}, {}, false);
  Roll roll(runtime, rpc, directory, papers);
  world.run(rpc.call(rpc.self(), Roll::kCheckIn, std::string(bytes), {}));
  for (const Sighting& seen : world.run(roll.ask({{.address = rpc.self().address}}))) {
    name_of(seen.role);
  }
}

void weigh_seats(std::string_view bytes) {
  if (wire::Seats seats; seats.ParseFromString(std::string(bytes))) {
    Bans bans{.spared = {Dismissed()}};
    cut_what_can_go(bans, std::vector(seats.ranges().begin(), seats.ranges().end()), [](dht::PeerId) { return false; });
  }
}

void ask_as_guest(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto method = reader.read<uint8_t>();
  std::string body(reader.rest());
  check(may_ask(Role::publish, method, body) || !may_ask(Role::search, method, body), "a publisher may search");
}

// With the checksum and the encoding that random changes would spoil.
void parse_ticket(std::string_view bytes) {
  const std::string whole = std::string(bytes_of(static_cast<uint32_t>(hash64(bytes)))).append(bytes);
  std::vector<char> encoded(2 * whole.size());
  const std::string text =
      std::string("mosaic2-") + sodium_bin2base64(encoded.data(), encoded.size(),
                                                  reinterpret_cast<const uint8_t*>(whole.data()), whole.size(),
                                                  sodium_base64_VARIANT_URLSAFE_NO_PADDING);
  if (const std::optional<app::Invite> invite = app::Invite::parse(text)) {
    check(!invite->contacts.empty() && invite->text() == text, "a ticket names its sponsor, and keeps its text");
  }
}

constexpr std::array kReaders{
    parse_order, apply_orders, ask_in_lobby, offer_orders, offer_key, offer_welcome, read_files_and_check_in,
    weigh_seats, ask_as_guest, parse_ticket};

}  // namespace
}  // namespace mosaic::members

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using mosaic::members::kReaders;
  if (size > 0) {
    kReaders.at(data[0] % kReaders.size())({reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
