#include "dht/placement/attendance.h"

#include <algorithm>
#include <array>

#include "dht/common_wire.h"
#include "dht/directory/peer_table.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

// Holders notice a death at the same moment, so each waits this long for the one before it.
constexpr Duration kTurn = 500ms;
// For a witness, these count from the first check that gets no answer.
constexpr Duration kUnseatAfter = 5s;
// Give or take a quarter, so that a lost machine's hundreds of ranges are not all copied at once.
constexpr Duration kReplaceSilentAfter = 20s;
// Most mass outages end sooner than this, and copying for them would be wasted and would scatter the teams.
constexpr Duration kReplaceInOutageAfter = 60s;
// Only then may a range go down to three voters.
constexpr Duration kGoneForGoodAfter = 45s;
constexpr Duration kReplaceSuspendedAfter = 120s;
// That counts from when it last kept up with its trials, since its copy was then up to date. But its ranges can neither
// split nor move meanwhile, so the count starts no later than this.
constexpr Duration kLongestReprieve = 13min;
constexpr Duration kRelapseWithin = 10min;
// By the number of recent suspensions. It grows so that a peer which keeps failing stays out, but no further, since its
// ranges have three copies meanwhile and a brief pause can count as a relapse.
constexpr std::array<Duration, 3> kProbations = {Lateness::kMemory, 32s, 64s};

// From 0 to 1, and always the same for one value.
double scatter(uint64_t value) { return static_cast<double>(hash64(bytes_of(value)) % 1000) / 1000; }

Duration times(double factor, Duration span) { return std::chrono::duration_cast<Duration>(factor * span); }

// Slow machines would otherwise take turns at being a range's second one, and copy it back and forth for ever.
std::vector<Candidate> no_worse_than(size_t holder, const Config& config, std::vector<Candidate> candidates) {
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const std::optional<size_t> place = config.place_of(candidate.peer.incarnation);
    return candidate.slow && (!place || config.members[*place].suspensions > config.members[holder].suspensions);
  });
  return candidates;
}

}  // namespace

Duration Attendance::silence(const Replica& replica, size_t member) const {
  return context_.now() - leases_.last_heard(replica, member);
}

Duration Attendance::unanswered_for(const Member& witness) const {
  const Time now = context_.now();
  const Incarnation run = witness.peer.incarnation;
  return now - std::max({now - leases_.unanswered_for(witness), lateness_.last_answered_trial(run),
                         second_opinions_.last_reached(run)});
}

void Attendance::check_on_witnesses(const Replica& replica) {
  const Config& config = replica.config();
  for (const Member& member : std::span(config.members).subspan(config.holder_count())) {
    if (unanswered_for(member) > lateness_.stretch(kHeartbeatInterval)) {
      std::vector<PeerInfo> others = config.peers(Role::serving);
      std::erase(others, context_.self);
      others.resize(std::min(others.size(), kHolders - 1));
      second_opinions_.ask(member.peer, others);
    }
  }
}

// A holder without a vote gets no heartbeats, so the last one that it left unanswered says nothing of it now.
bool Attendance::has_silent_voter(const Replica& replica) const {
  return std::ranges::any_of(replica.config().members, [this](const Member& member) {
    return member.votes && leases_.unanswered_for(member) > kUnseatAfter;
  });
}

Duration Attendance::silence_to_suspend(const Replica& replica) const {
  return lateness_.stretch(kLease) + lateness_.doubt(replica.config());
}

Duration Attendance::silence_to_unseat(const Replica& replica) const {
  // One silent voter is no danger, and a lossy one would otherwise lose and regain its seat all the time.
  const auto silent = std::ranges::count_if(replica.config().members, [this](const Member& member) {
    return member.votes && leases_.unanswered_for(member) > kUnseatAfter;
  });
  // Most mass outages pass, so then only a range with no vote to spare is in a hurry.
  const auto spare = static_cast<ptrdiff_t>(replica.config().voter_count() - replica.config().majority());
  const bool can_wait = silent < spare && context_.directory.peers().has_mass_outage();
  return silent > 1 && !can_wait ? lateness_.stretch(kUnseatAfter) + lateness_.doubt(replica.config())
                                 : silence_to_replace(replica.config().range);
}

