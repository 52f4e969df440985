#include "dht/placement/reconfigurer.h"

#include <fmt/core.h>

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// Holders notice a death at the same moment, so each waits this long for the one before it.
constexpr Duration kTurn = 300ms;
constexpr Duration kRest = 150ms;
// A lost machine sets hundreds of ranges deciding on each of the others, and rivals and retries then only add to that.
constexpr int kSlowerInTeams = 3;
constexpr Duration kRestWhenStuck = 700ms;
// Efforts that keep failing slow down, because their usual cause is an overload that they add to.
constexpr int kFailingTimeForEachRest = 4;
constexpr Duration kLongestRest = 5s;
// Witnesses are checked every ten seconds, and these count from the first check that gets no answer.
constexpr Duration kWitnessDeadAfter = 5s;
// While a dead voter that nobody can replace keeps its seat, a restart of the others may have to wait for it.
constexpr Duration kSeatForfeitAfter = 20s;
// Holders notice each other's deaths. A witness acts only when it has heard none of them for this long.
constexpr Duration kHoldersLostAfter = 30s;
constexpr Duration kHeadStartIfAccepted = 60s;
constexpr double kIdleEnough = 0.8;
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

bool has_wrong_members(const Config& config) {
  const ConfigDraft draft(config);
  return draft.lacks_members() || draft.has_surplus();
}

}  // namespace

Reconfigurer::Reconfigurer(Context& context, Replicas& replicas, Leases& leases, Loads& loads, Surveyor& surveyor)
    : context_(context),
      replicas_(replicas),
      leases_(leases),
      loads_(loads),
      surveyor_(surveyor),
      proposer_(context, replicas),
      timer_(context.clock()) {}

void Reconfigurer::review_soon() {
  timer_.set(context_.now(), [this] { review(); });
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
    if (replica.outdated || !(replica.config.seat_of(context_.self) || must_end_epoch(replica))) {
      continue;
    }
    Efforts& efforts = efforts_[{replica.config.range, replica.config.epoch}];
    if (peers_joined) {
      efforts.next_routine = now;
    }
    const std::optional<Time> wanted = efforts.under_way ? std::nullopt : due(replica, efforts);
    if (!wanted) {
      continue;
    }
    const Time when = std::max({*wanted, efforts.rest_until, replica.contested_until});
    if (when <= now) {
      to_attend.push_back(replica.config);
    } else {
      next_review = std::min(next_review, when);
    }
  }
  if (const Duration gap = context_.congestion.gap_between_efforts(); gap > 0s && !to_attend.empty()) {
    // A range renews no leases while a proposal is half decided. Of the others, the one that has waited longest goes
    // first, so that one which is stuck cannot take every turn.
    const auto turn = [this](const Config& config) {
      const Time rested_since = efforts_[{config.range, config.epoch}].rest_until;
      return rested_since - (replicas_.at(config)->accepted ? kHeadStartIfAccepted : 0s);
    };
    std::iter_swap(to_attend.begin(), std::ranges::min_element(to_attend, {}, turn));
    to_attend.resize(now >= last_effort_ + gap ? 1 : 0);
    next_review = std::min(next_review, (to_attend.empty() ? last_effort_ : now) + gap);
  }
  // Anything later is seen by the review that follows each heartbeat, which saves an idle peer a wake-up.
  if (next_review < now + kHeartbeatInterval) {
    timer_.set(next_review, [this] { review(); });
  }
  for (Config& config : to_attend) {
    tasks_.spawn(attend(std::move(config), {}));
  }
}

Duration Reconfigurer::paced(Duration wait) const { return context_.has_teams() ? kSlowerInTeams * wait : wait; }

Duration Reconfigurer::silence(const Replica& replica, size_t member) const {
  return context_.now() - leases_.last_heard(replica, member);
}

