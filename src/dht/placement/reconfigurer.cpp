#include "dht/placement/reconfigurer.h"

#include <fmt/core.h>

#include <algorithm>

#include "dht/common_wire.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

// Holders notice a death at the same moment, so each waits this long for the one before it.
constexpr Duration kTurn = 500ms;
constexpr Duration kRest = 150ms;
constexpr Duration kRestWhenStuck = 700ms;
// Efforts that keep failing slow down, because their usual cause is an overload that they add to.
constexpr int kFailingTimeForEachRest = 4;
constexpr Duration kLongestRest = 5s;
// They also wait longer for answers, up to this many times as long, in case disks or paths are slow everywhere.
constexpr int kMostPatience = 4;
constexpr Duration kSurveyGrace = 500ms;
constexpr Duration kVoteTimeout = 3s;
// Witnesses are checked every ten seconds, and these count from the first check that gets no answer.
constexpr Duration kUnseatAfter = 5s;
// Give or take a quarter, so that a lost machine's hundreds of ranges are not all copied at once.
constexpr Duration kReplaceSilentAfter = 20s;
constexpr Duration kReplaceSuspendedAfter = 120s;
constexpr Duration kRelapseWithin = 10min;
constexpr uint32_t kMostDoublings = 4;
// Holders notice each other's deaths. A witness acts only when it has heard none of them for this long.
constexpr Duration kHoldersLostAfter = 30s;
constexpr double kIdleEnough = 0.8;
constexpr double kLoadOfUnreliable = 100;
constexpr Duration kDeadVoterPause = 4s;
// A small network survives only as many deaths as its ranges have voters to spare, so each known peer is asked again.
constexpr Duration kMissingVoterPause = 4s;
constexpr Duration kLongestRoutinePause = 60s;

wire::Successors halves_of(Config config, bool keep_first_holder) {
  wire::Successors halves;
  ++config.epoch;
  for (const Range half : {config.range.lower_half(), config.range.upper_half()}) {
    config.range = half;
    *halves.add_configs() = to_wire(config);
    // So that the two halves' writes go through different peers.
    std::ranges::rotate(config.members.begin(), config.members.begin() + (keep_first_holder ? 0 : 1),
                        config.members.begin() + static_cast<ptrdiff_t>(config.count(Role::serving)));
  }
  return halves;
}

// From 0 to 1, and always the same for one value.
double scatter(uint64_t value) { return static_cast<double>(hash64(bytes_of(value)) % 1000) / 1000; }

Duration times(double factor, Duration span) { return std::chrono::duration_cast<Duration>(factor * span); }

}  // namespace

Reconfigurer::Reconfigurer(Context& context, Replicas& replicas, Leases& leases, Lateness& lateness, Loads& loads,
                           Surveyor& surveyor)
    : context_(context),
      replicas_(replicas),
      leases_(leases),
      lateness_(lateness),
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
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.outdated() || !(replica.config().seat_of(context_.self) || must_end_epoch(replica))) {
      continue;
    }
    Efforts& efforts = efforts_[{replica.config().range, replica.config().epoch}];
    if (peers_joined) {
      efforts.next_routine = now;
    }
    const std::optional<Time> wanted = efforts.under_way ? std::nullopt : due(replica, efforts);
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
}

Duration Reconfigurer::silence(const Replica& replica, size_t member) const {
  return context_.now() - leases_.last_heard(replica, member);
}

std::optional<Time> Reconfigurer::due(const Replica& replica, Efforts& efforts) const {
  if (replica.accepted() || has_own_business(replica)) {
    return Time::min();
  }
  if (!replica.holds()) {
    Time heard = Time::min();
    for (size_t member = 0; member < replica.config().members.size(); ++member) {
      if (replica.config().members[member].holds()) {
        heard = std::max(heard, leases_.last_heard(replica, member));
      }
    }
    return heard + kHoldersLostAfter;
  }
  const std::optional<Time> as_first = replica.leads() ? due_as_first_holder(replica, efforts) : std::nullopt;
  return replica.me()->votes ? std::min(as_first.value_or(Time::max()), due_for_holders(replica, efforts)) : as_first;
}

