#include "app/peer/reach_watch.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/peer/addresses.h"
#include "dht/directory/directory.h"
#include "dht/gossip/gossip.h"

namespace mosaic::app {

namespace {

using Verdict = ReachJudge::Verdict;

constexpr Duration kRoutineInterval = 30s;
constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestUrgentPause = 2s;
// A holder gets several heartbeats in this time.
constexpr Duration kSilence = 2s;
// Calls to several peers have failed in this time.
constexpr Duration kUnanswered = 8s;
constexpr Duration kHandOverTime = 10min;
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

std::string how_to_open(const Place& place) {
  if (is_loopback(place.listen)) {
    return fmt::format("Give --listen 0.0.0.0:{} and --advertise with this machine's public address",
                       place.listen.port);
  }
  return fmt::format(
      "Forward that UDP port to this machine's port {}, open it in the firewall, and check that --advertise gives the "
      "public address",
      place.listen.port);
}

}  // namespace

ReachWatch::ReachWatch(Peer peer) : peer_(std::move(peer)), clock_(peer_.runtime.clock) {
  if (peer_.stands_by) {
    explain_failure();
  }
  tasks_.spawn(watch());
}

Task<> ReachWatch::watch() {
  bool is_routine = false;
  for (Duration pause = kShortestPause;;) {
    is_routine = co_await check(is_routine);
    if (is_routine) {
      pause = kShortestPause;
      co_await rest_while_in_touch();
      continue;
    }
    const bool can_wait =
        peer_.stands_by || judge_.verdict() == Verdict::unreachable || (peer_.door.is_open() && !judge_.is_failing());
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
  std::vector<Task<Reports::value_type>> questions;
  questions.reserve(helpers.size());
  for (const Address helper : helpers) {
    questions.push_back(peer_.knocks.ask(helper, peer_.place.advertise, judge_.is_failing()));
  }
  const Reports reports = co_await when_all(clock_, std::move(questions));

  ReachJudge::Round round{.port_is_sound = datagrams(rpc.counters().received) != received && !rpc.is_congested()};
  Address witness;
  for (size_t i = 0; i < helpers.size(); ++i) {
    if (const auto& report = reports[i]; !report) {
      silent_.insert(helpers[i]);
    } else if (report->reached()) {
      ++round.reached;
      witness = helpers[i];
    } else {
      ++round.missed;
    }
  }
  judge_.add(round, clock_.now(), peer_.door.is_open());
  if (const std::optional<Place> found = round.reached == 0 ? better_place(reports) : std::nullopt) {
    peer_.runtime.log.warn(
        fmt::format("the others no longer reach this peer at {}, so it starts again on {}, known as {}",
                    peer_.place.advertise.text(), found->listen.text(), found->advertise.text()));
    peer_.restart({.moved_to = found});
    co_return false;
  }
  act_on_verdict();
  if (round.passes()) {
    silent_.clear();
    peer_.probes.note({true, fmt::format("The peer at {} reached this one at {}, as a stranger would.", witness.text(),
                                         peer_.place.advertise.text())});
    peer_.advise(std::nullopt);
  } else if (judge_.has_doubts()) {
    explain_failure();
  } else if (!round.fails() && !is_routine && !peer_.stands_by) {
    peer_.probes.note_silence(helpers);
  }
  co_return round.passes();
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
  if (peer_.door.is_open()) {
    peer_.node.dht().directory().declare_unreachable(verdict == Verdict::unreachable);
    if (verdict == Verdict::unreachable && handing_over_.size() == 0) {
      handing_over_.spawn(hand_over());
    }
  } else if (verdict == (peer_.stands_by ? Verdict::reachable : Verdict::unreachable)) {
    peer_.restart({.stands_by = !peer_.stands_by});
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
      peer_.restart({.stands_by = true});
      co_return;
    }
  }
}

void ReachWatch::explain_failure() {
  std::string effect = "so it holds no copies until they can";
  if (peer_.door.is_open()) {
    effect = why_it_stays_ ? fmt::format("and it cannot hand over its copies ({})", *why_it_stays_)
                           : "and if that lasts, its copies go to other peers";
  }
  const std::string advice = fmt::format(
      "Strangers cannot reach this peer at {}, {}. {}. Or, only to search and publish, run it with --client-only.",
      peer_.place.advertise.text(), effect, how_to_open(peer_.place));
  peer_.probes.note({false, advice});
  peer_.advise(advice);
}

}  // namespace mosaic::app
