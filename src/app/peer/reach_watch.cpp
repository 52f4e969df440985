#include "app/peer/reach_watch.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/peer/addresses.h"
#include "app/peer/flow_watch.h"
#include "app/peer/reach_advice.h"
#include "dht/directory/directory.h"
#include "dht/gossip/gossip.h"

namespace mosaic::app {

namespace {

using Cause = Standby::Cause;
using Verdict = ReachJudge::Verdict;

constexpr Duration kRoutineInterval = 30s;
constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestUrgentPause = 2s;
// A holder gets several heartbeats in this time.
constexpr Duration kSilence = 2s;
// Calls to several peers have failed in this time.
constexpr Duration kUnanswered = 8s;
constexpr Duration kHandOverTime = 10min;
constexpr Duration kShortestRouterPause = 1s;
constexpr Duration kLongestRouterPause = 1min;
constexpr Duration kTimeToReplaceVotes = 10s;
constexpr Duration kFirstRest = 1h;
constexpr Duration kLongestRest = 24h * 7;
constexpr size_t kHelpers = 4;
constexpr size_t kCandidates = 32;
constexpr size_t kMostSilent = 256;

uint64_t datagrams(const std::array<transport::Traffic, transport::kPriorities>& classes) {
  uint64_t count = 0;
  for (const transport::Traffic& traffic : classes) {
    count += traffic.datagrams;
  }
  return count;
}

// While the line is down, a neighbour at home still reaches the peer, but the rest of the network never would there.
bool reaches_as_far(Address found, Address old) { return !is_loopback(found) && (!is_local(found) || is_local(old)); }

constexpr std::string_view kRouterIsFull =
    "The router drops new connections, also the household's, since its table has no room for all the peers that call "
    "this one";

std::string advice_for(const Standby& standby) {
  if (standby.cause == Cause::full_router) {
    return fmt::format(
        "{}. So it works as a client, and tries again after {} h: raise the router's limit on connections, or else run "
        "this peer with --client-only.",
        kRouterIsFull, standby.rest / 1h);
  }
  return fmt::format(
      "The other peers answer only over {}, so this one works as a client, through a relay. To hold copies it needs "
      "UDP over IPv4, out and in.",
      standby.cause == Cause::only_ipv6 ? "IPv6" : "TCP");
}

}  // namespace

ReachWatch::ReachWatch(Peer peer) : peer_(std::move(peer)), clock_(peer_.runtime.clock) {
  if (peer_.standby.cause == Cause::unreachable) {
    explain_failure();
  } else if (stands_by()) {
    explain(advice_for(peer_.standby));
  }
  tasks_.spawn(watch());
}

Task<> ReachWatch::watch() {
  if (peer_.standby.cause == Cause::full_router) {
    peer_.router.give_back();
    co_await Sleep(clock_, peer_.standby.rest, kSlackOfChores);
  }
  if (peer_.place.is_known() && !is_this_machine(peer_.place.advertise)) {
    tasks_.spawn(look_outside());
    if (!stands_by()) {
      tasks_.spawn(spare_the_router());
    }
  }
  while (!peer_.place.is_known()) {
    co_await look_outside();
    co_await Sleep(clock_, kShortestPause);
  }
  bool is_routine = false;
  for (Duration pause = kShortestPause;;) {
    is_routine = co_await check(is_routine);
    if (is_routine) {
      pause = kShortestPause;
      co_await rest_while_in_touch();
      continue;
    }
    const bool can_wait =
        stands_by() || judge_.verdict() == Verdict::unreachable || (peer_.door.is_open() && !judge_.is_failing());
    pause = std::min(2 * pause, can_wait ? kRoutineInterval / 2 : kLongestUrgentPause);
    co_await Sleep(clock_, peer_.runtime.random.jitter(pause));
  }
}

// A holder is answered at the address that it advertises, so after a change it gets no replies.
Task<> ReachWatch::rest_while_in_touch() {
  const transport::Counters& counters = peer_.node.rpc().counters();
  for (const Time until = clock_.now() + peer_.runtime.random.jitter(kRoutineInterval); clock_.now() < until;) {
    const uint64_t sent = datagrams(counters.sent);
    const uint64_t received = datagrams(counters.received);
    co_await Sleep(clock_, kSilence, kSlackOfChores);
    // A spare may well neither send nor receive for this long.
    const bool hears_nothing = datagrams(counters.received) == received && datagrams(counters.sent) != sent;
    // At another peer's former address it gets that one's mail, but still no replies.
    if (hears_nothing || peer_.node.dht().gossip().unanswered_for() >= kUnanswered) {
      co_return;
    }
  }
}

Task<bool> ReachWatch::check(bool is_routine) {
  const transport::Rpc& rpc = peer_.node.rpc();
  const uint64_t received = datagrams(rpc.counters().received);
  const std::vector<Address> helpers = choose_helpers(is_routine ? 1 : kHelpers);
  const Reports reports = co_await ask_all(helpers, peer_.place.advertise);

  ReachJudge::Round round{.port_is_sound = datagrams(rpc.counters().received) != received && !rpc.is_congested()};
  Address witness;
  for (size_t i = 0; i < helpers.size(); ++i) {
    if (const auto& report = reports[i]; report && report->reached()) {
      ++round.reached;
      witness = helpers[i];
    } else if (report) {
      ++round.missed;
    }
  }
  if (round.fails()) {
    peer_.router.note_port_taken(std::ranges::any_of(reports, [](const auto& one) { return one && one->is_taken(); }));
  }
  judge_.add(round, clock_.now(), peer_.door.is_open());
  std::optional<Place> found = round.reached == 0 ? better_place(reports) : std::nullopt;
  if (!found && (round.passes() || judge_.has_doubts())) {
    found = co_await offered_place(round.reached == 0);
  }
  if (found) {
    peer_.runtime.log.warn(fmt::format("the others do not reach this peer at {}, so it starts again on {}, known as {}",
                                       peer_.place.advertise.text(), found->listen.text(), found->advertise.text()));
    peer_.restart({.moved_to = found});
    co_return false;
  }
  if (round.fails()) {
    ask_router();
  }
  act_on_verdict();
  if (round.passes()) {
    silent_.clear();
    router_pause_ = std::min(router_pause_, kShortestRouterPause);
    const bool is_mapped = peer_.router.forwarded_port() == peer_.place.advertise.port;
    peer_.probes.note({true, fmt::format("The peer at {} reached this one at {}, as a stranger would.{}",
                                         witness.text(), peer_.place.advertise.text(),
                                         is_mapped ? " The router forwards that port at this peer's request." : "")});
    peer_.advise(router_advice_);
  } else if (judge_.has_doubts()) {
    explain_failure();
  } else if (!round.fails() && !is_routine) {
    note_silence(helpers);
  }
  co_return round.passes();
}

Task<ReachWatch::Reports> ReachWatch::ask_all(std::vector<Address> helpers, Address address) {
  std::vector<Task<Reports::value_type>> questions;
  for (const Address helper : helpers) {
    questions.push_back(ask(helper, address));
  }
  co_return co_await when_all(clock_, std::move(questions));
}

Task<ReachWatch::Reports::value_type> ReachWatch::ask(Address helper, Address address) {
  const Reports::value_type report = co_await peer_.knocks.ask(helper, address, judge_.is_failing());
  if (report) {
    note_seen_host(helper, report->seen_host());
  } else {
    silent_.insert(helper);
  }
  co_return report;
}

Task<> ReachWatch::look_outside() {
  const std::vector<Address> helpers = choose_helpers(kHelpers);
  const Reports reports = co_await ask_all(helpers, Address());
  if (!peer_.place.is_known() && std::ranges::none_of(reports, &Reports::value_type::has_value)) {
    note_silence(helpers);
  }
}

void ReachWatch::note_silence(const std::vector<Address>& helpers) {
  if (stands_by() || router_advice_) {
    return;
  }
  peer_.probes.note_silence(helpers);
  if (peer_.ipv6_host_of && !peer_.is_founding && trying_other_ways_.size() == 0) {
    std::vector<Address> asked = peer_.contacts;
    std::ranges::copy(helpers, std::back_inserter(asked));
    std::erase_if(asked, is_local);
    trying_other_ways_.spawn(try_other_ways(std::move(asked)));
  }
}

Task<> ReachWatch::try_other_ways(std::vector<Address> helpers) {
  const auto is_cut_off = [this] {
    return !peer_.door.is_open() || peer_.node.dht().gossip().unanswered_for() >= kUnanswered;
  };
  if (!is_cut_off()) {
    co_return;
  }
  const std::optional<Way> way = co_await peer_.knocks.find_way(std::move(helpers), peer_.ipv6_host_of);
  if (way && way != Way::udp && is_cut_off()) {
    restart_with(way == Way::ipv6 ? Cause::only_ipv6 : Cause::only_tcp);
  }
}

void ReachWatch::rest() const {
  peer_.restart({.standby = {Cause::full_router, std::clamp(2 * peer_.standby.rest, kFirstRest, kLongestRest)}});
}

// To hear that its votes have gone too, it would need new flows.
Task<> ReachWatch::rest_once_copies_have_gone() {
  const auto serves = [](const dht::RangeStatus& range) { return range.role == "serving"; };
  do {
    co_await Sleep(clock_, kTimeToReplaceVotes);
  } while (std::ranges::any_of(peer_.node.dht().status().ranges, serves));
  rest();
}

Task<> ReachWatch::spare_the_router() {
  for (;;) {
    co_await until_router_is_full(&peer_.runtime, &peer_.node, &peer_.knocks,
                                  [this] { return peer_.router.hosts().has_value(); });
    router_advice_ = fmt::format("{}. So it hands over its copies.", kRouterIsFull);
    explain(*router_advice_);
    TaskScope impatience;
    impatience.spawn(rest_once_copies_have_gone());
    const std::optional<std::string> refusal = co_await peer_.node.dht().leave(clock_.now() + kHandOverTime);
    impatience.cancel_all();
    if (!refusal) {
      rest();
      co_return;
    }
    router_advice_ = fmt::format("{}, and it cannot hand over its copies ({}).", kRouterIsFull, *refusal);
    explain(*router_advice_);
    co_await Sleep(clock_, kHandOverTime, kSlackOfChores);
    router_advice_.reset();
  }
}

void ReachWatch::note_seen_host(Address helper, uint32_t seen) {
  // A helper at a public address that sees a private one is behind the same router.
  const Address outside{reaches_as_far({seen}, helper) ? seen : helper.host, peer_.place.listen.port};
  if (is_loopback(outside)) {
    return;
  }
  const uint32_t own = own_host_towards(helper);
  if (seen == outside.host && (peer_.place.listen.host == kAnyHost || peer_.place.listen.host == own)) {
    peer_.router.note_path(own, seen);
  }
  // Even if knocks get through, since they may do so by what is left of an earlier run's hour.
  if (router_pause_ == Duration()) {
    ask_router();
  }
  if (!peer_.place.is_known()) {
    peer_.runtime.log.info(fmt::format("the peer at {} sees this one at {}", helper.text(), host_text(outside.host)));
    peer_.restart({.moved_to = Place{peer_.place.listen, outside}});
  }
}

void ReachWatch::ask_router() {
  if (peer_.router.hosts() && clock_.now() >= router_asked_ + router_pause_) {
    peer_.router.ask_to_forward(peer_.place.listen.port, peer_.place.advertise.port);
    router_asked_ = clock_.now();
    router_pause_ = std::clamp(2 * router_pause_, kShortestRouterPause, kLongestRouterPause);
  }
}

Task<std::optional<Place>> ReachWatch::offered_place(bool is_needed) {
  const std::optional<uint16_t> port = peer_.router.forwarded_port();
  if (!port || port == peer_.place.advertise.port || !peer_.router.hosts()) {
    co_return std::nullopt;
  }
  const Address offered{peer_.router.hosts()->outside, *port};
  // Two holders behind one router call each other at its public address, which not every router leads back in.
  if (is_needed &&
      (!peer_.router.is_port_taken() || (co_await peer_.knocks.ask(offered, Address(), false)).has_value())) {
    co_return Place{peer_.place.listen, offered};
  }
  peer_.router.give_back();
  co_return std::nullopt;
}

std::vector<Address> ReachWatch::choose_helpers(size_t most) {
  const auto choose_among = [&](std::vector<Address> candidates) {
    std::erase_if(candidates, [this](Address candidate) { return silent_.contains(candidate); });
    std::ranges::shuffle(candidates, peer_.runtime.random);
    return choose_strangers(peer_.place.advertise, candidates, most);
  };
  std::vector<Address> candidates = peer_.door.is_open() ? std::vector<Address>() : peer_.door.callers();
  for (const dht::PeerInfo& listed : peer_.node.dht().directory().random_peers(kCandidates)) {
    candidates.push_back(listed.address);
  }
  if (silent_.size() >= kMostSilent) {
    silent_.clear();
  }
  // Only then those that may be long gone.
  if (choose_among(candidates).empty()) {
    std::ranges::copy(peer_.contacts, std::back_inserter(candidates));
    std::ranges::copy(dht::AddressBook::saved_addresses(peer_.runtime.disk), std::back_inserter(candidates));
  }
  if (choose_among(candidates).empty()) {
    silent_.clear();
  }
  return choose_among(std::move(candidates));
}

std::optional<Place> ReachWatch::better_place(const Reports& reports) const {
  const auto [listen, advertise] = peer_.place;
  for (const std::optional<wire::KnockReport>& report : reports) {
    if (!report) {
      continue;
    }
    // The line works, but the machine itself has another address now. The next run finds out which.
    if (!is_this_machine(listen)) {
      return Place{{kAnyHost, listen.port}, advertise};
    }
    if (const Address found{report->other_host(), advertise.port};
        found.host != kAnyHost && reaches_as_far(found, advertise)) {
      return Place{listen, found};
    }
  }
  return std::nullopt;
}

void ReachWatch::act_on_verdict() {
  const Verdict verdict = judge_.verdict();
  // As a laptop away from home. No reply reaches it, so it can neither serve nor hand over, and keeps its copies.
  const bool is_cut_off_by_router =
      peer_.router.hosts() && judge_.has_doubts() && peer_.node.dht().gossip().unanswered_for() >= kUnanswered;
  if (peer_.door.is_open() && is_cut_off_by_router &&
      (!peer_.is_founding || peer_.node.dht().directory().has_routes())) {
    restart_with(Cause::unreachable);
  } else if (peer_.door.is_open()) {
    peer_.node.dht().directory().declare_unreachable(verdict == Verdict::unreachable);
    if (verdict == Verdict::unreachable && handing_over_.size() == 0) {
      handing_over_.spawn(hand_over());
    }
  } else if (verdict == (stands_by() ? Verdict::reachable : Verdict::unreachable)) {
    restart_with(stands_by() ? Cause::none : Cause::unreachable);
  } else if (verdict == Verdict::reachable) {
    peer_.door.open();
  }
}

Task<> ReachWatch::hand_over() {
  // Between two tries it would be listed again, and be given new copies, so only a refusal makes it pause.
  for (Time deadline = clock_.now(); clock_.now() >= deadline && judge_.verdict() == Verdict::unreachable;) {
    deadline = clock_.now() + kHandOverTime;
    why_it_stays_.reset();
    why_it_stays_ = co_await peer_.node.dht().leave(deadline);
    if (!why_it_stays_) {
      restart_with(Cause::unreachable);
      co_return;
    }
  }
}

void ReachWatch::explain_failure() {
  std::string effect = "so it works as a client and serves no copies";
  if (peer_.door.is_open()) {
    effect = why_it_stays_ ? fmt::format("and it cannot hand over its copies ({})", *why_it_stays_)
                           : "and if that lasts, its copies go to other peers";
  }
  const std::string advice =
      advice_on({.listen = peer_.place.listen,
                 .advertise = peer_.place.advertise,
                 .router = peer_.router.hosts(),
                 .may_ask_router = peer_.router.may_be_asked(),
                 .router_has_agreed = peer_.router.forwarded_port() == peer_.place.advertise.port,
                 .is_taken = peer_.router.is_port_taken()},
                effect);
  // A newcomer is about to start again, and says it then.
  explain(router_advice_.value_or(advice), stands_by() || peer_.door.is_open());
}

void ReachWatch::explain(const std::string& advice, bool is_worth_a_warning) {
  if (advice != peer_.probes.reachability().explanation && is_worth_a_warning) {
    peer_.runtime.log.warn(advice);
  }
  peer_.probes.note({false, advice});
  peer_.advise(advice);
}

}  // namespace mosaic::app