std::optional<Time> Reconfigurer::due_as_first_holder(const Replica& replica, const Efforts& efforts) const {
  const Config& config = replica.config();
  const ConfigDraft draft = draft_of(replica);
  bool has_dead = false;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    if (may_return(replica, place) && draft.staying_holders() < draft.wanted_holders()) {
      return Time::min();
    }
    if (const Duration silence = leases_.unanswered_for(member); silence > kUnseatAfter && !member.holds()) {
      has_dead |= silence > (member.votes ? silence_to_unseat(replica) : silence_to_replace(config.range));
    }
  }
  if (has_dead) {
    return std::min(efforts.next_routine, efforts.rest_until + kDeadVoterPause);
  }
  return draft.lacks_members() || draft.has_surplus() ? std::optional(efforts.next_routine) : std::nullopt;
}

Time Reconfigurer::due_for_holders(const Replica& replica, Efforts& efforts) const {
  const Time now = context_.now();
  const std::vector<size_t> slow = lateness_.slow_holders(replica);
  const auto is_slow = [&](size_t member) { return std::ranges::count(slow, member) > 0; };
  Duration longest_silence{};
  int turns_before_mine = 0;
  for (size_t member = 0; member < replica.config().holder_count(); ++member) {
    longest_silence = std::max(longest_silence, silence(replica, member));
    const bool will_act = silence(replica, member) < 2 * kHeartbeatInterval && !is_slow(member);
    turns_before_mine += member < *replica.place() && will_act ? 1 : 0;
  }
  std::optional<Time>& since = efforts.slow_holder_since;
  since = slow.empty() || is_slow(*replica.place()) ? std::nullopt : std::optional(since.value_or(now));
  return std::min(since.value_or(Time::max()), now - longest_silence + silence_to_suspend(replica)) +
         (turns_before_mine * lateness_.stretch(kTurn));
}

