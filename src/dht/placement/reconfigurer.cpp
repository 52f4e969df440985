#include "dht/placement/reconfigurer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

constexpr Duration kRest = 150ms;
constexpr Duration kRestWhenStuck = 700ms;
// Efforts that keep failing slow down, because their usual cause is an overload that they add to.
constexpr int kFailingTimeForEachRest = 4;
constexpr Duration kLongestRest = 5s;
// They also wait longer for answers, up to this many times as long, in case disks or paths are slow everywhere.
constexpr int kMostPatience = 4;
constexpr Duration kSurveyGrace = 500ms;
constexpr Duration kVoteTimeout = 3s;
constexpr Duration kPrematureFor = kLease + kHeartbeatInterval;
constexpr Duration kReadmittedWithin = 2 * kLease;
// Two holders that come back together may outbid each other.
constexpr int kTriesOfAnEdit = 3;
// They fit a message.
constexpr size_t kMostRangesInEdit = 4096;
// A returner waits this long for its other ranges, so that one edit promotes it in all.
constexpr Duration kCatchingUpTakes = 500ms;
constexpr double kLoadOfUnreliable = 100;
// A small network survives only as many deaths as its ranges have voters to spare, so each known peer is asked again.
constexpr Duration kMissingVoterPause = 4s;
constexpr Duration kLongestRoutinePause = 60s;
// One list cannot be divided. This leaves it a thousandth of the other keys of its range.
constexpr int kExtraDepthWhenFull = 10;

wire::Successors halves_of(const Config& config, bool keep_first_holder) {
  wire::Successors halves;
  for (const Config& half : config.halves(!keep_first_holder)) {
    *halves.add_configs() = to_wire(half);
  }
  return halves;
}

// Only once exactly those holders serve again.
void restore_order(Config& next, std::span<const PeerId> order) {
  const auto serving = std::span(next.members).first(next.count(Role::serving));
  const auto id_of = [](const Member& member) { return member.peer.id; };
  if (std::ranges::is_permutation(serving, order, {}, id_of)) {
    std::ranges::sort(serving, {}, [&](const Member& member) { return std::ranges::find(order, id_of(member)); });
  }
}

}  // namespace

Reconfigurer::Reconfigurer(Context& context, Replicas& replicas, Probes& probes, Loads& loads, Surveyor& surveyor)
    : context_(context),
      replicas_(replicas),
      probes_(probes),
      loads_(loads),
      surveyor_(surveyor),
      proposer_(context, replicas),
      timer_(context.clock()) {}

void Reconfigurer::review_soon(Duration delay) {
  if (const Time when = context_.now() + delay; !timer_.pending() || when < review_at_) {
    review_at_ = when;
    timer_.set(when, [this] { review(); });
  }
}

Situation Reconfigurer::situation(const Replica& replica, const Evidence& evidence) const {
  const PeerTable& peers = context_.directory.peers();
  Situation seen{.replica = replica,
                 .verdict = replica.verdict(evidence),
                 .now = evidence.now,
                 .network = peers.landscape(),
                 .peers = peers.rows().size(),
                 .has_mass_outage = peers.has_mass_outage(),
                 .is_leaving = context_.leaving,
                 .network_seconds = context_.network_clock.seconds(),
                 .floor = census_.evidence(),
                 .directory = &peers};
  seen.is_filled_by_range = loads_.own().full() && loads_.of(replica).bytes > loads_.own().bytes() / 2 &&
                            replica.config().range.depth < natural_depth(peers.count()) + kExtraDepthWhenFull;
  if (context_.syncs_fail_since) {
    seen.unsynced = context_.unsynced_for();
    seen.has_earlier_copy = replica.predates_run() && context_.store.bytes_in(replica.config().range) > 0;
  }
  return seen;
}

