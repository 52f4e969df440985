#include "dht/liveness/verdict.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace mosaic::dht {
namespace {

// One slow sync is no sign of anything.
constexpr size_t kStrikesOnBatches = 3;
// A slow holder has this many more for each strike between the two that get on best.
constexpr size_t kTimesTheBest = 3;
// A holder that judges alone needs this many voters to compare with.
constexpr size_t kLeastReferences = 2;
// Lateness of this length is no single stall.
constexpr Duration kLasting = kStrikeLife / 2;
constexpr int kDoubtForStall = 4;
// A founding saturates machines before anyone has seen them stall.
constexpr Duration kNewFor = 1min;
constexpr Duration kStallWhileNew = 1s;

// A voting holder that has lately told its strikes.
struct Judge {
  const Member& member;
  const wire::Strikes& said;

  const wire::Strikes::Count& against(const Member& other) const { return count_of(said, other.peer.incarnation); }
};

uint32_t strikes_between(const Judge& one, const Judge& other) {
  return &one == &other ? 0 : one.against(other.member).line() + other.against(one.member).line();
}

// Holders behind one bad line get on well with each other, so they cannot vouch for it.
enum class Jury : uint8_t { all, other_machines };

// The judges of one range.
class Panel {
 public:
  Panel(const Config& config, const Evidence& evidence) : config_(config), evidence_(evidence) {
    for (const Member& member : holders_) {
      const bool is_own = member.peer == self_;
      if (member.votes && (is_own || is_fresh(neighbours_[member].said_at))) {
        judges_.push_back({member, is_own ? evidence.own_strikes : neighbours_[member].said});
      }
    }
    // The usual case, which is then quickly judged.
    if (std::ranges::all_of(judges_, [](const Judge& judge) { return judge.said.counts().empty(); })) {
      judges_.clear();
    }
    common_stall_ = find_common_stall();
  }

  bool finds_late(const Member& holder) const {
    const auto convicts = [&](Jury jury) { return is_blamed(holder, jury) && !may_be_fault_of_judges(holder, jury); };
    const bool is_convicted = (convicts(Jury::all) || convicts(Jury::other_machines)) && !is_common_stall(holder);
    return (is_convicted || is_shown_late(holder)) && !shares_upload_limit(holder);
  }

  Duration doubt() const {
    Duration stall = std::max(common_stall_, evidence_.own_strikes.busy() ? 2 * evidence_.congestion : 0s);
    if (neighbours_.is_idle(now_)) {
      stall = std::max(stall, evidence_.running_for < kNewFor ? kStallWhileNew : 0s);
      for (const auto& [run, known] : neighbours_.all()) {
        stall = std::max(stall, known.stall);
      }
    }
    return std::min(kDoubtForStall * stall, kMostDoubt);
  }

  // Every pair of serving holders has lately seen a stall, and some pair still has strikes.
  bool all_stall() const {
    const auto serving = holders_.first(config_.count(Role::serving));
    const auto has_strikes = [&](const Member& one) {
      return std::ranges::any_of(
          serving, [&](const Member& other) { return is_fresh(neighbours_.spell_between(one, other).until); });
    };
    return common_stall_ > 0s && std::ranges::any_of(serving, has_strikes);
  }

 private:
  bool is_fresh(Time told) const { return now_ < told + neighbours_.stretch(kOpinionLife); }

  const Judge* as_judge(const Member& member) const {
    const auto found = std::ranges::find(judges_, &member, [](const Judge& judge) { return &judge.member; });
    return found == judges_.end() ? nullptr : &*found;
  }

  auto judges_of(const Member& holder, Jury jury = Jury::all) const {
    return judges_ | std::views::filter([&holder, jury](const Judge& judge) {
             return jury == Jury::all ? &judge.member != &holder : judge.member.peer.machine != holder.peer.machine;
           });
  }