bool Reconfigurer::has_own_business(const Replica& replica) const {
  const Member* me = replica.me();
  if (me == nullptr || context_.leaving || replica.damaged() || (replica.holds() && replica.unfit())) {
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

// A holder without a vote gets no heartbeats, so the last one that it left unanswered says nothing of it now.
bool Reconfigurer::has_silent_voter(const Replica& replica) const {
  return std::ranges::any_of(replica.config().members, [this](const Member& member) {
    return member.votes && leases_.unanswered_for(member) > kUnseatAfter;
  });
}

Duration Reconfigurer::silence_to_suspend(const Replica& replica) const {
  return lateness_.stretch(kLease) + lateness_.doubt(replica);
}

Duration Reconfigurer::silence_to_unseat(const Replica& replica) const {
  // One silent voter is no danger, and a lossy one would otherwise lose and regain its seat all the time.
  const auto silent = std::ranges::count_if(replica.config().members, [this](const Member& member) {
    return member.votes && leases_.unanswered_for(member) > kLease;
  });
  return silent > 1 ? lateness_.stretch(kUnseatAfter) + lateness_.doubt(replica) : silence_to_replace(replica.config().range);
}

Duration Reconfigurer::silence_to_replace(Range range) const {
  return lateness_.stretch(times(0.75 + (scatter(static_cast<uint64_t>(range.first)) / 2), kReplaceSilentAfter));
}

bool Reconfigurer::may_return(const Replica& replica, size_t member) const {
  const Member& out = replica.config().members[member];
  if (!out.suspended) {
    return false;
  }
  // The peers of one machine return one by one, since it may cope with only some of them.
  const Duration probation = times(1 + (scatter(static_cast<uint64_t>(out.peer.id)) / 2),
                                   Lateness::kMemory * (1 << std::min(out.suspensions - 1, kMostDoublings)));
  const Duration out_for = context_.now() - replica.known_since(member);
  const bool is_no_worse = lateness_.all_stall(replica.config()) && leases_.unanswered_for(out) == 0s;
  return (is_no_worse ? out_for : std::min(out_for, lateness_.on_time_for(out.peer.incarnation))) >= probation;
}

ConfigDraft Reconfigurer::draft_of(const Replica& replica) const {
  ConfigDraft draft(replica.config());
  for (size_t member = 0; member < replica.config().members.size(); ++member) {
    if (replica.leads() &&
        context_.now() - replica.known_since(member) >=
            kReplaceSuspendedAfter + silence_to_replace(replica.config().range) - kReplaceSilentAfter) {
      draft.give_up_on(member);
    }
  }
  return draft;
}

void Reconfigurer::suspend(ConfigDraft& draft, const Replica& replica, size_t member) const {
  draft.suspend(member, context_.now() - replica.known_since(member) < kRelapseWithin);
}

void Reconfigurer::wish(const Replica& replica, const Wish& wish) {
  if (!efforts_[{replica.config().range, replica.config().epoch}].under_way &&
      context_.now() >= replica.contested_until() && lateness_.is_calm()) {
    tasks_.spawn(attend(replica.config(), wish));
  }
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
  if (replica != nullptr && (value || replica->accepted()) && context_.now() >= replica->contested_until()) {
    if (const auto decided = co_await proposer_.propose(config, value, patience * kVoteTimeout)) {
      report(config, *decided, dead);
    }
  } else if (!value) {
    const bool could_gain_voter = config.voter_count() < std::min(kVoters, context_.directory.peer_count());
    efforts.routine_pause = std::clamp<Duration>(efforts.routine_pause * 2, 1s,
                                                 could_gain_voter ? kMissingVoterPause : kLongestRoutinePause);
    efforts.next_routine = context_.now() + efforts.routine_pause;
  }
  const bool is_stuck = !value && !efforts.waiting_for_holder_since;
  const Duration rest = std::clamp((context_.now() - efforts.trying_since) / kFailingTimeForEachRest,
                                   is_stuck ? kRestWhenStuck : lateness_.stretch(kRest), kLongestRest);
  efforts.rest_until = context_.now() + context_.runtime.random.jitter(rest);
  efforts.under_way = false;
  review_soon();
}

Task<std::optional<wire::Successors>> Reconfigurer::plan(Config config, Wish wish, Duration grace,
                                                         std::vector<PeerInfo>& dead) {
  const Survey survey = co_await surveyor_.survey(config, grace);
  Replica* replica = replicas_.at(config);
  if (replica == nullptr || !config.is_quorum(survey.answered())) {
    co_return std::nullopt;
  }
  ConfigDraft draft = draft_of(*replica);
  std::vector<size_t> slow = lateness_.slow_holders(*replica);
  // A new epoch is a fresh promise to all its holders. Deciding one while a holder's death is not yet certain would
  // stall writes for a second lease.
  if (!apply_findings(draft, *replica, survey, slow, dead)) {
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
  if (healthy && wish.successor) {
    draft.retire(*replica->place(), true);
    draft.recruit({&*wish.successor, 1});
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
    candidates = co_await find_candidates(config, survey);
    replica = replicas_.at(config);
    if (replica == nullptr) {
      co_return std::nullopt;
    }
  }
  staff(draft, *replica, survey, slow, candidates);

  wire::Successors value;
  if (may_resign(draft, *replica)) {
    replica->resign();
    value.set_resigned(static_cast<uint64_t>(context_.self.incarnation));
    context_.leaving ? draft.dismiss(*replica->place(), true) : draft.release(*replica->place());
  } else if (replica->holds() && !must_go && draft.staying_holders() < draft.wanted_holders()) {
    draft.retire(*replica->place(), false);
  }
  const std::optional<Config> next = draft.finish();
  if (!next && !must_end_epoch(*replica)) {
    co_return std::nullopt;
  }
  *value.add_configs() = to_wire(next.value_or(config));
  value.mutable_configs(0)->set_epoch(config.epoch + 1);
  co_return value;
}

bool Reconfigurer::apply_findings(ConfigDraft& draft, const Replica& replica, const Survey& survey,
                                  std::vector<size_t>& slow, std::vector<PeerInfo>& dead) const {
  const Config& config = replica.config();
  bool certain = true;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const std::optional<wire::SurveyReply>& reply = survey.replies[place];
    if (!reply) {
      const bool has_stopped =
          member.holds() && survey.finds_dead(config, place) &&
          (lateness_.doubt(replica) == 0s || silence(replica, place) >= silence_to_suspend(replica));
      if (has_stopped) {
        suspend(draft, replica, place);
        std::erase(slow, place);
        dead.push_back(member.peer);
      }
      certain &= has_stopped || !member.holds() || std::ranges::count(slow, place) > 0;
      // Only the first holder listens for witnesses.
      const Duration silent_for = has_stopped ? silence(replica, place) : leases_.unanswered_for(member);
      if ((has_stopped || (replica.leads() && !member.holds())) && silent_for > silence_to_unseat(replica)) {
        draft.dismiss(place, silent_for > silence_to_replace(config.range));
        if (member.suspended) {
          dead.push_back(member.peer);
        }
      }
      continue;
    }
    draft.note_present(place);
    const PeerInfo run = from_wire(reply->peer());
    if (run != member.peer) {
      draft.readmit(place, run);
      std::erase(slow, place);
    } else if (reply->damaged()) {
      draft.refill(place);
    } else if (reply->filled()) {
      draft.promote(place);
    } else if (replica.leads() && may_return(replica, place)) {
      draft.take_back(place);
    }
    if (reply->leaving() && (member.role != Role::serving || run != member.peer)) {
      draft.dismiss(place, true);
      std::erase(slow, place);
    }
  }
  // Its own draft may yet have it resign.
  std::erase(slow, replica.place());
  return certain;
}

void Reconfigurer::staff(ConfigDraft& draft, const Replica& replica, const Survey& survey,
                         const std::vector<size_t>& slow, const std::vector<Candidate>& candidates) const {
  draft.recruit(candidates);
  // A slow holder is better than no writes at all.
  for (size_t member = 0; member < survey.replies.size(); ++member) {
    if (survey.replies[member] && draft.staying_holders() < kMinCopies) {
      draft.take_back(member);
    }
  }
  for (const size_t member : slow) {
    ConfigDraft without = draft;
    suspend(without, replica, member);
    without.recruit(candidates);
    if (without.is_writable()) {
      draft = std::move(without);
    }
  }
}

bool Reconfigurer::may_resign(const ConfigDraft& draft, const Replica& replica) const {
  if (!replica.holds()) {
    return false;
  }
  const size_t me = *replica.place();
  const bool copies_suffice = draft.serving_besides(me, true) >= kMinCopies;
  // While an unfit holder stays, the range takes no writes.
  if (replica.unfit()) {
    return copies_suffice || replica.me()->role == Role::filling;
  }
  const bool replaced = draft.serving_besides(me, false) >= draft.wanted_holders();
  return replica.me()->retiring && (replaced || (context_.leaving && copies_suffice && !draft.any_filling()));
}

Task<std::vector<Candidate>> Reconfigurer::find_candidates(Config config, Survey survey) {
  std::vector<PeerId> silent;
  for (size_t member = 0; member < config.members.size(); ++member) {
    if (!survey.replies[member]) {
      silent.push_back(config.members[member].peer.id);
    }
  }
  const uint64_t bytes = context_.store.bytes_in(config.range);
  std::vector<Candidate> candidates;
  for (const wire::Offer& offer : co_await loads_.ask_for_repair(config, silent)) {
    if (proposer_.is_unwilling(from_wire(offer.peer()).id)) {
      continue;
    }
    // The noise keeps repairs that are planned at the same moment from all choosing the idlest peer.
    const double noise = static_cast<double>(context_.runtime.random.below(1000)) / 4000;
    // A team's repairs share their offers, so an idle peer would not show what it has just been given.
    const double load = std::max(loads_.share(offer.load()).largest(), context_.has_teams() ? kIdleEnough : 0) /
                        offer.load().capacity();
    candidates.push_back({from_wire(offer.peer()), load + noise + (offer.unreliable() ? kLoadOfUnreliable : 0),
                          offer.room_bytes() > bytes});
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
