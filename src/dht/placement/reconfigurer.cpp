#include "dht/placement/reconfigurer.h"

#include <fmt/core.h>

#include <algorithm>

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
// Holders notice each other's deaths. A witness acts only when it has heard none of them for this long.
constexpr Duration kHoldersLostAfter = 30s;
constexpr Duration kReadmittedWithin = 2 * kLease;
constexpr double kLoadOfUnreliable = 100;
constexpr Duration kDeadVoterPause = 4s;
// A small network survives only as many deaths as its ranges have voters to spare, so each known peer is asked again.
constexpr Duration kMissingVoterPause = 4s;
constexpr Duration kLongestRoutinePause = 60s;

wire::Successors halves_of(const Config& config, bool keep_first_holder) {
  wire::Successors halves;
  for (const Config& half : config.halves(!keep_first_holder)) {
    *halves.add_configs() = to_wire(half);
  }
  return halves;
}

// Whether the range saves no write until its next epoch, for want of one of its holders.
bool misses_a_holder(const Config& config, const Survey& survey) {
  for (size_t holder = 0; holder < config.holder_count(); ++holder) {
    if (!survey.replies[holder] || from_wire(survey.replies[holder]->peer()) != config.members[holder].peer) {
      return true;
    }
  }
  return config.holder_count() < kMinCopies || config.first_holder() == nullptr;
}

}  // namespace

Reconfigurer::Reconfigurer(Context& context, Replicas& replicas, Leases& leases, Lateness& lateness, Loads& loads,
                           Surveyor& surveyor)
    : context_(context),
      replicas_(replicas),
      leases_(leases),
      lateness_(lateness),
      attendance_(context, leases, lateness),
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

void Reconfigurer::review() {
  const Time now = context_.now();
  std::erase_if(efforts_, [this](const auto& entry) {
    return !entry.second.under_way && replicas_.at(entry.first.first, entry.first.second) == nullptr;
  });
  const size_t peers = context_.directory.peer_count();
  const bool peers_joined = peers > std::exchange(peers_at_last_review_, peers);

  Time next_review = Time::max();
  std::vector<Config> to_attend;
  std::vector<Config> to_look_for;
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.outdated() || !(replica.config().seat_of(context_.self) || must_end_epoch(replica))) {
      continue;
    }
    Efforts& efforts = efforts_[{replica.config().range, replica.config().epoch}];
    if (peers_joined) {
      efforts.next_routine = now;
    }
    if (replica.leads()) {
      attendance_.check_on_witnesses(replica);
    }
    if (now >= efforts.next_look_for_holders && may_be_stranded(replica)) {
      efforts.next_look_for_holders = now + kHoldersLostAfter;
      to_look_for.push_back(replica.config());
    }
    // On the small side of a partition nobody tries. Restarted members look silent too, but they act for themselves.
    const bool is_in_vain = !reaches_quorum(replica, kHeartbeatInterval) && !has_own_business(replica);
    const std::optional<Time> wanted = efforts.under_way || is_in_vain ? std::nullopt : due(replica, efforts);
    if (!wanted) {
      continue;
    }
    const Time when = std::max({*wanted, efforts.rest_until, replica.contested_until()});
    if (when <= now) {
      to_attend.push_back(replica.config());
    } else {
      next_review = std::min(next_review, when);
    }
  }
  // Anything later is seen by the review that follows each heartbeat, which saves an idle peer a wake-up.
  if (next_review < now + kHeartbeatInterval) {
    review_soon(next_review - now);
  }
  for (Config& config : to_attend) {
    tasks_.spawn(attend(std::move(config), {}));
  }
  for (Config& config : to_look_for) {
    tasks_.spawn(look_for_holders(std::move(config)));
  }
}

bool Reconfigurer::may_be_stranded(const Replica& replica) const {
  if (replica.place() && !replica.holds()) {
    return leases_.misses_holders(replica);
  }
  // In a smaller network gossip soon finds the dead.
  return context_.has_teams() && (replica.place() ? !reaches_quorum(replica, kLease)
                                                  : context_.now() > context_.started_at + kReadmittedWithin);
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
  const bool is_stranded = !only_holders_lack && replicas_.at(config) != nullptr &&
                           !config.is_quorum(survey.answered()) && co_await loads_.reaches_most_peers();
  if (is_stranded) {
    context_.reaches_most_until = context_.now() + (kHoldersLostAfter * 3 / 2);
  }
  for (size_t holder = 0; holder < config.holder_count() && (only_holders_lack || is_stranded); ++holder) {
    // A run that has just begun cannot tell the dead from those that are about to start.
    if (!survey.replies[holder] && config.place_of(context_.self.incarnation)) {
      context_.directory.report_gone(config.members[holder].peer);
    }
  }
}