  // What the member has told of the judge, if it is a judge too.
  const wire::Strikes::Count& retort(const Member& member, const Judge& judge) const {
    const Judge* accused = as_judge(member);
    return accused == nullptr ? wire::Strikes::Count::default_instance() : accused->against(judge.member);
  }

  // The stall that every pair of serving holders has lately seen.
  Duration find_common_stall() const {
    std::optional<uint32_t> least;
    for (const Member& holder : holders_) {
      for (const Judge& judge : judges_of(holder)) {
        if (holder.role == Role::serving && judge.member.role == Role::serving) {
          const uint32_t stall = std::max(judge.against(holder).stall_ms(), retort(holder, judge).stall_ms());
          least = std::min(least.value_or(stall), stall);
        }
      }
    }
    return least.value_or(0) * 1ms;
  }

  // A congested holder refuses work, which can keep its queue at the edge of a strike. So among teams its word is one.
  bool admits_queue(const Member& holder) const {
    return neighbours_.is_large() && neighbours_[holder].busy_since < now_ - kHeartbeatInterval;
  }

  bool is_line_proven(const Member& voter) const {
    const Neighbour& other = neighbours_[voter];
    return other.line.empty() && now_ < other.probe_passed_at + kLineProbeInterval + kOpinionLife;
  }

  // Whether the holder is far later than two judges are with each other. Their congestion counts as a strike between
  // them. It must not silence them, since one bad machine can make all the others feel it.
  bool is_blamed(const Member& holder, Jury jury) const {
    auto others = judges_of(holder, jury);
    std::optional<uint32_t> best_pair;
    bool two_get_on = false;
    for (const Judge& one : others) {
      for (const Judge& other : others) {
        if (&one < &other) {
          const uint32_t congestion = one.said.busy() || other.said.busy() ? 1 : 0;
          best_pair = std::min(best_pair.value_or(UINT32_MAX), strikes_between(one, other) + congestion);
          two_get_on |= strikes_between(one, other) == 0;
        }
      }
    }
    // A slow holder is found late by everyone, so the kindest opinion of it is the true one. It also finds everyone
    // late.
    const auto blames_line = [&](const Judge& judge) {
      const size_t bar = kStrikesOnLine + (kTimesTheBest * *best_pair);
      const size_t strikes = judge.against(holder).line() + (admits_queue(holder) && !judge.said.busy() ? 1 : 0);
      return strikes >= bar || (jury == Jury::all && strikes + retort(holder, judge).line() >= bar * 3 / 2);
    };
    // Only a first holder sees batches, so its word stands alone unless the fault may be its own.
    const auto blames_batches = [&](const Judge& judge) {
      const auto is_far_quicker = [&](const Judge& other) {
        return &other != &judge &&
               judge.against(holder).batches() >=
                   kStrikesOnBatches + (kTimesTheBest * (judge.against(other.member).batches() + (2 * *best_pair)));
      };
      const auto gets_on = [&](const Judge& other) { return strikes_between(judge, other) == 0; };
      // Under an upload limit, the holder that is sent a batch last gets it late.
      return judge.member.role == Role::serving && judge.said.held_to() == 0 &&
             std::ranges::any_of(others, is_far_quicker) &&
             (&judge.member == &holder || std::ranges::all_of(others, gets_on));
    };
    return best_pair && (std::ranges::all_of(others, blames_line) ||
                         (jury == Jury::all && two_get_on && std::ranges::any_of(judges_, blames_batches)));
  }