void Reconfigurer::review() {
  census_.tick();
  const Evidence evidence = context_.evidence();
  const Time now = context_.now();
  std::erase_if(efforts_, [this](const auto& entry) {
    return !entry.second.under_way && replicas_.at(entry.first.first, entry.first.second) == nullptr;
  });
  const size_t peers = context_.directory.peer_count();
  // In a large network somebody is always joining, or denying its death.
  const bool peers_joined = peers > std::exchange(peers_at_last_review_, peers) && !context_.has_teams();

  Time next_review = Time::max();
  // Those that have waited longest are paid for first.
  std::multimap<Time, Situation> due;
  std::vector<Config> to_look_for;
  Edits edits;
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.outdated() || !(replica.config().seat_of(context_.self) || replica.must_end_epoch(context_.leaving))) {
      continue;
    }
    Efforts& efforts = efforts_[{replica.config().range, replica.config().epoch}];
    if (peers_joined) {
      efforts.next_routine = now;
    }
    const Situation seen = situation(replica, evidence);
    seek_silent_witnesses(seen);
    report_silent_suspended(seen);
    if (now >= efforts.next_look_for_holders && may_be_stranded(seen)) {
      const auto is_alike = [&](const Config& other) {
        return std::ranges::is_permutation(other.members, replica.config().members, {}, &Member::peer, &Member::peer);
      };
      if (std::ranges::any_of(to_look_for, is_alike)) {
        efforts.next_look_for_holders = now + kOrphanedAfter;
      } else if (context_.account.spend(ControlAccount::Need::epoch, kVoters)) {
        efforts.next_look_for_holders = now + kOrphanedAfter;
        to_look_for.push_back(replica.config());
      }
    }
    if (efforts.under_way ||
        (efforts.edits_tried < kTriesOfAnEdit && now >= replica.contested_until() && add_to_edit(seen, edits))) {
      continue;
    }
    const Time when = std::max({seen.due(efforts), efforts.rest_until, replica.contested_until()});
    if (when <= now) {
      due.emplace(efforts.rest_until, seen);
    } else {
      next_review = std::min(next_review, when);
    }
  }
  // Anything later is seen by the review that follows each heartbeat, which saves an idle peer a wake-up.
  if (next_review < now + kHeartbeatInterval) {
    review_soon(next_review - now);
  }
  std::vector<Config> to_attend;
  for (const Situation& seen : due | std::views::values) {
    if (affords_try(seen, efforts_[{seen.config().range, seen.config().epoch}])) {
      to_attend.push_back(seen.config());
    }
  }
  for (auto& [edit, ranges] : edits | std::views::values) {
    tasks_.spawn(carry_out(std::move(edit), std::move(ranges)));
  }
  for (Config& config : to_attend) {
    tasks_.spawn(attend(std::move(config), {}));
  }
  for (Config& config : to_look_for) {
    tasks_.spawn(look_for_holders(std::move(config)));
  }
}

std::span<const PeerId> Reconfigurer::order_to_keep(const Config& config) const {
  const RouteTable& routes = context_.directory.routes();
  const RouteRow* row = context_.has_teams() ? routes.find(config.range.first) : nullptr;
  return row != nullptr ? routes.holders(*row) : std::span<const PeerId>();
}

bool Reconfigurer::add_to_edit(const Situation& seen, Edits& edits) {
  const std::optional<wire::Edit> edit = seen.edit(order_to_keep(seen.config()));
  if (!edit) {
    return false;
  }
  auto& [shared, ranges] = edits[edit->SerializeAsString()];
  shared = *edit;
  if (ranges.size() == kMostRangesInEdit || (edit->kind() == wire::Edit::PROMOTE && is_catching_up())) {
    review_soon(kCatchingUpTakes / 10);
  } else {
    ranges.push_back(seen.config());
  }
  return true;
}

bool Reconfigurer::is_catching_up() const {
  return std::ranges::any_of(replicas_.all() | std::views::values, [this](const Replica& replica) {
    return replica.holds() && replica.me()->role == Role::filling && !replica.filled() &&
           context_.now() < replica.known_since(*replica.place()) + kCatchingUpTakes;
  });
}