bool Reconfigurer::reaches_quorum(const Replica& replica, Duration within) const {
  const size_t answering = std::ranges::count_if(replica.config().members, [&](const Member& member) {
    return member.votes && leases_.unanswered_for(member) <= lateness_.stretch(within);
  });
  return !replica.holds() || answering >= replica.config().majority();
}

std::optional<Time> Reconfigurer::due(const Replica& replica, Efforts& efforts) const {
  if (replica.accepted() || replica.resigned() || has_own_business(replica)) {
    return Time::min();
  }
  if (!replica.holds()) {
    return leases_.last_heard_a_holder(replica) + kHoldersLostAfter;
  }
  const std::optional<Time> as_first = replica.leads() ? due_as_first_holder(replica, efforts) : std::nullopt;
  return replica.me()->votes
             ? std::min(as_first.value_or(Time::max()), attendance_.turn_to_suspend(replica, efforts.slow_holder_since))
             : as_first;
}

std::optional<Time> Reconfigurer::due_as_first_holder(const Replica& replica, const Efforts& efforts) const {
  const ConfigDraft draft = attendance_.draft_of(replica);
  if (draft.is_confined() && context_.directory.peers().machine_count() > 1) {
    return Time::min();
  }
  for (size_t member = 0; member < replica.config().members.size(); ++member) {
    if (attendance_.may_return(replica, member) && draft.wants_back(member)) {
      return Time::min();
    }
  }
  if (attendance_.has_member_to_dismiss(replica)) {
    return std::min(efforts.next_routine, efforts.rest_until + kDeadVoterPause);
  }
  // Half of the machines may be missing, and then no survey would find better places for the votes.
  const bool can_wait = context_.directory.peers().has_mass_outage() && replica.config().voter_count() == kVoters &&
                        draft.staying_holders() >= kMinCopies && replica.config().any_suspended();
  return (draft.lacks_members() && !can_wait) || draft.has_surplus() ? std::optional(efforts.next_routine)
                                                                     : std::nullopt;
}

bool Reconfigurer::has_own_business(const Replica& replica) const {
  const Member* me = replica.me();
  if (me == nullptr || context_.leaving || replica.damaged() || (replica.holds() && replica.unfit())) {
    return true;
  }
  if (!me->holds() && Attendance::must_unseat(context_.unsynced_for())) {
    return true;
  }
  const bool nobody_fills = replica.config().count(Role::filling) == 0;
  return (me->role == Role::filling && replica.filled()) || (me->retiring && nobody_fills);
}

// A holder that has resigned serves nothing until the epoch ends. A consent binds until then too, even if its proposal
// was abandoned, because any voter that accepted that proposal may yet revive it.
bool Reconfigurer::must_end_epoch(const Replica& replica) const {
  return replica.resigned() || (replica.consented() && context_.leaving);
}