  // Whether the holder has long been late for this peer, and itself has strikes against voters that this peer finds on
  // time. That needs no second sound holder, and no holder on the same bad line can vouch for it.
  bool is_shown_late(const Member& holder) const {
    const Neighbour& accused = neighbours_[holder];
    if (accused.line.size() < 2 * kStrikesOnLine || accused.line.back() - accused.line.front() < kLasting) {
      return false;
    }
    size_t references = 0;
    size_t admitted_strikes = 0;
    for (const Member& member : config_.members) {
      // A peer of this machine says nothing of the machine's line.
      const bool tries_the_line = member.peer.machine != self_.machine || holder.peer.machine == self_.machine;
      if (tries_the_line && neighbours_[member].stall == 0s && is_line_proven(member)) {
        ++references;
        // A peer whose every call is late stops counting strikes, but still tells how long the replies take.
        const wire::Strikes::Count& admitted = count_of(accused.said, member.peer.incarnation);
        admitted_strikes += admitted.line() + (admitted.stall_ms() > 0 ? 1 : 0);
      }
    }
    return references >= kLeastReferences && admitted_strikes >= kStrikesOnLine &&
           now_ < accused.said_at + kStrikeLife && !evidence_.own_strikes.busy();
  }

  // Whether all have stalled, unless the holder has gone on being late for longer, while the others have got on.
  bool is_common_stall(const Member& holder) const {
    auto others = holders_ | std::views::filter([&](const Member& member) { return &member != &holder; });
    const auto has_lasted = [&](const Member& one) {
      // The next stall may well be longer than the last.
      const Spell late = neighbours_.spell_between(one, holder);
      return is_fresh(late.until) && late.struck_at > late.from + std::max(2 * common_stall_, kLasting);
    };
    const auto has_strikes = [&](const Member& one) {
      return std::ranges::any_of(others, [&](const Member& other) {
        return is_fresh(neighbours_.spell_between(one, other).until + common_stall_);
      });
    };
    return common_stall_ > 0s && (std::ranges::any_of(others, has_strikes) || std::ranges::none_of(others, has_lasted));
  }

  Time start_of_dispute_with(const Member& holder) const {
    const std::vector<Time>& own = neighbours_[holder].line;
    return own.empty() ? neighbours_.spell_between({self_}, holder).from : own.front();
  }

  // Whether the other judges share one machine, whose own line may be at fault for all that this peer has seen of the
  // voters elsewhere. Without a third machine nothing tells the two ends of a path apart, and the one with most votes
  // prevails.
  bool may_be_fault_of_judges(const Member& holder, Jury jury) const {
    std::set<uint32_t> machines;
    bool is_about_a_line = false;
    for (const Judge& judge : judges_of(holder, jury)) {
      machines.insert(judge.member.peer.machine);
      is_about_a_line |= judge.against(holder).line() + retort(holder, judge).line() > 0;
    }
    if (!is_about_a_line || machines.size() != 1 || machines.contains(holder.peer.machine)) {
      return false;
    }
    const bool is_among_judges = machines.contains(self_.machine);
    const Time proof_counts_from = is_among_judges ? start_of_dispute_with(holder) : Time::min();
    bool has_third_machine = false;
    bool own_line_works = false;
    int lead_in_votes = 0;
    for (const Member& voter : config_.members) {
      if (!voter.votes || voter.suspended) {
        continue;
      }
      lead_in_votes += machines.contains(voter.peer.machine) ? 1 : -1;
      if (&voter != &holder && !machines.contains(voter.peer.machine)) {
        has_third_machine |= voter.peer.machine != holder.peer.machine;
        own_line_works |= voter.peer.machine != self_.machine && is_line_proven(voter) &&
                          neighbours_[voter].probe_passed_at >= proof_counts_from;
      }
    }
    if (!has_third_machine) {
      return lead_in_votes <= 0 && !(is_among_judges && own_line_works);
    }
    return is_among_judges ? !own_line_works : own_line_works;
  }

  // Whether the holder is held back by an upload limit much like this peer's, which would do no better in its place.
  bool shares_upload_limit(const Member& holder) const {
    return evidence_.upload_limit != 0 && evidence_.upload_limit < 2 * neighbours_[holder].said.held_to();
  }