Task<> Reconfigurer::carry_out(wire::Edit edit, std::vector<Config> ranges) {
  if (ranges.empty()) {
    co_return;
  }
  for (const Config& config : ranges) {
    Efforts& efforts = efforts_[{config.range, config.epoch}];
    efforts.under_way = true;
    ++efforts.edits_tried;
  }
  const std::vector<std::optional<Config>> decided = co_await proposer_.propose(ranges, std::move(edit), kVoteTimeout);
  for (size_t range = 0; range < ranges.size(); ++range) {
    efforts_[{ranges[range].range, ranges[range].epoch}].under_way = false;
    if (decided[range]) {
      report(ranges[range], as_value(*decided[range]), {});
    }
  }
  review_soon();
}

// The first try is free. So are improvements outside an overload, since they have pauses of their own.
bool Reconfigurer::affords_try(const Situation& seen, const Efforts& efforts) {
  const bool is_improvement = seen.due({efforts.rest_until, Time::max()}) > seen.now;
  const bool is_free = is_improvement ? !context_.neighbours.has_queues() : !efforts.has_failed;
  return is_free || context_.account.spend(ControlAccount::Need::epoch, kVoters);
}

// One that is listed as gone would have denied it, if any path to it worked.
void Reconfigurer::seek_silent_witnesses(const Situation& seen) {
  const Config& config = seen.config();
  for (size_t place = config.holder_count(); place < config.members.size() && seen.replica.leads(); ++place) {
    // One that says that it is slow is often silent for a while, so it is sought only as its vote is at stake.
    const bool is_slow = context_.directory.is_out(config.members[place].peer.id);
    const Duration wait = kHeartbeatInterval + (is_slow ? seen.silence_to_unseat() - kUnseatAfter : seen.verdict.slack);
    if (seen.verdict.members[place].unreached > wait && !context_.directory.is_gone(config.members[place].peer.id)) {
      probes_.seek(config.members[place].peer, config);
    }
  }
}

bool Reconfigurer::may_be_stranded(const Situation& seen) const {
  const Replica& replica = seen.replica;
  if (replica.place() && !replica.holds()) {
    return seen.verdict.misses_holders();
  }
  // In a smaller network gossip soon finds the dead.
  return context_.has_teams() && (replica.place() ? !seen.reaches_quorum(kLease + context_.neighbours.excuse())
                                                  : context_.now() > context_.started_at + kReadmittedWithin);
}

// In a smaller network gossip soon finds the dead.
void Reconfigurer::report_silent_suspended(const Situation& seen) {
  if (!seen.replica.leads() || seen.now >= seen.replica.lease_until() || !context_.has_teams()) {
    return;
  }
  for (size_t place = 0; place < seen.config().members.size(); ++place) {
    const Member& member = seen.config().members[place];
    // Not for long, and not if it has said that it is slow, since such peers deny each report.
    const Duration overdue = seen.verdict.members[place].unreached - seen.silence_to_suspend();
    if (member.suspended && overdue > 0s && overdue < kLease && !context_.directory.is_out(member.peer.id)) {
      context_.directory.report_gone(member.peer);
    }
  }
}

Task<> Reconfigurer::look_for_holders(Config config) {
  const Survey survey = co_await surveyor_.survey(config, std::nullopt);
  // If another witness is silent too, this one may be on the small side of a partition.
  bool only_holders_lack = replicas_.at(config) != nullptr && survey.answered().size() > 1;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    only_holders_lack &=
        member.holds() ? !survey.replies[place] : survey.replies[place] || context_.directory.is_gone(member.peer.id);
  }
  const bool is_stranded = !only_holders_lack && replicas_.at(config) != nullptr && !survey.is_quorum(config) &&
                           co_await loads_.reaches_most_peers();
  if (is_stranded) {
    context_.reaches_most_until = context_.now() + (kOrphanedAfter * 3 / 2);
  }
  for (size_t holder = 0; holder < config.holder_count() && (only_holders_lack || is_stranded); ++holder) {
    // A run that has just begun cannot tell the dead from those that are about to start.
    if (!survey.replies[holder] && config.place_of(context_.self.incarnation)) {
      context_.directory.report_gone(config.members[holder].peer);
    }
  }
}

