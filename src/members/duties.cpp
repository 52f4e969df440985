#include "members/duties.h"

#include <fmt/core.h>

#include "dht/config.h"
#include "dht/consensus/lineage.h"
#include "members/packed.h"

namespace mosaic::members {
namespace {

using search::Failure;

// Each holder tells so many of a change. The neighbours see to it that chance leaves nobody out.
constexpr size_t kNeighboursTold = 2;
constexpr size_t kStrangersTold = 8;
// It must cross the largest network in a few hops.
constexpr size_t kStrangersToldOfNewKey = 30;
// Each peer that passes a key on only estimates its age.
constexpr Duration kLagOfOthers = 200ms;
constexpr Duration kHandoverTime = 1h;
constexpr Duration kRetryDelay = 1s;
// Shorter than a joiner waits for its card.
constexpr Duration kCatchUpTime = 2500ms;
constexpr Duration kSpreadTime = 20s;

Failure overtaken() {
  return search::bad_request("this order has no effect, since one that was drafted later undoes it; draft it again");
}

}  // namespace

Duties::Duties(Member& member, Peer peer)
    : member_(member),
      papers_(member.papers()),
      peer_(std::move(peer)),
      sources_(peer_.runtime, peer_.dht, papers_, peer_.contacts),
      roll_(peer_.runtime, peer_.rpc, peer_.dht.directory(), papers_, /*is_new=*/peer_.dht.lineage().root() == 0),
      invites_(peer_.dht, peer_.store),
      go_between_(member.lobby(), peer_.dht.directory()),
      warden_(peer_.runtime, peer_.rpc, peer_.dht, papers_, roll_),
      eraser_(peer_.runtime.clock, peer_.dht, peer_.store, ledger().blocks()),
      last_moment_(peer_.runtime.clock) {
  papers_.on_change([this] { note_change(); });
  member.exchange().on_refusal([this] { note_refusal(); });
  sources_.on_expulsions_to_judge([this] {
    if (judging_.size() == 0) {
      judging_.spawn(judge_brought_expulsions());
    }
  });
  member.exchange().set_sources(&sources_);
  member.sponsor().before_admitting([this] { return knows_all_orders(); }, &invites_);
  guard_cut_claims(peer_.dht, peer_.store);
  if (member.role() != Role::hold) {
    peer_.dht.directory().stop_disputing();
  }
  note_change();
  if (!papers_.key()) {
    std::ranges::for_each(peer_.contacts, std::bind_front(&Exchange::compare_with, &member.exchange()));
  }
}

Duties::~Duties() {
  papers_.on_change([] {});
  member_.exchange().on_refusal([] {});
  member_.exchange().set_sources(nullptr);
  member_.sponsor().before_admitting(nullptr, nullptr);
}

Task<> Duties::judge_brought_expulsions() {
  Census census;
  for (Duration pause = kRetryDelay; !census.knows_all_holders(); pause = std::min<Duration>(2 * pause, 1min)) {
    co_await Sleep(peer_.runtime.clock, pause);
    census = co_await warden_.census();
  }
  std::vector<Standing> holders;
  for (const Sighting& seen : census.roll) {
    if (seen.holds != 0) {
      holders.push_back(seen.standing);
    }
  }
  sources_.judge_expulsions(holders);
}

void Duties::note_change() {
  sources_.follow_the_dht();
  eraser_.look_again();
  for (const dht::RouteName route : ledger().revoked_routes()) {
    peer_.dht.directory().revoke(route);
  }
  warden_.stand_by();
  review_standings();
  if (!warden_.may_act()) {
    return;
  }
  const dht::Directory& directory = peer_.dht.directory();
  const dht::PeerId self = directory.self().id;
  const bool is_key_new = peer_.runtime.clock.now() < papers_.key_made() + TrafficKeys::kSealsAfter;
  for (const auto& told : {directory.peers_near(dht::Key{static_cast<uint64_t>(self)}, kNeighboursTold + 1),
                           directory.random_peers(is_key_new ? kStrangersToldOfNewKey : kStrangersTold)}) {
    for (const dht::PeerInfo& other : told) {
      if (other.id != self) {
        member_.exchange().compare_with(other.address);
      }
    }
  }
}

// Handing over begins only once the cuts are chosen, or it could give ranges to peers that are about to be cut.
void Duties::review_standings() {
  const Bans bans = papers_.bans();
  peer_.dht.directory().shun(bans.dismissed_peers());
  if (ending_.size() == 0 && bans.spares(papers_.card().member())) {
    ending_.spawn(hand_over());
  } else if (ending_.size() == 0 && papers_.has_new_role()) {
    ending_.spawn(start_again());
  }
}

void Duties::note_refusal() {
  if (last_moment_.pending()) {
    return;
  }
  if (papers_.is_borrowing()) {
    // Its own network may yet answer.
    last_moment_.set(peer_.runtime.clock.now() + dht::Lineage::kTimeToMeetKin, [this] {
      if (papers_.is_borrowing()) {
        end();
      }
    });
    return;
  }
  if (ending_.size() == 0 && papers_.has_a_better_card()) {
    ending_.spawn(start_again());
  } else if (ending_.size() == 0 && !peer_.dht.status().ranges.empty()) {
    ending_.spawn(hand_over());
  }
  // Until then the others may still use the key that it has.
  const bool is_handing_in = peer_.dht.directory().peers().owing_records().contains(peer_.dht.self().id);
  const Duration time_left = ending_.size() > 0 || is_handing_in ? TrafficKeys::kSealsAfter : 0s;
  last_moment_.set(peer_.runtime.clock.now() + time_left, [this] { end(); });
}

// Those that are cut count as peers for some seconds more.
bool Duties::is_needed_after_the_cuts() const {
  const dht::Directory& directory = peer_.dht.directory();
  const size_t cut = std::ranges::count_if(papers_.bans().cut, [&](const Dismissed& holder) {
    const dht::PeerRow* row = directory.peers().find(holder.peer);
    return holder.peer != directory.self().id && row != nullptr && row->alive();
  });
  return cut > 0 && directory.peer_count() <= dht::kMinCopies + cut;
}

Task<> Duties::hand_over() {
  Clock& clock = peer_.runtime.clock;
  peer_.runtime.log.warn("this peer is no longer a member, so it hands over what it holds");
  co_await Sleep(clock, 0s);
  while (is_needed_after_the_cuts() || co_await peer_.dht.leave(clock.now() + kHandoverTime)) {
    co_await Sleep(clock, kRetryDelay);
  }
  co_await roll_.pass_on();
  end();
}

Task<> Duties::start_again() {
  co_await Sleep(peer_.runtime.clock, 0s);
  co_await papers_.is_saved_by(Time::max());
  end();
}

void Duties::end() {
  const Standing own = papers_.card().standing();
  Fate fate{Fate::Kind::not_admitted,
            "this peer's invite has ended, since the network was closed or the peer that made it was expelled. Ask for "
            "a new one, and give it with --join"};
  if (papers_.is_borrowing()) {
    fate.reason =
        "the only peers that answer have run `mosaic recover` without this one, and do not admit it. Start it again "
        "once its own network answers, or ask them for a new invite, and give it with --rejoin --join";
  } else if (const wire::Order* order = ledger().expulsion_of(own.member, own.invite)) {
    fate = {Fate::Kind::expelled,
            "the network's stewards have expelled this peer" + (order->reason().empty() ? "" : ": " + order->reason())};
  } else if (papers_.has_new_role()) {
    fate = {Fate::Kind::new_role, "the network has closed, so this client starts again with a key of its own"};
  } else if (papers_.has_a_better_card()) {
    fate = {Fate::Kind::new_role, "only one of this peer's two invites counts here, so it starts again with that"};
  }
  std::exchange(peer_.end, [](const Fate& /*again*/) {})(std::move(fate));
}

Task<Support> Duties::seconders_by(Time deadline) {
  return find_seconders(&peer_.runtime.clock, &peer_.dht.directory(), &member_.exchange(), deadline);
}

Task<Support> Duties::catch_up() { return seconders_by(peer_.runtime.clock.now() + kCatchUpTime); }

Task<bool> Duties::knows_all_orders() { co_return co_await catch_up() != Support::none; }

Task<search::Outcome<wire::Order::Expulsion>> Duties::draft(Expellees expellees) {
  const Census census = co_await warden_.census();
  co_return draft_expulsion(std::move(expellees), census, ledger(), peer_.dht.directory());
}

std::optional<Failure> Duties::object_to(const Order& order) const {
  const wire::Order& text = order.text();
  if (!warden_.may_act()) {
    return Failure{Failure::Kind::forbidden, "only a peer that holds copies takes orders; choose one with --peer"};
  }
  if (!ledger().has_stewards() && !sources_.may_begin_with(order)) {
    return Failure{Failure::Kind::forbidden,
                   "this network has no steward yet. Only the founder's peer can name the first, or one that was "
                   "started with --first-steward and that steward's key"};
  }
  if (text.has_expulsion() && ledger().is_ended_by(text.expulsion(), papers_.card().standing())) {
    return search::bad_request("this order would expel the peer that is asked; choose another with --peer");
  }
  const std::string present = ledger().orders_of_this_term();
  if (text.has_stewards() && order.mandate() == ledger().mandate() &&
      !std::ranges::includes(list_in<OrderId>(text.stewards().upheld()), list_in<OrderId>(present))) {
    return search::bad_request("this order would revoke others that were given since it was drafted; draft it again");
  }
  // An order that the papers have taken spreads for good.
  Ledger trial = ledger();
  const Ledger::Verdict verdict = trial.add(order);
  if (verdict == Ledger::Verdict::lacks_signatures) {
    return search::bad_request(
        fmt::format("this order needs the signatures of {} of the stewards{}", ledger().stewards().need(),
                    text.has_stewards() ? fmt::format(", and of {} of the new ones", text.stewards().need()) : ""));
  }
  if (verdict == Ledger::Verdict::lacks_mandate) {
    return search::bad_request("this order is of another network, or of stewards who have been replaced");
  }
  if (verdict == Ledger::Verdict::added && text.has_block() && !text.block().lifts() &&
      trial.bytes() > kMaxLedgerBytes) {
    return Failure{Failure::Kind::too_large, "the network has no room for further blocks"};
  }
  return trial.fulfils(text.block()) ? std::nullopt : std::optional(overtaken());
}

Task<std::optional<Failure>> Duties::ask_for_objections(const Order* order, Support support) {
  const wire::Order& text = order->text();
  const bool replaces_stewards = text.has_stewards() && ledger().has_stewards();
  if (ledger().has(order->id()) || !(replaces_stewards || text.has_expulsion())) {
    co_return std::nullopt;
  }
  const Census census = co_await warden_.census();
  if (replaces_stewards && (!census.is_current || support != Support::enough)) {
    co_return Failure{Failure::Kind::busy,
                      "too few holders answer this peer, so the order might revoke others that it has not heard of"};
  }
  if (replaces_stewards && !text.stewards().drops_unknown()) {
    const size_t dissenters =
        co_await count_dissenters(&peer_.runtime.clock, &peer_.dht.directory(), &member_.exchange(), census.answered);
    // So many can acknowledge an order among themselves.
    if (const size_t unheard = census.silent.size() + dissenters; unheard >= dht::kMinCopies) {
      co_return Failure{Failure::Kind::busy,
                        fmt::format("{} holders do not answer, and this order would revoke any that only they have. "
                                    "Start them, or accept that by drafting it with --drop-unknown",
                                    unheard)};
    }
  }
  if (text.has_expulsion() && support == Support::none && !text.expulsion().drops_unknown()) {
    co_return Failure{Failure::Kind::busy,
                      "no other holder answers this peer, so it cannot tell whom else the order would shut out. Ask at "
                      "another peer, or accept that with --now --drop-unknown"};
  }
  // The ledger may have grown meanwhile.
  if (std::optional<Failure> objection = object_to(*order); objection || replaces_stewards) {
    co_return objection;
  }
  co_return object_to_expulsion(text.expulsion(), census, ledger(), peer_.dht.directory());
}

Task<std::optional<Failure>> Duties::submit(Order order, Time deadline) {
  const Support support = co_await seconders_by(std::min(deadline, peer_.runtime.clock.now() + kCatchUpTime));
  if (const std::optional<Secret>& secret = papers_.credentials().network_secret; secret && !ledger().has_stewards()) {
    order.sign(root_key_of(*secret));
  }
  std::optional<Failure> objection = object_to(order);
  if (!objection) {
    objection = co_await ask_for_objections(&order, support);
  }
  if (objection) {
    co_return objection;
  }
  papers_.add(order);
  co_return co_await enforce(&order, deadline);
}

Task<std::optional<Failure>> Duties::enforce(const Order* order, Time deadline) {
  Clock& clock = peer_.runtime.clock;
  const wire::Order& text = order->text();
  while (text.has_expulsion() && !papers_.bans().is_complete(ledger())) {
    if (clock.now() >= deadline || !warden_.may_act()) {
      co_return Failure{Failure::Kind::busy, "the order is taken, but has yet to be carried out; it is safe to repeat"};
    }
    if (!co_await warden_.carry_out()) {
      co_await Sleep(clock, kRetryDelay / 10);
    }
  }
  if (!co_await papers_.is_saved_by(deadline)) {
    co_return Failure{Failure::Kind::busy, "the order is taken, but this peer cannot save it; is its disk full?"};
  }
  // A network that lacks holders must be able to invite some, and each of them gets this order with its card.
  const bool needs_seconders = text.sponsor() != bytes_of(papers_.card());
  const Time latest = std::min(deadline, clock.now() + (needs_seconders ? kSpreadTime : kCatchUpTime));
  if (co_await seconders_by(latest) != Support::enough && needs_seconders) {
    co_return Failure{Failure::Kind::busy,
                      "the order is in force at this peer, but fewer than three holders have saved it, so it may yet "
                      "be lost. It spreads as they return, and is safe to repeat"};
  }
  if (!ledger().has(order->id()) || !ledger().fulfils(text.block())) {
    co_return overtaken();
  }
  if (!text.has_expulsion()) {
    co_return std::nullopt;
  }
  const auto key_stands_at = [this] { return papers_.key_made() + TrafficKeys::kStandsAloneAfter + kLagOfOthers; };
  // A network that saves nothing must still be able to expel.
  const bool is_urgent = text.expulsion().at_once();
  const Time given_up_at = is_urgent ? std::max(key_stands_at(), clock.now() + kRetryDelay) : latest;
  if (!co_await end_invites(&text.expulsion(), given_up_at) && !is_urgent) {
    co_return Failure{Failure::Kind::busy,
                      "the order is in force, but the network could not save that it ends the invites of the "
                      "expelled, so a sponsor that is cut off might admit them again; it is safe to repeat"};
  }
  co_await Sleep(clock, std::max(key_stands_at() - clock.now(), 0us));
  co_return std::nullopt;
}

Task<bool> Duties::end_invites(const wire::Order::Expulsion* expulsion, Time deadline) {
  if (expulsion->members().empty()) {
    co_return true;
  }
  const dht::Directory& directory = peer_.dht.directory();
  const std::vector<Sighting> roll = co_await roll_.ask(directory.peers_near({}, directory.peer_count()));
  std::vector<Standing> expelled;
  for (const Sighting& seen : roll) {
    if (set_contains(expulsion->members(), seen.standing.member)) {
      expelled.push_back(seen.standing);
    }
  }
  co_return co_await invites_.save_expelled(std::move(expelled), deadline);
}

}  // namespace mosaic::members