  const Config& config_;
  const Evidence& evidence_;
  const Neighbours& neighbours_ = evidence_.neighbours;
  const PeerInfo& self_ = evidence_.self;
  const Time now_ = evidence_.now;
  const std::span<const Member> holders_ = std::span(config_.members).first(config_.holder_count());
  std::vector<Judge> judges_;
  Duration common_stall_{};
};

// An overload begins as a queue at the slowest machines, and is felt elsewhere some seconds later. A missed beat's time
// shows whether the queue gets deep, or others have one too.
bool may_begin_overload(const Member& late, const Config& config, const Evidence& evidence) {
  const Neighbours& neighbours = evidence.neighbours;
  const Neighbour& known = neighbours[late];
  const Time began = std::min(known.busy_since, known.line.empty() ? Time::max() : known.line.front());
  const auto has_queue_too = [&](const Member& other) {
    return other.peer.machine != late.peer.machine &&
           neighbours[other].recent_round_trip(evidence.now) > neighbours.stretch(kStrikeAfter);
  };
  // A holder that says it is congested gets through, so its calls without a reply were lost.
  const Duration lateness = known.said.busy() ? known.recent_round_trip(evidence.now)
                                              : neighbours.lateness(late.peer.incarnation, evidence.now);
  return (began <= evidence.now && evidence.now < began + kMissedBeat) || lateness > kMissedBeat ||
         std::ranges::any_of(config.members, has_queue_too);
}

}  // namespace

std::vector<size_t> RangeVerdict::slow_holders() const {
  std::vector<size_t> slow;
  std::ranges::copy_if(std::views::iota(size_t{0}, members.size()), std::back_inserter(slow),
                       [this](size_t place) { return members[place].is_slow; });
  return slow;
}

RangeVerdict judge(const Config& config, std::span<const Time> known_since, const Evidence& evidence) {
  const Neighbours& neighbours = evidence.neighbours;
  const Time now = evidence.now;
  const Panel panel(config, evidence);
  RangeVerdict verdict{.doubt = panel.doubt(), .slack = neighbours.stretch(0s)};
  verdict.all_are_late = panel.all_stall() || evidence.own_strikes.busy() || neighbours.are_flushes_late(now);
  verdict.members.reserve(config.members.size());
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const Neighbour& known = neighbours[member];
    const bool is_late = member.holds() && panel.finds_late(member);
    const bool is_self = member.peer.incarnation == evidence.self.incarnation;
    const Duration unheard = is_self ? 0s : std::min(neighbours.unheard_for(member, now), now - known_since[place]);
    const Duration unanswered = neighbours.unanswered_for(member.peer.incarnation, now);
    const Duration unreached = now - std::max({now - unanswered, known.trial_answered_at, known.reached_by_others_at});
    const Duration excuse = neighbours.excuse(known.stall);
    verdict.members.push_back({
        .is_late = is_late,
        .is_slow = is_late && !neighbours.is_idle(now) && !neighbours.has_queues(),
        .unheard = std::max(unheard - excuse, 0us),
        .unanswered = unanswered,
        .unreached = std::max(unreached - excuse, 0us),
        .on_time = known.on_time_for(now),
        .kept_up_at = known.kept_up_at,
    });
    if (is_late && may_begin_overload(member, config, evidence)) {
      verdict.reprieve = neighbours.scaled(kStrikeLife);
    }
    if (member.holds()) {
      verdict.holders_unheard = std::min(verdict.holders_unheard, verdict.members.back().unheard);
    }
  }
  return verdict;
}

bool is_in_dispute(const Config& config, const Neighbours& neighbours, Incarnation self, Time now) {
  return std::ranges::any_of(std::span(config.members).first(config.holder_count()), [&](const Member& holder) {
    const Neighbour& other = neighbours[holder];
    return ((!other.line.empty() && !neighbours.is_idle(now)) || count_of(other.said, self).line() > 0) &&
           now < other.said_at + neighbours.stretch(kOpinionLife);
  });
}

}  // namespace mosaic::dht