std::optional<Time> Reconfigurer::due(const Replica& replica, const Efforts& efforts) const {
  if (replica.accepted || has_own_business(replica)) {
    return Time::min();
  }
  std::optional<Time> earliest;
  if (replica.leads() && has_dead_voter(replica)) {
    earliest = std::min(efforts.next_routine, efforts.rest_until + kDeadVoterPause);
  } else if (replica.leads() && has_wrong_members(replica.config)) {
    earliest = efforts.next_routine;
  }
  if (!replica.holds()) {
    Time heard = Time::min();
    for (size_t member = 0; member < replica.config.members.size(); ++member) {
      if (replica.config.members[member].holds()) {
        heard = std::max(heard, leases_.last_heard(replica, member));
      }
    }
    return heard + kHoldersLostAfter;
  }
  if (!replica.me()->votes) {
    return earliest;
  }
  Duration longest_silence{};
  int turns_before_mine = 0;
  for (size_t member = 0; member < replica.config.members.size(); ++member) {
    if (replica.config.members[member].holds()) {
      longest_silence = std::max(longest_silence, silence(replica, member));
      turns_before_mine += member < *replica.place && silence(replica, member) < 2 * kHeartbeatInterval ? 1 : 0;
    }
  }
  const Time suspect_at = context_.now() - longest_silence + kLease + context_.congestion.benefit_of_doubt() +
                          (turns_before_mine * (paced(kTurn) + context_.congestion.gap_between_efforts()));
  return std::min(earliest.value_or(suspect_at), suspect_at);
}

bool Reconfigurer::has_own_business(const Replica& replica) const {
  const Member* me = replica.me();
  if (me == nullptr || context_.leaving || replica.holding.damaged || (replica.holds() && replica.holding.unfit)) {
    return true;
  }
  const bool nobody_fills = replica.config.count(Role::filling) == 0;
  return (me->role == Role::filling && replica.holding.filled) || (me->retiring && nobody_fills);
}

// A holder that has resigned serves nothing until the epoch ends. A consent binds until then too, even if its proposal
// was abandoned, because any voter that accepted that proposal may yet revive it.
bool Reconfigurer::must_end_epoch(const Replica& replica) const {
  return replica.resigned || (replica.consented && context_.leaving);
}

// A holder without a vote gets no heartbeats, so the last one that it left unanswered says nothing of it now.
bool Reconfigurer::has_dead_voter(const Replica& replica) const {
  return std::ranges::any_of(replica.config.members,
                             [this](const Member& member) { return member.votes && is_dead_witness(member); });
}

bool Reconfigurer::is_dead_witness(const Member& member) const {
  return leases_.unanswered_for(member) > kWitnessDeadAfter + context_.congestion.benefit_of_doubt();
}

void Reconfigurer::wish(const Replica& replica, const Wish& wish) {
  if (!efforts_[{replica.config.range, replica.config.epoch}].under_way && context_.now() >= replica.contested_until &&
      context_.congestion.allows_balancing()) {
    tasks_.spawn(attend(replica.config, wish));
  }
}

Task<> Reconfigurer::attend(Config config, Wish wish) {
  Efforts& efforts = efforts_[{config.range, config.epoch}];
  efforts.under_way = true;
  last_effort_ = context_.now();
  if (context_.now() > efforts.rest_until + (2 * kHeartbeatInterval)) {
    efforts.trying_since = context_.now();
  }
  std::vector<PeerInfo> dead;
  const std::optional<wire::Successors> value = co_await plan(config, wish, dead);
  const Replica* replica = replicas_.at(config);
  if (replica != nullptr && (value || replica->accepted) && context_.now() >= replica->contested_until) {
    if (co_await proposer_.propose(config, value)) {
      report(config, *value, dead);
    }
  } else if (!value) {
    const bool could_gain_voter = config.voter_count() < std::min(kVoters, context_.directory.peer_count());
    efforts.routine_pause = std::clamp<Duration>(efforts.routine_pause * 2, 1s,
                                                 could_gain_voter ? kMissingVoterPause : kLongestRoutinePause);
    efforts.next_routine = context_.now() + efforts.routine_pause;
  }
  const bool is_stuck = !value && !efforts.waiting_for_holder_since;
  const Duration rest = std::clamp((context_.now() - efforts.trying_since) / kFailingTimeForEachRest,
                                   is_stuck ? kRestWhenStuck : paced(kRest), kLongestRest);
  efforts.rest_until = context_.now() + context_.runtime.random.jitter(rest);
  efforts.under_way = false;
  review_soon();
}

