#include "dht/placement/plan.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

using Absence = ConfigDraft::Absence;

Absence absence_after(Duration silence, const Situation& situation) {
  if (silence <= situation.silence_to_replace()) {
    return Absence::brief;
  }
  return silence > kGoneForGoodAfter + situation.verdict.slack ? Absence::for_good : Absence::lasting;
}

void suspend(ConfigDraft& draft, size_t member, const Situation& situation) {
  draft.suspend(member, situation.is_relapse(member));
}

// Slow machines would otherwise take turns at being a range's second one, and copy it back and forth for ever.
std::vector<Candidate> no_worse_than(size_t holder, const Config& config, std::vector<Candidate> candidates) {
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const std::optional<size_t> place = config.place_of(candidate.peer.incarnation);
    return candidate.slow && (!place || config.members[*place].suspensions > config.members[holder].suspensions);
  });
  return candidates;
}

// A listed run that has lost nothing is enough to rebuild the range from, and so is the run that it left its copy to.
void list_new_runs(Config& next, const Survey& survey) {
  for (PeerInfo& listed : next.history | std::views::join) {
    for (const std::optional<wire::SurveyReply>& reply : survey.replies) {
      if (reply && reply->copy_left_by() != 0 && Incarnation{reply->copy_left_by()} == listed.incarnation) {
        listed = from_wire(reply->peer());
      }
    }
  }
  next.unname_earlier_runs();
}

// Those that stay as holders, or are expected back from a suspension.
std::vector<PeerInfo> team_of(const Config& config) {
  std::vector<PeerInfo> team;
  for (const Member& member : config.members) {
    if (member.is_of_team()) {
      team.push_back({.id = member.peer.id, .is_part_time = member.peer.is_part_time});
    }
  }
  return team;
}

size_t count_among(const std::vector<PeerInfo>& some, const std::vector<PeerInfo>& others) {
  return std::ranges::count_if(some, [&](const PeerInfo& one) { return includes(others, one.id); });
}

// One that retires is forgotten. All are once no stand-in or absentee is left, or the range has moved to other holders
// altogether.
void remember_former_holders(Config& next, const Situation& situation, bool has_lost_one) {
  const Config& current = situation.config();
  const std::vector<PeerInfo> team = team_of(next);
  if (has_lost_one && count_among(team, team_of(current)) < team.size()) {
    if (team_of(current).size() <= kHolders + current.extra_holders &&
        current.absentees(situation.network_seconds).empty()) {
      next.former_holders = team_of(current);
    }
    next.replaced_at = situation.network_seconds;
  }
  for (const Member& member : next.members | std::views::filter(&Member::retiring)) {
    std::erase_if(next.former_holders, [&](const PeerInfo& former) { return former.id == member.peer.id; });
  }
  if (const size_t left = count_among(team, next.former_holders);
      left == 0 || left == std::min(team.size(), next.former_holders.size())) {
    next.former_holders.clear();
    next.replaced_at = 0;
  }
}

// A holder whose disk fails gives up its lease before it proposes to go, and that cannot pass if most disks fail.
bool has_another_resigned_in_vain(const Replica& replica, const Survey& survey) {
  return std::ranges::any_of(std::views::iota(size_t{0}, replica.config().count(Role::serving)), [&](size_t holder) {
    const std::optional<wire::SurveyReply>& reply = survey.replies[holder];
    return holder != replica.place() && reply && !reply->serves() && reply->unsynced_seconds() > 0;
  });
}

}  // namespace

