#include "dht/placement/situation.h"

#include <algorithm>
#include <ranges>

#include "dht/consensus/edit.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kPauseWhenOverdue = 4s;

// From `least` times the span to half of the span more, and always the same for one value.
Duration scatter(Duration span, double least, uint64_t value) {
  const double share = static_cast<double>(hash64(bytes_of(value)) % 1000) / 1000;
  return std::chrono::duration_cast<Duration>((least + (share / 2)) * span);
}

auto places(size_t count) { return std::views::iota(size_t{0}, count); }

}  // namespace

Time Situation::due(const Tries& tries) const {
  if (has_own_business()) {
    return Time::min();
  }
  // On the small side of a partition nobody tries. Restarted members look silent too, but they act for themselves.
  if (!reaches_quorum(kHeartbeatInterval)) {
    return Time::max();
  }
  if (replica.accepted() || replica.resigned() || (replica.holds() && !verdict.slow_holders().empty())) {
    return Time::min();
  }
  // Holders notice each other's deaths.
  if (!replica.holds()) {
    return now + (kOrphanedAfter - verdict.holders_unheard);
  }
  return std::min(replica.leads() ? due_as_first_holder(tries) : Time::max(),
                  replica.me()->votes ? turn_to_suspend() : turn_without_a_vote());
}

bool Situation::has_own_business() const {
  const Member* me = replica.me();
  if (me == nullptr || is_leaving || replica.damaged() || replica.unfit() || replica.is_short_of_tickets() ||
      replica.must_outbid()) {
    return true;
  }
  // A peer whose disk saves nothing is missing from a majority, so it gives its seats to others.
  if (!me->holds()) {
    return unsynced >= kUnseatAfter;
  }
  return (me->role == Role::filling && replica.filled()) || (me->retiring && config().count(Role::filling) == 0);
}

std::optional<wire::Edit> Situation::edit(std::span<const PeerId> order) const {
  if (!replica.holds() || replica.accepted() || replica.resigned() || is_leaving || replica.damaged() ||
      replica.unfit() || !reaches_quorum(kHeartbeatInterval)) {
    return std::nullopt;
  }
  for (const size_t place : places(config().members.size())) {
    const Member& member = config().members[place];
    wire::Edit edit;
    edit.set_holder(static_cast<uint64_t>(member.peer.incarnation));
    edit.set_planned_at(network_seconds);
    if (verdict.members[place].is_slow) {
      edit.set_kind(wire::Edit::SUSPEND);
      edit.set_is_relapse(is_relapse(place));
      return edit;
    }
    if (place == replica.place() && member.role == Role::filling && replica.filled() && member.suspensions > 0) {
      edit.set_kind(wire::Edit::PROMOTE);
      std::ranges::for_each(order, [&edit](PeerId id) { edit.add_order(static_cast<uint64_t>(id)); });
    } else if (replica.leads() && may_return(place)) {
      edit.set_kind(wire::Edit::TAKE_BACK);
    }
    if (edit.kind() != wire::Edit::NONE && edited(config(), edit)) {
      return edit;
    }
  }
  return std::nullopt;
}

Time Situation::turn_to_suspend() const {
  const auto holders = std::span(verdict.members).first(config().holder_count());
  const Duration longest_silence = std::ranges::max(holders, {}, &Standing::unheard).unheard;
  const auto turns_before_mine = std::ranges::count_if(
      holders.first(*replica.place()), [](const Standing& holder) { return holder.unheard < 2 * kHeartbeatInterval; });
  return now - longest_silence + silence_to_suspend() + (turns_before_mine * (kTurnToAct + verdict.slack));
}

Time Situation::turn_without_a_vote() const {
  Duration silence = Duration::max();
  for (const size_t holder : places(config().holder_count())) {
    silence = config().members[holder].votes ? std::min(silence, verdict.members[holder].unheard) : silence;
  }
  if (silence == Duration::max()) {
    return Time::max();
  }
  return now - silence + silence_to_suspend() + (static_cast<int64_t>(*replica.place()) * (kTurnToAct + verdict.slack));
}