Duration Attendance::silence_to_replace(Range range) const {
  const Duration usual = context_.directory.peers().has_mass_outage() ? kReplaceInOutageAfter : kReplaceSilentAfter;
  return lateness_.stretch(times(0.75 + (scatter(static_cast<uint64_t>(range.first)) / 2), usual));
}

bool Attendance::must_unseat(Duration unsynced) { return unsynced >= kUnseatAfter; }

ConfigDraft::Absence Attendance::absence_after(Duration silence, Range range) const {
  if (silence <= silence_to_replace(range)) {
    return ConfigDraft::Absence::brief;
  }
  return silence > lateness_.stretch(kGoneForGoodAfter) ? ConfigDraft::Absence::for_good
                                                        : ConfigDraft::Absence::lasting;
}

bool Attendance::may_return(const Replica& replica, size_t member) const {
  const Member& out = replica.config().members[member];
  if (!out.suspended) {
    return false;
  }
  // The peers of one machine return one by one, since it may cope with only some of them.
  const Duration probation = times(1 + (scatter(static_cast<uint64_t>(out.peer.id)) / 2),
                                   kProbations.at(std::min<size_t>(out.suspensions - 1, kProbations.size() - 1)));
  const Duration out_for = context_.now() - replica.known_since(member);
  const std::optional<Duration> on_time = lateness_.on_time_for(out.peer.incarnation);
  const bool is_no_worse = lateness_.all_stall(replica.config()) && leases_.unanswered_for(out) == 0s;
  return on_time && out_for >= probation && (*on_time >= probation || is_no_worse);
}

ConfigDraft Attendance::draft_of(const Replica& replica) const {
  const PeerTable& peers = context_.directory.peers();
  ConfigDraft draft(replica.config(), {peers.machine_count(), peers.region_count()});
  for (size_t member = 0; member < replica.config().members.size() && replica.leads(); ++member) {
    const Time out_since = replica.known_since(member);
    const Time caught_up_at = std::clamp(lateness_.last_kept_up(replica.config().members[member].peer.incarnation),
                                         out_since, out_since + kLongestReprieve);
    if (context_.now() - caught_up_at >=
        kReplaceSuspendedAfter + silence_to_replace(replica.config().range) - kReplaceSilentAfter) {
      draft.give_up_on(member);
    }
  }
  return draft;
}

void Attendance::suspend(ConfigDraft& draft, const Replica& replica, size_t member) const {
  draft.suspend(member, context_.now() - replica.known_since(member) < kRelapseWithin);
}

bool Attendance::has_member_to_dismiss(const Replica& replica) const {
  return std::ranges::any_of(replica.config().members, [&](const Member& member) {
    const Duration silence = member.holds() ? 0s : unanswered_for(member);
    return silence > kUnseatAfter &&
           silence > (member.votes ? silence_to_unseat(replica) : silence_to_replace(replica.config().range));
  });
}

Time Attendance::turn_to_suspend(const Replica& replica, std::optional<Time>& slow_since) const {
  const Config& config = replica.config();
  const Time now = context_.now();
  const std::vector<size_t> slow = lateness_.slow_holders(config);
  const auto is_slow = [&](size_t member) { return std::ranges::count(slow, member) > 0; };
  slow_since = slow.empty() || is_slow(*replica.place()) ? std::nullopt : std::optional(slow_since.value_or(now));
  Duration longest_silence{};
  int turns_before_mine = 0;
  for (size_t member = 0; member < config.holder_count(); ++member) {
    longest_silence = std::max(longest_silence, silence(replica, member));
    const bool will_act = silence(replica, member) < 2 * kHeartbeatInterval && !is_slow(member);
    turns_before_mine += member < *replica.place() && will_act ? 1 : 0;
  }
  return std::min(slow_since.value_or(Time::max()), now - longest_silence + silence_to_suspend(replica)) +
         (turns_before_mine * lateness_.stretch(kTurn));
}

