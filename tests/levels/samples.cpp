// Prints a sample of each packed format that peers share, for formats.py. A sample's values may never change: add
// another instead.
#include <fmt/format.h>

#include "dht/directory/directory.h"
#include "dht/directory/grade_book.h"
#include "dht/entry_wire.h"
#include "dht/gossip/fact_store.h"
#include "dht/reads/read_server.h"
#include "index/postings/filing.h"
#include "index/postings/lookup_wire.h"
#include "members/roll.h"
#include "runtime/simulated/world.h"
#include "search/records/objection.h"
#include "transport/frame.h"

namespace mosaic {
namespace {

constexpr dht::Key kKey{0x1112131415161718};
constexpr dht::Version kVersion{0x2122232425262728};
constexpr vision::Code kCode{1, 2, 3};
constexpr vision::Keypoint kKeypoint{.x = 4, .y = 5, .log_size = 6, .angle = 7};

void print(std::string_view name, std::string_view bytes) {
  fmt::print("sample {} {:02x}\n", name, fmt::join(std::as_bytes(std::span(bytes)), ""));
}

void print_datagram() {
  using namespace transport;
  const Frame frame{.sent_at = Duration(0x0102030405060708),
                    .call = 1,
                    .host = 2,
                    .port = 3,
                    .kind = FrameKind::other_level,
                    .priority = Priority::write,
                    .queue = 4,
                    .method = 5,
                    .fragment = 6,
                    .fragments = 7,
                    .ends_burst = 1,
                    .unconfirmed = 1,
                    .burst = 8,
                    .edition = 9,
                    .stamp = 10,
                    .wait = 11,
                    .lineage = 12,
                    .levels = {.open = 13, .lowest = 14, .highest = 15},
                    .rider_bytes = 3};
  std::string datagram;
  Cipher({1}).seal({Incarnation{2}, Incarnation{3}, 4}, bytes_of(frame), "payload", datagram);
  print("datagram", datagram);
  print("grade", bytes_of(dht::GradeBook::Grade::of(dht::Subject{1}, 20ms, 3s)));
  print("fragment-size", bytes_of(uint16_t{kFragmentBytes}));
}

void print_facts() {
  using namespace dht;
  const PeerRow peer{
      .info = {.id = PeerId{1}, .incarnation = Incarnation{2}, .address = {3, 4}, .machine = 5, .region = 6, .area = 9},
      .condition = {.slow = true, .leaving = true, .mending = true},
      .level = 8,
      .stamp = 7};
  std::string facts;
  pack_fact(facts, TopicId::peers, peer.fact());
  print("peer-fact", facts);

  simulated::World world(1);
  Runtime& runtime = world.add_host().runtime();
  transport::Rpc rpc(runtime, {}, {});
  Gossip gossip(runtime, rpc, false);
  const PeerTable peers(runtime, gossip, peer.info, peer.level, false, nullptr);
  facts.clear();
  pack_fact(facts, TopicId::peers, peers.abridge(peer.fact()), true);
  print("abridged-peer-fact", facts);

  RouteTable routes(gossip);
  routes.learn(Range::around(kKey, 9), 10, std::array{PeerId{1}, PeerId{2}});
  print("route-fact", routes.fact(*routes.find(kKey)));
}

void print_lookups() {
  const storage::RollCall call{300, 2, 1, true, {storage::initials_of(kKey)}};
  std::string request;
  for (const storage::Lookup& lookup : {storage::Lookup{.code = kCode, .wanted_hits = 1, .effort = 2},
                                        {.code = kCode, .wanted_hits = 1, .effort = 2, .twins = {kKey, 3}},
                                        {.code = kCode, .wanted_hits = 1, .effort = 2, .slice = 3},
                                        {.code = kCode, .roll = call}}) {
    dht::pack_question(request, {dht::ServiceId{1}, {kKey, index::LookupQuestion(lookup).bytes()}, true});
  }
  print("lookups", request);

  const index::Plan split = index::Plan::split(kKey, vision::Centres({kCode, {9}}), index::Cause::traffic, 10);
  const index::Plan stripe = index::Plan::stripe(kKey, 3, index::Cause::length, 10);
  print("plans", split.bytes() + stripe.bytes() + index::Plan::merge(kKey, dht::Key{1}, index::Cause::border).bytes());

  storage::Nearest nearest;
  nearest.list_length = 1;
  nearest.background = 2;
  nearest.is_cut_short = true;
  nearest.hit_count = 1;
  nearest.hit_slots[0] = {.image = kKey, .version = kVersion, .ordinal = 3, .distance = 8, .keypoint = kKeypoint};
  std::string answer;
  index::append_answer(answer, nearest, {.code = kCode}, std::array{&stripe}, {.with_plans = true});
  print("hits", answer);

  std::string rolls;
  nearest.hit_count = 0;
  for (const bool is_full : {false, true}) {
    nearest.roll.members.push_back({.image = kKey, .distance = 100, .scale = 160});
    nearest.roll.is_full = is_full;
    index::append_answer(rolls, nearest, {.roll = call}, {});
  }
  print("rolls", rolls);
}

void print_entries() {
  using namespace search;
  const ImageId id{kKey, 1};
  const layout::Slot slot = layout::Slot::of({2}, "name");
  dht::Batch batch;
  storage::Posting{{kKey, 1}, kVersion, {{kCode, kKeypoint}}}.add_to(batch, dht::Key{2});
  layout::add_intent(batch, id, slot, kVersion);
  layout::add_claim(batch, slot, kVersion);
  print("entries", batch.bytes());
  print("entries-on-the-wire", to_wire(batch));
  print("names", layout::slot_name(layout::kListingKind, id, slot) + layout::tombstone_name(id, slot.publisher) +
                     layout::Seal{id, slot, kVersion}.name());
  print("body", layout::encode_body({.codes = {kCode}, .keypoints = {kKeypoint}}));

  index::Filing filing;
  filing.move(1, kKey);
  print("filing", Objection{.kind = Objection::Kind::filing_stays, .filing = filing}.reason());
}

void print_members() {
  using namespace members;
  const Card card = Card{{1}, {{2}}, {3}, Role::publish}.signed_by(root_key_of({4}));
  print("card", bytes_of(card));
  print("guest-key", bytes_of(guest_secret({5}, incarnation_of(card, 6))));
  print("sighting", bytes_of(Sighting{card.standing(), dht::PeerId{7}, 8, 9, Role::search, 1, 10}));
  print("dismissed", bytes_of(Dismissed{card.standing(), dht::PeerId{7}}));
  print("first-order", first_order(root_key_of({4}), SigningKey({11})).bytes());
}

}  // namespace
}  // namespace mosaic

int main() {  // NOLINT(bugprone-exception-escape)
  fmt::print("{} {}\n", mosaic::dht::Release().lowest, mosaic::dht::Release().highest);
  mosaic::print_datagram();
  mosaic::print_facts();
  mosaic::print_lookups();
  mosaic::print_entries();
  mosaic::print_members();
}