Task<std::optional<wire::Successors>> Reconfigurer::plan(Config config, Wish wish, std::vector<PeerInfo>& dead) {
  const Survey survey = co_await surveyor_.survey(config, false);
  Replica* replica = replicas_.at(config);
  if (replica == nullptr || !config.is_quorum(survey.answered())) {
    co_return std::nullopt;
  }
  ConfigDraft draft(config);
  // A new epoch is a fresh promise to all its holders. Deciding one while a holder's death is not yet certain would
  // stall writes for a second lease.
  if (!apply_findings(draft, *replica, survey, dead)) {
    std::optional<Time>& since = efforts_[{config.range, config.epoch}].waiting_for_holder_since;
    since = since.value_or(context_.now());
    if (context_.now() - *since < kLease + kHeartbeatInterval) {
      co_return std::nullopt;
    }
  }

  const bool healthy =
      !draft.finish() && config.count(Role::serving) == draft.staying_holders() && !draft.any_filling();
  if (healthy && wish.split) {
    co_return halves_of(config, context_.has_teams());
  }
  if (healthy) {
    // Also retires the surplus that is left when holders restart in the middle of a move, and so no longer retire.
    draft.set_extra_holders(wish.extra_holders.value_or(config.extra_holders));
  }
  if (healthy && wish.successor) {
    draft.retire(*replica->place, true);
    draft.recruit({&*wish.successor, 1});
  }
  if (healthy && !wish.team.empty()) {
    draft.hand_over(wish.team);
  }
  const bool must_go = replica->holds() && (context_.leaving || replica->holding.unfit);
  if (must_go) {
    draft.retire(*replica->place, true);
  }
  if (draft.lacks_members()) {
    draft.recruit(co_await find_candidates(config, survey));
    replica = replicas_.at(config);
    if (replica == nullptr) {
      co_return std::nullopt;
    }
  }

  wire::Successors value;
  if (may_resign(draft, *replica)) {
    replica->resigned = true;
    replica->holding.lease_until = {};
    value.set_resigned(static_cast<uint64_t>(context_.self.incarnation));
    context_.leaving ? draft.dismiss(*replica->place, true) : draft.release(*replica->place);
  } else if (replica->holds() && !must_go && draft.staying_holders() < draft.wanted_holders()) {
    draft.retire(*replica->place, false);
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
                                  std::vector<PeerInfo>& dead) const {
  const Config& config = replica.config;
  bool certain = true;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const std::optional<wire::SurveyReply>& reply = survey.replies[place];
    if (!reply && member.holds()) {
      if (survey.finds_dead(config, place)) {
        draft.dismiss(place, false);
        dead.push_back(member.peer);
      } else {
        certain = false;
      }
    } else if (!reply) {
      // Only the first holder listens for witnesses.
      if (replica.leads() && is_dead_witness(member)) {
        draft.dismiss(place, leases_.unanswered_for(member) > kSeatForfeitAfter);
      }
    } else if (const PeerInfo run = from_wire(reply->peer()); run != member.peer) {
      draft.readmit(place, run);
    } else if (reply->damaged()) {
      draft.refill(place);
    } else if (reply->filled()) {
      draft.promote(place);
    }
    if (reply && reply->leaving() && (member.role != Role::serving || from_wire(reply->peer()) != member.peer)) {
      draft.dismiss(place, true);
    }
  }
  return certain;
}

bool Reconfigurer::may_resign(const ConfigDraft& draft, const Replica& replica) const {
  if (!replica.holds()) {
    return false;
  }
  const size_t me = *replica.place;
  const bool copies_suffice = draft.serving_besides(me, true) >= kMinCopies;
  // While an unfit holder stays, the range takes no writes.
  if (replica.holding.unfit) {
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
    candidates.push_back({from_wire(offer.peer()), load + noise, offer.room_bytes() > bytes});
  }
  co_return candidates;
}

void Reconfigurer::report(const Config& before, const wire::Successors& decided, const std::vector<PeerInfo>& dead) {
  for (const PeerInfo& peer : dead) {
    context_.directory.report_gone(peer);
    context_.runtime.log.warn(
        fmt::format("range {}: dropped {}, which has stopped answering", before.range.text(), peer.address.text()));
  }
  for (const wire::Config& successor : decided.configs()) {
    const Config config = from_wire(successor);
    context_.runtime.log.info(fmt::format("range {}: epoch {} has {} serving, {} filling and {} voters",
                                          config.range.text(), config.epoch, config.count(Role::serving),
                                          config.count(Role::filling), config.voter_count()));
  }
}

}  // namespace mosaic::dht