Attendance::Findings Attendance::apply(const Survey& survey, const Replica& replica, ConfigDraft& draft) const {
  const Config& config = replica.config();
  Findings findings{.slow = lateness_.slow_holders(config)};
  std::erase(findings.slow, replica.place());
  bool one_returns = false;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const std::optional<wire::SurveyReply>& reply = survey.replies[place];
    if (!reply) {
      note_absence(survey, replica, place, draft, findings);
      continue;
    }
    draft.note_present(place);
    const PeerInfo run = from_wire(reply->peer());
    draft.hear_of_floor(place, *reply);
    if (run != member.peer) {
      draft.readmit(place, run);
      std::erase(findings.slow, place);
    } else if (reply->damaged()) {
      draft.refill(place);
    } else if (reply->filled()) {
      draft.promote(place);
    } else if (replica.leads() && may_return(replica, place)) {
      draft.take_back(place);
      one_returns = true;
    }
    if (const Duration unsynced = reply->unsynced_seconds() * 1s; unsynced > 0s && !member.holds()) {
      draft.note_silent(place);
      if (must_unseat(unsynced)) {
        // It still counts in a restart of all, so a small network gains nothing by doing without it.
        draft.dismiss(place, ConfigDraft::Absence::brief);
        draft.give_up_on(place);
      }
    }
    if (reply->leaving() && (member.role != Role::serving || run != member.peer)) {
      draft.dismiss(place, ConfigDraft::Absence::leaving);
      std::erase(findings.slow, place);
    }
  }
  // Holders that were cut off together return together, or the newcomer that kept three copies would split their team.
  for (size_t place = 0; place < config.members.size() && one_returns; ++place) {
    const Member& member = config.members[place];
    if (member.suspended && member.suspensions == 1 && survey.replies[place] &&
        lateness_.on_time_for(member.peer.incarnation) >= Lateness::kMemory / 2) {
      draft.take_back_for_newcomer(place);
    }
  }
  return findings;
}

void Attendance::note_absence(const Survey& survey, const Replica& replica, size_t place, ConfigDraft& draft,
                              Findings& findings) const {
  const Config& config = replica.config();
  const Member& member = config.members[place];
  draft.note_silent(place);
  const Duration silent_for = member.holds() ? silence(replica, place) : unanswered_for(member);
  const bool has_stopped = member.holds() && survey.finds_dead(config, place) &&
                           (lateness_.doubt(config) == 0s || silent_for >= silence_to_suspend(replica));
  if (has_stopped) {
    suspend(draft, replica, place);
    std::erase(findings.slow, place);
  }
  findings.certain &= has_stopped || !member.holds() || std::ranges::count(findings.slow, place) > 0;
  // Only the first holder listens for witnesses.
  const bool loses_vote = (member.holds() ? has_stopped : replica.leads()) && silent_for > silence_to_unseat(replica);
  if (loses_vote) {
    draft.dismiss(place, absence_after(silent_for, config.range));
  }
  if (has_stopped || (loses_vote && member.suspended)) {
    findings.dead.push_back(member.peer);
  }
}

void Attendance::staff(ConfigDraft& draft, const Replica& replica, const Survey& survey,
                       const std::vector<size_t>& slow, const std::vector<Candidate>& candidates) const {
  draft.recruit(candidates);
  // A slow holder is better than no writes at all.
  for (size_t member = 0; member < survey.replies.size(); ++member) {
    if (survey.replies[member]) {
      draft.take_back_if_needed(member);
    }
  }
  // So is a full one that still has its copy, since it takes removals.
  for (size_t member = 0; member < survey.replies.size(); ++member) {
    if (survey.replies[member] && replica.config().lists(replica.config().members[member].peer)) {
      draft.make_up_three_with(member);
    }
  }
  for (const size_t member : slow) {
    ConfigDraft without = draft;
    suspend(without, replica, member);
    without.recruit(without.is_confined() ? no_worse_than(member, replica.config(), candidates) : candidates);
    if (without.is_writable()) {
      draft = std::move(without);
    }
  }
}

}  // namespace mosaic::dht