Plan::Plan(const Situation& situation, const Survey& heard, const Wish& wish)
    : survey_(heard.without_hesitant()),
      draft_(situation.draft()),
      slow_(situation.verdict.slow_holders()),
      must_go_(situation.replica.holds() && (situation.is_leaving || situation.replica.unfit())) {
  const Config& config = situation.config();
  std::erase(slow_, situation.replica.place());
  for (size_t place = 0; place < config.members.size(); ++place) {
    const std::optional<wire::SurveyReply>& reply = survey_.replies[place];
    reply ? note_reply(situation, place, *reply) : note_absence(situation, place);
  }
  if (one_returns_) {
    return_together(situation);
  }
  // A holder that has just restarted is worth a wait if the range would otherwise have to be copied.
  is_premature_ |= heard.answered() != survey_.answered() && draft_.staying_holders() < kMinCopies;

  const bool is_healthy = !draft_.finish() && slow_.empty() && !config.any_suspended() &&
                          config.count(Role::serving) == draft_.staying_holders() && !draft_.any_filling();
  if (is_healthy) {
    splits_ = wish.split;
    // Also retires the surplus that is left when holders restart in the middle of a move, and so no longer retire.
    draft_.set_extra_holders(wish.extra_holders.value_or(config.extra_holders));
    if (!wish.team.empty()) {
      draft_.hand_over(wish.team);
    }
  }
  if (must_go_) {
    draft_.retire(*situation.replica.place(), true);
  }
  need_ = find_need(config);
}

void Plan::note_reply(const Situation& situation, size_t place, const wire::SurveyReply& reply) {
  const Member& member = situation.config().members[place];
  const PeerInfo run = from_wire(reply.peer());
  draft_.note_present(place);
  draft_.hear_of_floor(place, reply);
  if (run != member.peer) {
    draft_.readmit(place, run);
    std::erase(slow_, place);
  } else if (reply.damaged()) {
    draft_.refill(place);
  } else if (reply.filled()) {
    draft_.promote(place);
  } else if (situation.replica.leads() && situation.may_return(place)) {
    draft_.take_back(place);
    one_returns_ = true;
  }
  if (const Duration unsynced = reply.unsynced_seconds() * 1s; unsynced > 0s && !member.holds()) {
    draft_.note_silent(place);
    if (unsynced >= kUnseatAfter) {
      // It still counts in a restart of all, so a small network gains nothing by doing without it.
      draft_.dismiss(place, Absence::brief);
      draft_.give_up_on(place);
    }
  }
  if (reply.leaving() && (member.role != Role::serving || run != member.peer)) {
    draft_.dismiss(place, Absence::leaving);
    std::erase(slow_, place);
  }
}

void Plan::note_absence(const Situation& situation, size_t place) {
  const Member& member = situation.config().members[place];
  const Standing& standing = situation.verdict.members[place];
  const Duration silence = member.holds() ? standing.unheard : standing.unreached;
  draft_.note_silent(place);
  const bool has_stopped = member.holds() && survey_.finds_dead(situation.config(), place) &&
                           (situation.verdict.doubt == 0s || silence >= situation.silence_to_suspend());
  if (has_stopped) {
    suspend(draft_, place, situation);
    std::erase(slow_, place);
  }
  // An epoch that is decided while a holder's death is not yet certain would need another at once.
  is_premature_ |= member.holds() && !has_stopped && std::ranges::count(slow_, place) == 0;
  // Only the first holder listens for witnesses.
  const bool loses_vote =
      (member.holds() ? has_stopped : situation.replica.leads()) && silence > situation.silence_to_unseat();
  if (loses_vote) {
    draft_.dismiss(place, absence_after(silence, situation));
  }
  if (has_stopped || (loses_vote && member.suspended)) {
    dead_.push_back(member.peer);
  }
}

// Holders that were cut off together return together, or the newcomer that kept three copies would split their team.
void Plan::return_together(const Situation& situation) {
  for (size_t place = 0; place < survey_.replies.size(); ++place) {
    const Member& member = situation.config().members[place];
    if (member.suspended && member.suspensions == 1 && survey_.replies[place] &&
        situation.verdict.members[place].on_time >= kProbations.front() / 2) {
      draft_.take_back_for_newcomer(place);
    }
  }
}

