#include "app/peer/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "app/peer/region_health.h"
#include "dht/config.h"
#include "dht/consensus/lineage.h"
#include "dht/directory/directory.h"
#include "dht/gossip/gossip.h"

namespace mosaic::app {

namespace {

using dht::SomePeers;
using State = Health::State;

constexpr Duration kLookInterval = 1s;
// Longer than a publish may take, so that failures which end together are never all forgotten before the next.
constexpr size_t kLooksAtAnswers = 12;
constexpr size_t kLooksForEachCountWhenLarge = 4;
constexpr uint64_t kFewestBusyAnswers = 3;
// Every peer calls another at least every 4 s, and tries new ones once two calls of 2 s each have failed.
constexpr Duration kCutOffAfter = 8s;
// A peer's ranges may be counted short somewhat before or after it is listed as gone.
constexpr Duration kGoneBeforeShort = 15s;
// A large network always has some range under repair, which says nothing of a peer that went long ago.
constexpr Duration kLongestRepair = 10min;
// A slow peer's ranges stay short for minutes, and a lost one's are replaced within this.
constexpr Duration kUsualRepair = 30s;
// A change of state is logged at once, and other news at most this often.
constexpr Duration kLogInterval = 10s;
constexpr size_t kMostPeersNamed = 5;
// From this many peers on some are always slow or under repair, and one in so many is no cause for alarm.
constexpr size_t kLeastPeersForShares = 1000;
constexpr size_t kSoundForEachTroubled = 200;
// A publish needs about 300 ranges, so with one in so many stuck, a tenth of the publishes fail.
constexpr size_t kSoundForEachStuck = 3000;

// Such as "The peers at A and B are", for `one` "is" and `many` "are".
std::string the_peers(const SomePeers& peers, std::string_view one, std::string_view many) {
  std::vector<std::string> names;
  for (size_t i = 0; i < std::min(peers.count, kMostPeersNamed); ++i) {
    names.push_back(peers.first[i].text());
  }
  if (peers.count > names.size()) {
    names.push_back(fmt::format("{} more", peers.count - names.size()));
  }
  return names.size() == 1 ? fmt::format("The peer at {} {}", names[0], one)
                           : fmt::format("The peers at {} and {} {}", fmt::join(names.begin(), names.end() - 1, ", "),
                                         names.back(), many);
}

std::string_view it_or_them(const SomePeers& peers) { return peers.count == 1 ? "it" : "them"; }

std::string ranges_have(size_t number, const dht::CopyCounter::Count& count) {
  return fmt::format("{} of {} ranges {}", number, count.ranges, number == 1 ? "has" : "have");
}

// `some` and `all` count either ranges or peers.
State state_with_troubled(size_t some, size_t all, size_t peers) {
  return peers >= kLeastPeersForShares && some * kSoundForEachTroubled <= all ? State::healthy : State::degraded;
}

State state_with_stuck(size_t some, size_t all) {
  return some * kSoundForEachStuck <= all ? State::degraded : State::unavailable;
}

SomePeers owing_records(const dht::Directory& directory) {
  std::vector<dht::PeerInfo> owing;
  for (const dht::PeerId id : directory.peers().owing_records()) {
    owing.push_back(directory.peer(id).value());
  }
  return SomePeers::of(owing);
}

std::vector<dht::PeerInfo> silent_peers(const dht::Status& status) {
  std::vector<dht::PeerInfo> silent = status.awaited;
  for (const dht::Trouble& trouble : status.troubles) {
    if (trouble.kind == dht::Trouble::Kind::silent &&
        std::ranges::count(status.behind_broken_paths, trouble.peer) == 0) {
      silent.push_back(trouble.peer);
    }
  }
  return silent;
}

// The directory lists a leaver as gone from the start, so only its silence shows that it has not finished.
std::vector<dht::PeerInfo> silent_leavers_with_votes(const dht::Status& status, search::Node& node) {
  std::vector<dht::PeerInfo> leavers;
  for (const dht::RangeStatus& range : status.ranges) {
    for (const dht::PeerInfo& witness : range.witnesses) {
      const dht::PeerRow* row = node.dht().directory().peers().find(witness.id);
      if (!range.outdated && row != nullptr && row->condition.leaving && node.rpc().is_silent(row->info.address) &&
          std::ranges::count(leavers, row->info) == 0) {
        leavers.push_back(row->info);
      }
    }
  }
  return leavers;
}

// New peers cannot stand in for lost ones without a quorum to admit them, and a slow peer may have the last copy.
void name_peers(Health& health, size_t peers, bool may_lack_quorum) {
  if (!health.gone.empty()) {
    health.add(
        state_with_troubled(health.gone.count, peers, peers),
        fmt::format("{} gone. Start {} again{}.", the_peers(health.gone, "is", "are"), it_or_them(health.gone),
                    may_lack_quorum ? ". If that is impossible, see \"When a range has lost its quorum\" in the manual"
                                    : ", or add peers instead"));
  }
  if (!health.full.empty()) {
    health.add(state_with_troubled(health.full.count, peers, peers),
               fmt::format("{} full or cannot write. Free disk space there, raise --max-disk, or add "
                           "peers. If the disk has room, check it for errors.",
                           the_peers(health.full, "is", "are")));
  }
  if (!health.slow.empty()) {
    const std::string advice = may_lack_quorum
                                   ? fmt::format("but keep {} running", it_or_them(health.slow))
                                   : fmt::format("or take {} out with `mosaic leave`", it_or_them(health.slow));
    health.add(state_with_troubled(health.slow.count, peers, peers),
               fmt::format("{} slow. Check the line, disk and processor there, {}.",
                           the_peers(health.slow, "is", "are"), advice));
  }
}

void judge_words(Health& health, const dht::Status& status, dht::Directory& directory) {
  const std::vector<Address> repeaters = directory.false_words().repeaters();
  for (const Address peer : repeaters | std::views::take(kMostPeersNamed)) {
    health.add(State::degraded, fmt::format("The peer at {} keeps saying what others contradict. Check its memory and "
                                            "its build, or have a steward expel it.",
                                            peer.text()));
  }
  std::set<std::string> routes;
  for (const dht::RangeStatus& held : status.ranges | std::views::filter(&dht::RangeStatus::answers_reads)) {
    std::ranges::transform(directory.far_above(held.range, held.epoch), std::inserter(routes, routes.end()),
                           &dht::RouteName::text);
  }
  if (!routes.empty()) {
    health.add(State::degraded,
               fmt::format("A route hides ranges that this peer serves. Unless `mosaic recover` has run without this "
                           "peer, it is false, and a steward can undo it with `mosaic steward revoke {}`.",
                           fmt::join(routes | std::views::take(kMostPeersNamed), " ")));
  }
}

}  // namespace

void Health::add(State at_least, std::string reason) {
  state = std::max(state, at_least);
  reasons.push_back(std::move(reason));
}

HealthWatch::HealthWatch(Runtime& runtime, search::Node& node, dht::Options options)
    : runtime_(runtime),
      node_(node),
      options_(std::move(options)),
      counter_(node.dht().directory()),
      whole_at_(runtime.clock.now()) {
  tasks_.spawn(keep_watching());
}

std::optional<std::string> HealthWatch::why_not_ready(const dht::Status& status) const {
  const dht::Directory& directory = node_.dht().directory();
  if (status.ready) {
    return std::nullopt;
  }
  if (directory.has_routes()) {
    return "catching up with the network";
  }
  if (options_.founding_peers > 0) {
    return fmt::format("founding the network once {} peers have joined; {} so far", options_.founding_peers,
                       directory.peer_count());
  }
  return "looking for the network. If it was never founded, run `mosaic init` again and restart the first peer";
}

Health HealthWatch::assess() {
  const dht::Status status = node_.dht().status();
  const dht::CopyCounter::Count count = counter_.count(silent_peers(status), status.makeup);
  Health health;
  const bool is_cut_off = node_.dht().gossip().unanswered_for() > kCutOffAfter;
  if (std::optional<std::string> refusal = node_.dht().lineage().why_refused();
      refusal && (is_cut_off || !status.ready)) {
    health.add(State::unavailable, std::move(*refusal));
    return health;
  }
  const std::optional<std::string> mismatch = node_.rpc().version_mismatch();
  if (const auto cause = mismatch ? mismatch : reach_advice_;
      cause && (is_cut_off || !node_.dht().directory().covers_ring())) {
    health.add(State::unavailable, *cause);
    return health;
  }
  if (!node_.dht().directory().covers_ring()) {
    health.add(State::unavailable, fmt::format("This peer is {}.", why_not_ready(status).value_or("starting")));
    return health;
  }
  if (is_cut_off) {
    health.add(State::unavailable,
               "This peer is cut off: no other peer answers it. Check its connection and firewall, and that the "
               "others are running.");
    return health;
  }
  judge_copies(health, count, status);
  if (mismatch && health.state != State::healthy) {
    // Advice for lost peers would mislead, since these run.
    if (health.state == State::unavailable && health.full.empty()) {
      health.reasons.clear();
    }
    health.reasons.insert(health.reasons.begin(), *mismatch);
  }
  judge_regions(health, status, node_.dht().directory().peers());
  if (reach_advice_) {
    health.add(State::degraded, *reach_advice_);
  }
  judge_words(health, status, node_.dht().directory());
  if (!count.mending.empty()) {
    health.add(State::degraded,
               "Ranges that a recovery rebuilt are being refilled from the images' records. Searches that need them "
               "are partial until that ends.");
  }
  if (const std::optional<std::string> damage = node_.damage_to_hand_in()) {
    health.add(State::degraded, *damage);
  }
  if (node_.has_copies_to_hand_in()) {
    health.add(State::degraded,
               "This peer is handing in what it held in another past. Keep it running: until then, answers can be "
               "partial or busy.");
  } else if (const SomePeers owing = owing_records(node_.dht().directory()); !owing.empty()) {
    health.add(State::degraded,
               fmt::format("{} a hand-in of records from another past. {} If this lasts, look at the log there.",
                           the_peers(owing, "reports", "report"),
                           node_.dht().directory().awaits_records()
                               ? "Searches are partial until it ends."
                               : "Searches no longer wait for it, and lack those records."));
  }
  if (health.state != State::unavailable) {
    judge_answers(health);
  }
  if (const std::optional<std::string> reason = why_not_ready(status)) {
    health.add(State::degraded,
               fmt::format("This peer is {}. Wait until it is ready before you stop another.", *reason));
  }
  return health;
}

SomePeers HealthWatch::gone_that_matter(const dht::CopyCounter::Count& count, const dht::Status& status) {
  // Some range is then always short, which says nothing of a peer that no route names.
  if (node_.dht().directory().peer_count() >= kLeastPeersForShares) {
    return count.missed;
  }
  const Time now = runtime_.clock.now();
  if (count.short_ranges == 0) {
    whole_at_ = now;
  }
  const bool has_replacements = node_.dht().directory().peer_count() >= dht::kHolders + count.full.count;
  const Duration lately =
      std::min(now - whole_at_ + kGoneBeforeShort, count.are_short_of_slow_peers ? kUsualRepair : kLongestRepair);
  std::vector<dht::PeerInfo> gone = silent_leavers_with_votes(status, node_);
  for (const dht::CopyCounter::Lost& lost : counter_.lost()) {
    if (lost.is_missed || !count.stalled.empty() ||
        (count.short_ranges > 0 &&
         (node_.dht().directory().peers().gone_for(lost.row) < lately || !has_replacements))) {
      gone.push_back(lost.row.info);
    }
  }
  return SomePeers::of(gone);
}

void HealthWatch::judge_copies(Health& health, const dht::CopyCounter::Count& count, const dht::Status& status) {
  health.copies = count.fewest_copies;
  health.ranges_short_of_copies = count.short_ranges;
  health.slow = count.slow;
  health.full = count.full;
  health.gone = gone_that_matter(count, status);

  const size_t peers = node_.dht().directory().peer_count();
  const SomePeers stalled =
      count.stalled.empty() && status.stalled ? SomePeers::of({node_.dht().self()}) : count.stalled;
  const State if_stuck = std::max(state_with_stuck(count.broken_ranges + count.full_ranges, count.ranges),
                                  state_with_stuck(stalled.count, peers));
  const std::string_view effect = if_stuck == State::unavailable ? "publishes fail" : "a few publishes fail";
  const bool is_down_to_one_machine =
      status.makeup && status.makeup->lacks_second_machine && node_.dht().directory().peers().machine_count() == 1;
  if (count.broken_ranges > 0) {
    health.add(if_stuck, fmt::format("{} fewer than {} live copies, so {}, and searches may too. Bring the missing "
                                     "peers back, or check the connection to them.",
                                     ranges_have(count.broken_ranges, count), dht::kMinCopies, effect));
  } else if (count.full_ranges > 0) {
    health.add(if_stuck, fmt::format("{} fewer than {} holders with room, so {}. Make room.",
                                     ranges_have(count.full_ranges, count), dht::kMinCopies, effect));
  } else if (is_down_to_one_machine) {
    health.add(
        State::unavailable,
        "Only one machine is left of a network that has had three, so publishes and removals fail. Bring another "
        "back, check the connection to it, or add one. To go on with all copies on this machine, restart its "
        "peers one by one with --allow-one-machine until this message goes.");
  } else if (!stalled.empty() && count.confined_ranges > 0) {
    health.add(if_stuck, fmt::format("Some ranges cannot get a copy on a second machine, so {}.", effect));
  } else if (!stalled.empty()) {
    health.add(if_stuck, fmt::format("{} too few others, so {}, and searches may too. Bring the missing peers back, or "
                                     "check the connection to them.",
                                     the_peers(stalled, "reaches", "reach"), effect));
  }
  if (count.nearly_full_ranges > 0 && count.full_ranges == 0) {
    health.add(State::degraded,
               fmt::format("{} fewer than {} holders with room, so publishes will soon fail. Make room.",
                           ranges_have(count.nearly_full_ranges, count), dht::kMinCopies));
  }
  if (count.confined_ranges > 0 && !is_down_to_one_machine) {
    health.add(State::degraded,
               fmt::format("{} all live copies on one machine. Keep it running while the network copies them to "
                           "another. If this lasts, make room on the others, or check the connection to them.",
                           ranges_have(count.confined_ranges, count)));
  }
  const bool is_stuck = count.broken_ranges > 0 || (!stalled.empty() && !is_down_to_one_machine);
  name_peers(health, peers, is_stuck && !node_.rpc().version_mismatch());
  if (!count.unreachable.empty()) {
    health.add(state_with_troubled(count.unreachable.count, peers, peers),
               fmt::format("{} out of strangers' reach, so newcomers cannot use the copies there. "
                           "`mosaic status` there says what to do.",
                           the_peers(count.unreachable, "is", "are")));
  }
  if (const SomePeers unreached = SomePeers::of(status.behind_broken_paths); !unreached.empty()) {
    health.add(State::degraded, fmt::format("{} answering others, but not this peer. Check the connection to {}.",
                                            the_peers(unreached, "is", "are"), it_or_them(unreached)));
  }
  if (count.short_ranges > 0 && health.state != State::unavailable) {
    health.add(
        state_with_troubled(count.short_ranges, count.ranges, peers),
        fmt::format("{} fewer than {} live copies. {}", ranges_have(count.short_ranges, count), count.wanted_copies,
                    peers < count.wanted_copies + count.full.count
                        ? "No other peer can take a copy, so add one."
                        : "Stop no peer while the network repairs them. If this lasts, add peers with room."));
  }
}

void HealthWatch::note_answer(Request request, bool was_busy) {
  Answers& answers = answers_.back().at(static_cast<size_t>(request));
  ++(was_busy ? answers.busy : answers.served);
}

HealthWatch::Answers HealthWatch::recent_answers(Request request) const {
  Answers sum;
  for (const auto& look : answers_) {
    const Answers& answers = look.at(static_cast<size_t>(request));
    sum = {sum.served + answers.served, sum.busy + answers.busy};
  }
  return sum;
}

// It covers what the directory does not show: overload, and losses that no peer has reported yet.
void HealthWatch::judge_answers(Health& health) const {
  const auto add = [&](State state, std::string_view what) {
    health.add(state, fmt::format("This peer answers {} busy. If it or the network is overloaded, send fewer or add "
                                  "peers. Otherwise check the connection to the others.",
                                  what));
  };
  const Answers searches = recent_answers(Request::search);
  const Answers publishes = recent_answers(Request::publish);
  if (searches.busy >= kFewestBusyAnswers && searches.busy > searches.served) {
    add(State::unavailable, "most searches");
  } else if (publishes.busy >= kFewestBusyAnswers && publishes.served == 0) {
    // Some of a bulk publisher's are busy by design.
    add(State::unavailable, "all publishes");
  } else if (searches.busy >= kFewestBusyAnswers) {
    add(State::degraded, "some searches");
  }
}

Task<> HealthWatch::keep_watching() {
  std::optional<Health> logged;
  Time logged_at;
  for (size_t look = 0;; ++look) {
    co_await Sleep(runtime_.clock, kLookInterval, kSlackOfChores);
    answers_.emplace_back();
    if (answers_.size() > kLooksAtAnswers) {
      answers_.pop_front();
    }
    // A large network is never without news of this kind, and only the log waits for it here.
    const bool is_small = node_.dht().directory().peer_count() < dht::kLeastPeersForTeams;
    if (!is_small && look % kLooksForEachCountWhenLarge != 0) {
      continue;
    }
    Health health = assess();
    const Time now = runtime_.clock.now();
    if (logged && health.state == logged->state &&
        (health.reasons == logged->reasons || now - logged_at < (is_small ? kLogInterval : kLongestRepair))) {
      continue;
    }
    if (health.state == State::healthy) {
      runtime_.log.info("health: healthy");
    } else {
      runtime_.log.warn(fmt::format("health: {}. {}", health.state_name(), fmt::join(health.reasons, " ")));
    }
    logged = std::move(health);
    logged_at = now;
  }
}

}  // namespace mosaic::app