Time Situation::due_as_first_holder(const Tries& tries) const {
  const ConfigDraft next = draft();
  const auto returns = [&](size_t member) { return may_return(member) && next.wants_back(member); };
  const auto is_overdue = [&](size_t place) {
    const Member& member = config().members[place];
    return !member.holds() &&
           verdict.members[place].unreached > (member.votes ? silence_to_unseat() : silence_to_replace());
  };
  if ((next.is_confined() && network.machines() > 1) || std::ranges::any_of(places(config().members.size()), returns)) {
    return Time::min();
  }
  const bool floor_changes = floor.updated(SteadyPeers::of(config()), {}) != SteadyPeers::of(config());
  if (floor_changes || std::ranges::any_of(places(config().members.size()), is_overdue)) {
    return std::min(tries.next_routine, tries.rest_until + kPauseWhenOverdue);
  }
  // Half of the machines may be missing or late, and then no survey would find better places for the votes.
  const bool can_wait = is_in_trouble() && config().voter_count() == kVoters && next.staying_holders() >= kMinCopies &&
                        config().any_suspended() && !next.leans_on_a_region() && !next.is_in_one_region();
  // It was awaited for an area, say, that has since merged with the others'.
  const bool awaits_in_vain =
      !next.any_filling() && std::ranges::any_of(places(config().members.size()), [&](size_t place) {
        return config().members[place].suspended && !next.wants_back(place);
      });
  return (next.lacks_members() && !can_wait) || next.has_surplus() || awaits_in_vain ? tries.next_routine : Time::max();
}

bool Situation::reaches_quorum(Duration within) const {
  const size_t answering = std::ranges::count_if(places(config().members.size()), [&](size_t place) {
    return config().members[place].votes && verdict.members[place].unanswered <= within + verdict.slack;
  });
  return !replica.holds() || answering >= config().majority();
}

// A holder without a vote gets no heartbeats, so the last one that it left unanswered says nothing of it now.
size_t Situation::silent_voters() const {
  return std::ranges::count_if(places(config().members.size()), [this](size_t place) {
    return config().members[place].votes && verdict.members[place].unanswered > kUnseatAfter;
  });
}

Duration Situation::silence_to_unseat() const {
  // One silent voter is no danger, and a lossy one would otherwise lose and regain its seat all the time.
  return silent_voters() > 1 ? kUnseatAfter + verdict.slack + verdict.doubt : usual_patience();
}

// An outage or an overload puts off only the copying. A vote is cheap to move, and more deaths may follow.
Duration Situation::silence_to_replace() const { return usual_patience() + (is_in_trouble() ? kGraceInOutage : 0s); }

Duration Situation::usual_patience() const {
  return scatter(kReplaceAfter, 0.75, static_cast<uint64_t>(config().range.first)) + verdict.slack;
}

bool Situation::may_return(size_t member) const {
  const Member& out = config().members[member];
  const Standing& standing = verdict.members[member];
  if (!out.suspended || !standing.on_time) {
    return false;
  }
  // The peers of one machine return one by one, since it may cope with only some of them.
  // A restart clears the count.
  const size_t offences = std::max<size_t>(out.suspensions, 1) + (standing.has_bad_line ? 1 : 0);
  const Duration probation =
      scatter(kProbations.at(std::min(offences, kProbations.size()) - 1), 1, static_cast<uint64_t>(out.peer.id));
  return now - replica.known_since(member) >= probation && standing.on_time >= probation;
}

ConfigDraft Situation::draft() const {
  ConfigDraft next(config(), network, peers);
  next.start_from(floor);
  if (directory != nullptr) {
    next.locate(*directory);
  }
  for (const size_t member : places(replica.leads() ? config().members.size() : 0)) {
    const Time out_since = replica.known_since(member);
    const Time caught_up_at = std::clamp(verdict.members[member].kept_up_at, out_since, out_since + kLatestReprieve);
    if (now - caught_up_at >= kReprieve + silence_to_replace()) {
      next.give_up_on(member);
    }
  }
  return next;
}

}  // namespace mosaic::dht