Plan::Need Plan::find_need(const Config& config) const {
  if (!draft_.lacks_members() && draft_.staying_holders() >= kMinCopies + slow_.size()) {
    return Need::nothing;
  }
  bool writes_wait = !slow_.empty() || config.holder_count() < kMinCopies || config.first_holder() == nullptr;
  for (size_t holder = 0; holder < config.holder_count(); ++holder) {
    const std::optional<wire::SurveyReply>& reply = survey_.replies[holder];
    writes_wait |= !reply || from_wire(reply->peer()) != config.members[holder].peer;
  }
  // Another machine may be far away.
  ConfigDraft prompt = draft_;
  std::ranges::for_each(slow_, [&](size_t member) { prompt.release(member); });
  return writes_wait && !prompt.is_confined() ? Need::quickest_candidates : Need::best_candidates;
}

std::optional<Config> Plan::finish(const Situation& situation, const std::vector<Candidate>& candidates,
                                   bool has_long_failed) {
  staff(situation, candidates);
  if (has_long_failed) {
    draft_.recruit_second_machine(candidates);
  }
  if (situation.replica.holds()) {
    const size_t me = *situation.replica.place();
    resigns_ = may_resign(situation);
    if (resigns_) {
      situation.is_leaving ? draft_.dismiss(me, Absence::leaving) : draft_.release(me);
    } else if (!must_go_ && (draft_.staying_holders() < draft_.wanted_holders() ||
                             (draft_.is_confined() && draft_.is_last_elsewhere(me)))) {
      draft_.retire(me, false);
    }
  }
  std::optional<Config> next = draft_.finish();
  if (next) {
    list_new_runs(*next, survey_);
    remember_former_holders(*next, situation, situation.config().any_suspended() || !dead_.empty());
  }
  // A range that fills its holders and fits nowhere else stops the writes to all its keys, though most of it may be
  // one list, and another key that list's successor.
  const Config& config = situation.config();
  splits_ = !next && situation.is_filled_by_range && situation.replica.leads() && !draft_.any_filling() &&
            !config.any_suspended() && std::ranges::none_of(candidates, &Candidate::can_hold) &&
            std::cmp_greater_equal(std::ranges::count_if(candidates, &Candidate::has_room), kMinCopies);
  return next;
}

void Plan::staff(const Situation& situation, const std::vector<Candidate>& candidates) {
  const Config& config = situation.config();
  draft_.recruit(candidates);
  // A slow holder is better than no writes at all.
  for (size_t member = 0; member < survey_.replies.size(); ++member) {
    if (survey_.replies[member]) {
      draft_.take_back_if_needed(member);
    }
  }
  // So is a full one that still has its copy, since it takes removals.
  for (size_t member = 0; member < survey_.replies.size(); ++member) {
    if (survey_.replies[member] && config.lists(config.members[member].peer)) {
      draft_.make_up_three_with(member);
    }
  }
  for (const size_t member : slow_) {
    ConfigDraft without = draft_;
    suspend(without, member, situation);
    without.recruit(without.is_confined() ? no_worse_than(member, config, candidates) : candidates);
    if (without.is_writable() && (!without.is_in_one_region() || draft_.is_in_one_region())) {
      draft_ = std::move(without);
    }
  }
}

bool Plan::may_resign(const Situation& situation) const {
  const Member& me = *situation.replica.me();
  const size_t place = *situation.replica.place();
  // A newcomer that cannot even sync a removal makes way for another machine. A restarted holder may have a whole copy.
  const bool is_of_use = me.role == Role::serving || !situation.unsynced || situation.has_earlier_copy;
  if (is_of_use && draft_.is_last_elsewhere(place)) {
    return false;
  }
  const bool copies_suffice = draft_.serving_besides(place, true) >= kMinCopies;
  // While an unfit holder stays, the range takes removals at best. With two holders it would take nothing.
  if (situation.replica.unfit()) {
    // If all did so in turn, nobody would answer reads.
    if (me.role == Role::serving && !situation.replica.resigned() &&
        has_another_resigned_in_vain(situation.replica, survey_)) {
      return false;
    }
    return copies_suffice || (me.role == Role::filling && draft_.holder_count() > kMinCopies);
  }
  const bool is_replaced = draft_.serving_besides(place, false) >= draft_.wanted_holders();
  return me.retiring && (is_replaced || (situation.is_leaving && copies_suffice && !draft_.awaits_fill()));
}

}  // namespace mosaic::dht