bool Reconfigurer::wish(const Replica& replica, const Wish& wish) {
  const bool is_tried = !efforts_[{replica.config().range, replica.config().epoch}].under_way &&
                        context_.now() >= replica.contested_until();
  if (is_tried) {
    tasks_.spawn(attend(replica.config(), wish));
  }
  return is_tried;
}

Task<> Reconfigurer::attend(Config config, Wish wish) {
  Efforts& efforts = efforts_[{config.range, config.epoch}];
  efforts.under_way = true;
  if (context_.now() > efforts.rest_until + (2 * kHeartbeatInterval)) {
    efforts.trying_since = context_.now();
  }
  const int64_t patience =
      std::min<int64_t>(1 + ((context_.now() - efforts.trying_since) / kVoteTimeout), kMostPatience);
  std::vector<PeerInfo> dead;
  const std::optional<wire::Successors> value = co_await plan(config, wish, patience * kSurveyGrace, dead);
  const Replica* replica = replicas_.at(config);
  if (replica != nullptr && context_.now() < surveyor_.joins_from(*replica)) {
    efforts = {};
    efforts.rest_until = surveyor_.joins_from(*replica);
    review_soon();
    co_return;
  }
  if (replica != nullptr && (value || replica->accepted()) && context_.now() >= replica->contested_until()) {
    if (const auto decided = co_await proposer_.propose(config, value, efforts.surveyed, patience * kVoteTimeout)) {
      report(config, *decided, dead);
      // The other ranges have probably been failing for the same reason.
      for (Efforts& other : efforts_ | std::views::values) {
        other.has_failed = false;
      }
    }
  } else if (!value) {
    const PeerTable& peers = context_.directory.peers();
    // Four machines may have five voters by choice.
    const bool could_gain_voter =
        config.voter_count() < std::min(peers.machine_count() == kHolders ? kLeastVoters : kVoters, peers.count());
    efforts.routine_pause = std::clamp<Duration>(efforts.routine_pause * 2, 1s,
                                                 could_gain_voter ? kMissingVoterPause : kLongestRoutinePause);
    efforts.next_routine = context_.now() + efforts.routine_pause;
  }
  // A premature plan waits for a lease's length at most.
  efforts.has_failed = context_.now() >= efforts.premature_since.value_or(Time::min()) + kPrematureFor;
  const bool is_stuck = !value && !efforts.premature_since;
  const Duration shortest_rest = is_stuck ? kRestWhenStuck : context_.neighbours.stretch(kRest);
  const Duration rest = std::min(
      std::max((context_.now() - efforts.trying_since) / kFailingTimeForEachRest, shortest_rest), kLongestRest);
  efforts.rest_until = context_.now() + context_.runtime.random.jitter(rest);
  efforts.under_way = false;
  review_soon();
}