bool Reconfigurer::wish(const Replica& replica, const Wish& wish) {
  const bool is_tried = !efforts_[{replica.config().range, replica.config().epoch}].under_way &&
                        context_.now() >= replica.contested_until() && lateness_.is_calm();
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
    efforts = {.rest_until = surveyor_.joins_from(*replica)};
    review_soon();
    co_return;
  }
  if (replica != nullptr && (value || replica->accepted()) && context_.now() >= replica->contested_until()) {
    if (const auto decided = co_await proposer_.propose(config, value, efforts.surveyed, patience * kVoteTimeout)) {
      report(config, *decided, dead);
    }
  } else if (!value) {
    const bool could_gain_voter = config.voter_count() < std::min(kVoters, context_.directory.peer_count());
    efforts.routine_pause = std::clamp<Duration>(efforts.routine_pause * 2, 1s,
                                                 could_gain_voter ? kMissingVoterPause : kLongestRoutinePause);
    efforts.next_routine = context_.now() + efforts.routine_pause;
  }
  const bool is_stuck = !value && !efforts.waiting_for_holder_since;
  const Duration shortest_rest = is_stuck ? kRestWhenStuck : lateness_.stretch(kRest);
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
  if (replica == nullptr || !config.is_quorum(survey.answered())) {
    co_return std::nullopt;
  }
  ConfigDraft draft = attendance_.draft_of(*replica);
  const Attendance::Findings findings = attendance_.apply(survey, *replica, draft);
  const std::vector<size_t>& slow = findings.slow;
  dead = findings.dead;
  // A new epoch is a fresh promise to all its holders. Deciding one while a holder's death is not yet certain would
  // stall writes for a second lease.
  // And a holder that has just restarted is worth a wait if the range would otherwise have to be copied.
  if (!findings.certain || (heard.answered() != survey.answered() && draft.staying_holders() < kMinCopies)) {
    std::optional<Time>& since = efforts_[{config.range, config.epoch}].waiting_for_holder_since;
    since = since.value_or(context_.now());
    if (context_.now() - *since < kLease + kHeartbeatInterval) {
      co_return std::nullopt;
    }
  }

  const bool healthy = !draft.finish() && slow.empty() && !config.any_suspended() &&
                       config.count(Role::serving) == draft.staying_holders() && !draft.any_filling();
  if (healthy && wish.split) {
    co_return halves_of(config, context_.has_teams());
  }
  if (healthy) {
    // Also retires the surplus that is left when holders restart in the middle of a move, and so no longer retire.
    draft.set_extra_holders(wish.extra_holders.value_or(config.extra_holders));
  }
  if (healthy && !wish.team.empty()) {
    draft.hand_over(wish.team);
  }
  const bool must_go = replica->holds() && (context_.leaving || replica->unfit());
  if (must_go) {
    draft.retire(*replica->place(), true);
  }
  std::vector<Candidate> candidates;
  if (draft.lacks_members() || draft.staying_holders() < kMinCopies + slow.size()) {
    // A repair that writes wait for takes the quickest peers, unless it needs another machine. The next epoch then
    // looks for a better place.
    ConfigDraft prompt = draft;
    std::ranges::for_each(slow, [&](size_t member) { prompt.release(member); });
    const bool is_urgent = (!slow.empty() || misses_a_holder(config, survey)) && !prompt.is_confined();
    candidates = co_await find_candidates(config, survey, is_urgent ? std::nullopt : std::optional(grace));
    replica = replicas_.at(config);
    if (replica == nullptr) {
      co_return std::nullopt;
    }
  }
  attendance_.staff(draft, *replica, survey, slow, candidates);
  // The grace has grown if the search has been failing for longer than a restarted peer withholds its room.
  if (grace > 2 * kSurveyGrace) {
    draft.recruit_second_machine(candidates);
  }

  if (may_resign(draft, *replica)) {
    replica->resign();
    context_.leaving ? draft.dismiss(*replica->place(), ConfigDraft::Absence::leaving)
                     : draft.release(*replica->place());
  } else if (replica->holds() && !must_go &&
             (draft.staying_holders() < draft.wanted_holders() ||
              (draft.is_confined() && draft.is_last_elsewhere(*replica->place())))) {
    draft.retire(*replica->place(), false);
  }
  const std::optional<Config> next = draft.finish();
  if (!next && !must_end_epoch(*replica)) {
    co_return std::nullopt;
  }
  loads_.note_repair(*replica, next.value_or(config));
  wire::Successors value;
  *value.add_configs() = to_wire(next.value_or(config));
  value.mutable_configs(0)->set_epoch(config.epoch + 1);
  value.mutable_configs(0)->set_planned_at(context_.network_clock.seconds());
  co_return value;
}

bool Reconfigurer::may_resign(const ConfigDraft& draft, const Replica& replica) const {
  if (!replica.holds()) {
    return false;
  }
  const size_t me = *replica.place();
  // A newcomer that cannot even sync a removal makes way for another machine. A restarted holder may have a whole copy.
  const bool is_of_use = replica.me()->role == Role::serving || !context_.syncs_fail_since ||
                         (replica.predates_run() && context_.store.bytes_in(replica.config().range) > 0);
  if (is_of_use && draft.is_last_elsewhere(me)) {
    return false;
  }
  const bool copies_suffice = draft.serving_besides(me, true) >= kMinCopies;
  // While an unfit holder stays, the range takes removals at best. With two holders it would take nothing.
  if (replica.unfit()) {
    return copies_suffice || (replica.me()->role == Role::filling && draft.holder_count() > kMinCopies);
  }
  const bool replaced = draft.serving_besides(me, false) >= draft.wanted_holders();
  return replica.me()->retiring && (replaced || (context_.leaving && copies_suffice && !draft.awaits_fill()));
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
                          offer.room_bytes() > bytes, offer.slow()});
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