Task<std::optional<wire::Successors>> Reconfigurer::plan(Config config, Wish wish, Duration grace,
                                                         std::vector<PeerInfo>& dead) {
  const Survey heard = co_await surveyor_.survey(config, grace);
  const Survey survey = heard.without_hesitant();
  efforts_[{config.range, config.epoch}].surveyed = survey.answered();
  Replica* replica = replicas_.at(config);
  if (replica == nullptr || !survey.is_quorum(config)) {
    co_return std::nullopt;
  }
  Plan plan(situation(*replica, context_.evidence()), heard, wish);
  dead = plan.dead();
  if (plan.is_premature()) {
    std::optional<Time>& since = efforts_[{config.range, config.epoch}].premature_since;
    since = since.value_or(context_.now());
    if (context_.now() - *since < kPrematureFor) {
      co_return std::nullopt;
    }
  }
  if (plan.splits()) {
    co_return halves_of(config, context_.has_teams());
  }
  std::vector<Candidate> candidates;
  if (plan.need() != Plan::Need::nothing) {
    candidates = co_await find_candidates(
        config, survey, plan.need() == Plan::Need::best_candidates ? std::optional(grace) : std::nullopt);
    replica = replicas_.at(config);
    if (replica == nullptr) {
      co_return std::nullopt;
    }
  }
  const Situation seen = situation(*replica, context_.evidence());
  // The grace has grown if the search has been failing for longer than a restarted peer withholds its room.
  std::optional<Config> next = plan.finish(seen, candidates, grace > 2 * kSurveyGrace);
  if (next) {
    restore_order(*next, order_to_keep(config));
  }
  if (plan.splits()) {
    co_return halves_of(config, true);
  }
  if (plan.resigns()) {
    replica->resign();
  }
  if (!next && !replica->must_end_epoch(context_.leaving)) {
    co_return std::nullopt;
  }
  loads_.note_repair(*replica, next.value_or(config));
  wire::Successors value = as_value(next.value_or(config));
  value.mutable_configs(0)->set_epoch(config.epoch + 1);
  value.mutable_configs(0)->set_planned_at(std::max(context_.network_clock.seconds(), heard.latest_reading()));
  co_return value;
}

Task<std::vector<Candidate>> Reconfigurer::find_candidates(Config config, Survey survey,
                                                           std::optional<Duration> grace) {
  std::vector<PeerId> silent;
  for (size_t member = 0; member < config.members.size(); ++member) {
    if (!survey.replies[member]) {
      silent.push_back(config.members[member].peer.id);
    }
  }
  const uint64_t bytes = context_.store.bytes_in(config.range);
  const Share range = loads_.share(*replicas_.at(config));
  std::vector<Candidate> candidates;
  for (const wire::Offer& offer : co_await loads_.ask_for_repair(config, silent, grace)) {
    if (const PeerId id = from_wire(offer.peer()).id;
        proposer_.is_unwilling(id) || std::ranges::count(silent, id) > 0) {
      continue;
    }
    // The noise keeps repairs that are planned at the same moment from all choosing the idlest peer.
    const double noise = static_cast<double>(context_.runtime.random.below(1000)) / 4000;
    const double load = (loads_.share(offer.load()) + (range * (1 / offer.load().capacity()))).largest();
    candidates.push_back({from_wire(offer.peer()), load + noise + (offer.load().unreliable() ? kLoadOfUnreliable : 0),
                          offer.room_bytes() > bytes, offer.slow(), offer.room_bytes() > 0});
  }
  co_return candidates;
}

void Reconfigurer::report(const Config& before, const wire::Successors& decided, const std::vector<PeerInfo>& dead) {
  for (const PeerInfo& peer : dead) {
    context_.directory.report_gone(peer);
  }
  for (const wire::Config& successor : decided.configs()) {
    const Config config = from_wire(successor);
    for (const Member& member : before.members) {
      const std::optional<size_t> place = config.place_of(member.peer.incarnation);
      const bool is_suspended = place && config.members[*place].suspended;
      if (is_suspended && !member.suspended) {
        context_.runtime.log.warn(fmt::format("range {}: suspended {}, which is slow or silent", config.range.text(),
                                              member.peer.address.text()));
      } else if (!is_suspended && std::ranges::count(dead, member.peer) > 0) {
        context_.runtime.log.warn(fmt::format("range {}: dropped {}, which has stopped answering", config.range.text(),
                                              member.peer.address.text()));
      }
    }
    context_.runtime.log.info(fmt::format("range {}: epoch {} has {} serving, {} filling and {} voters",
                                          config.range.text(), config.epoch, config.count(Role::serving),
                                          config.count(Role::filling), config.voter_count()));
  }
}

}  // namespace mosaic::dht
