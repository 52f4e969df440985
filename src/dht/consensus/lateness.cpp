#include "dht/consensus/lateness.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "transport/frame.h"

namespace mosaic::dht {
namespace {

// They must fit a heartbeat. If more neighbours than this are late, the fault is with this peer.
constexpr int kMaxCountsTold = 2048;
constexpr Duration kLate = 500ms;
// A return needs a line with room to spare, or it would be undone at once: no heartbeat may queue for this long.
constexpr Duration kQueueOnTrial = 200ms;
// With each trial, so that a path which has become longer is no queue for good.
constexpr Duration kLeastRoundTripGrows = 2ms;
// A reply this late renews no lease, but it tells a slow neighbour from a dead one.
constexpr Duration kReplyTimeout = 8s;
constexpr Duration kProbeInterval = 4s;
constexpr Duration kOpinionLife = 2500ms;
constexpr Duration kForgetNeighbourAfter = 5min;
// One lost heartbeat or one slow sync is no sign of anything.
constexpr size_t kStrikesOnLine = 2;
constexpr size_t kStrikesOnBatches = 3;
// A slow holder has this many more for each strike between the two that get on best.
constexpr size_t kTimesTheBest = 3;
// A holder that judges alone needs this many voters to compare with.
constexpr size_t kLeastReferences = 2;
// What a stall loses with each round of heartbeats.
constexpr int kStallFadesBy = 32;
// While a common one is remembered, however far that has faded.
constexpr Duration kStallAlwaysExcused = 4s;
constexpr int kDoubtForStall = 4;
constexpr Duration kMostDoubt = 12s;
constexpr Duration kIdleAfter = 30s;
// A founding saturates machines before anyone has seen them stall.
constexpr Duration kNewFor = 1min;
constexpr Duration kStallWhileNew = 1s;

const wire::Strikes::Count& count_of(const wire::Strikes& strikes, Incarnation run) {
  const auto found =
      std::ranges::find(strikes.counts(), static_cast<uint64_t>(run), &wire::Strikes::Count::incarnation);
  return found == strikes.counts().end() ? wire::Strikes::Count::default_instance() : *found;
}

const wire::Strikes::Count& count_of(const wire::Strikes& strikes, const Member& member) {
  return count_of(strikes, member.peer.incarnation);
}

}  // namespace

void Lateness::Race::enter(const PeerInfo& holder, size_t bytes) {
  running_.emplace_back(holder, bytes);
  if (holder.machine != lateness_.context_.self.machine) {
    other_machines_.insert(holder.machine);
  }
}

// A sync on the first holder's machine does not cross that machine's line. If it set the pace, a fault of that line
// would be blamed on everybody else. But with only one other machine there is nothing better to compare with.
bool Lateness::Race::sets_pace(const PeerInfo& holder) const {
  const PeerInfo& self = lateness_.context_.self;
  return holder.incarnation != self.incarnation && (holder.machine != self.machine || other_machines_.size() < 2);
}

void Lateness::Race::finish(const PeerInfo& holder, size_t bytes, bool synced) {
  running_.erase(std::ranges::find(running_, std::pair(holder, bytes)));
  if (!synced || !sets_pace(holder)) {
    return;
  }
  bytes_passed_ = std::max(bytes_passed_, bytes);
  if (!pacer_ || pacer_->machine == lateness_.context_.self.machine) {
    pacer_ = holder;
  }
  if (!overdue_.pending()) {
    const Duration wait = kLate + (lateness_.context_.now() - began_);
    late_from_ = lateness_.context_.now() + wait;
    strike_the_rest_after(wait, true);
  }
}

// The line may have turned bad in the middle of the flush, so the pace alone is good for one strike.
void Lateness::Race::strike_if_own_line_works(const PeerInfo& holder, bool is_pace_fresh) {
  const Context& context = lateness_.context_;
  const bool pace_skips_line = pacer_->machine == context.self.machine && holder.machine != context.self.machine &&
                               context.directory.peers().machine_count() >= kMachinesToSpareOne;
  const PeerInfo& far_end = pace_skips_line ? holder : *pacer_;
  const bool is_proven = lateness_.known(far_end.incarnation).probe_passed_at >= late_from_;
  if (!is_proven) {
    lateness_.probe_unless_under_way(far_end);
  }
  if (is_proven || (is_pace_fresh && !pace_skips_line)) {
    lateness_.strike(holder.incarnation, &Neighbour::batches);
  }
}

void Lateness::Race::strike_the_rest_after(Duration wait, bool is_pace_fresh) {
  overdue_.set(lateness_.context_.now() + wait, [this, is_pace_fresh] {
    for (const auto& [holder, bytes] : running_) {
      // This peer's own line may be losing datagrams of that size.
      if (std::min(bytes, transport::kFragmentBytes) > bytes_passed_) {
        continue;
      }
      // Strikes measure the time for which writes were held up, however many flushes there were.
      const std::deque<Time>& earlier = lateness_.neighbour(holder.incarnation).batches;
      if (earlier.empty() || lateness_.context_.now() - earlier.back() >= kLate) {
        strike_if_own_line_works(holder, is_pace_fresh);
      }
    }
    strike_the_rest_after(kLate, false);
  });
}

Lateness::Lateness(Context& context, std::function<void()> on_news)
    : context_(context), on_news_(std::move(on_news)), new_until_(context.now() + kNewFor) {
  context_.rpc.serve(method::kProbe, [](transport::Request probe) { probe.reply(std::move(probe.body)); });
}

Lateness::Neighbour& Lateness::neighbour(Incarnation run) {
  Neighbour& found = neighbours_[run];
  found.last_used = context_.now();
  return found;
}

const Lateness::Neighbour& Lateness::known(Incarnation run) const {
  static const Neighbour kStranger;
  const auto found = neighbours_.find(run);
  return found == neighbours_.end() ? kStranger : found->second;
}

void Lateness::tick() {
  const Time now = context_.now();
  busy_until_ = context_.rpc.is_congested() ? now + kMemory : busy_until_;
  round_trip_ = std::exchange(quickest_, std::nullopt).value_or(round_trip_);
  std::erase_if(neighbours_, [&](const auto& entry) { return now - entry.second.last_used > kForgetNeighbourAfter; });
  std::erase_if(spells_, [&](const auto& entry) { return now - entry.second.until > kForgetNeighbourAfter; });
  const auto is_forgiven = [&](Time struck) { return now - struck >= kMemory; };
  for (auto& [run, known] : neighbours_) {
    std::erase_if(known.line, is_forgiven);
    std::erase_if(known.batches, is_forgiven);
    known.stall = known.stall > kLate ? known.stall - (known.stall / kStallFadesBy) : 0s;
  }
}

void Lateness::strike(Incarnation run, std::deque<Time> Neighbour::* kind) {
  Neighbour& late = neighbour(run);
  late.on_time_since = context_.now();
  (late.*kind).push_back(context_.now());
  on_news_();
}

Task<std::optional<transport::Reply>> Lateness::timed_call(transport::Contact to, transport::Method method,
                                                           std::string body) {
  const Time asked_at = context_.now();
  Timer overdue(context_.clock());
  overdue.set(asked_at + stretch(kLate), [&] { strike(to.incarnation, &Neighbour::line); });
  std::optional<transport::Reply> reply =
      co_await context_.rpc.call(to, method, std::move(body), {.timeout = kReplyTimeout, .resend = false});
  if (!reply || reply->from != to.incarnation) {
    neighbour(to.incarnation).line_clear_since = context_.now();
    co_return reply;
  }
  const Duration took = context_.now() - asked_at;
  Neighbour& replier = neighbour(to.incarnation);
  replier.stall = std::max(replier.stall, took > kLate ? took : 0s);
  replier.least_round_trip = std::min(replier.least_round_trip, took);
  if (method.id == method::kHeartbeat.id && took > replier.least_round_trip + stretch(kQueueOnTrial)) {
    replier.on_time_since = replier.line_clear_since = context_.now();
  }
  if (to.address != context_.self.address) {
    quickest_ = std::min(quickest_.value_or(took), took);
  }
  if (!overdue.pending()) {
    strike(to.incarnation, &Neighbour::line);
  }
  co_return reply;
}

void Lateness::epoch_changed(const Member* me) {
  if (me != nullptr && me->role == Role::filling && me->suspensions > 0) {
    for (auto& [run, known] : neighbours_) {
      known.batches.clear();
    }
  }
}

void Lateness::note_demand() {
  if (context_.now() >= std::exchange(idle_from_, context_.now() + kIdleAfter)) {
    on_news_();
  }
}

void Lateness::probe(const Member& member) {
  // A first holder that gets no large write looks idle to all but the one that a writer has asked about it.
  const auto accuses = [&](const auto& entry) { return count_of(entry.second.said, member).incarnation() != 0; };
  if (!is_idle() || std::ranges::any_of(neighbours_, accuses)) {
    probe_if_due(member);
  }
}

bool Lateness::is_in_dispute(const Config& config) const {
  const auto disputes = [this](const Member& holder) {
    const Neighbour& other = known(holder.peer.incarnation);
    return ((!other.line.empty() && !is_idle()) || count_of(other.said, context_.self.incarnation).line() > 0) &&
           context_.now() < other.said_at + stretch(kOpinionLife);
  };
  return std::ranges::any_of(std::span(config.members).first(config.holder_count()), disputes);
}

void Lateness::probe_for_dispute(const Member& member) {
  if (context_.now() >= busy_until_) {
    probe_if_due(member);
  }
}

void Lateness::probe_if_due(const Member& member) {
  if (context_.now() >= known(member.peer.incarnation).next_probe) {
    tasks_.spawn(send_probe(member.peer.contact()));
  }
}

void Lateness::probe_unless_under_way(const PeerInfo& peer) {
  const Neighbour& other = known(peer.incarnation);
  const bool has_last_passed = other.next_probe == other.probe_passed_at + kProbeInterval;
  if (has_last_passed || context_.now() >= other.next_probe) {
    tasks_.spawn(send_probe(peer.contact()));
  }
}

Task<> Lateness::send_probe(transport::Contact to) {
  const Time asked_at = context_.now();
  // Until one passes, another goes with each heartbeat, since writes may be waiting.
  neighbour(to.incarnation).next_probe = asked_at + kLate;
  const auto reply = co_await timed_call(to, method::kProbe, std::string(transport::kFragmentBytes, '\0'));
  if (reply && reply->from == to.incarnation && context_.now() - asked_at < stretch(kLate)) {
    neighbour(to.incarnation).next_probe = asked_at + kProbeInterval;
    neighbour(to.incarnation).probe_passed_at = asked_at;
  }
}

Task<> Lateness::send_trial(transport::Contact suspended, std::string trial) {
  const size_t bytes = trial.size();
  const std::optional<transport::Reply> reply = co_await timed_call(suspended, method::kForward, std::move(trial));
  if (!reply || reply->from != suspended.incarnation) {
    co_return;
  }
  if (reply->body.size() < bytes) {
    strike(suspended.incarnation, &Neighbour::line);
  } else {
    const Duration on_time = on_time_for(suspended.incarnation).value_or(0s);
    Neighbour& tried = neighbour(suspended.incarnation);
    tried.line_clear_since = context_.now() - line_clear_for(suspended.incarnation);
    tried.trial_answered_at = context_.now();
    tried.least_round_trip += kLeastRoundTripGrows;
    tried.on_time_since = context_.now() - on_time;
    tried.kept_up_at = on_time >= kMemory ? context_.now() : tried.kept_up_at;
  }
}

Duration Lateness::line_clear_for(Incarnation neighbour) const {
  return on_time_for(neighbour) ? context_.now() - known(neighbour).line_clear_since : 0s;
}

std::optional<Duration> Lateness::on_time_for(Incarnation neighbour) const {
  const Neighbour& tried = known(neighbour);
  return context_.now() < tried.trial_answered_at + kMemory ? std::optional(context_.now() - tried.on_time_since)
                                                            : std::nullopt;
}

wire::Strikes Lateness::own_strikes() const {
  wire::Strikes strikes;
  const Time now = context_.now();
  strikes.set_busy(now < busy_until_);
  // Its strikes, and those against it, are counted for a while after the wait.
  strikes.set_held_to(now < context_.rpc.last_held_back() + kMemory + kOpinionLife ? context_.rpc.upload_limit() : 0);
  for (const auto& [run, known] : neighbours_) {
    if ((!known.line.empty() || !known.batches.empty() || known.stall > 0s) && strikes.counts_size() < kMaxCountsTold) {
      wire::Strikes::Count& count = *strikes.add_counts();
      count.set_incarnation(static_cast<uint64_t>(run));
      count.set_line(known.line.size());
      count.set_batches(known.batches.size());
      count.set_stall_ms(known.stall / 1ms);
    }
  }
  return strikes;
}

size_t Lateness::evidence_against(Incarnation neighbour) const {
  return std::min(known(neighbour).line.size(), kStrikesOnLine);
}

void Lateness::hear(Incarnation neighbour, const wire::Strikes& strikes) {
  Neighbour& speaker = this->neighbour(neighbour);
  const wire::Strikes before = std::exchange(speaker.said, strikes);
  const Time now = speaker.said_at = context_.now();
  for (const wire::Strikes::Count& count : strikes.counts()) {
    if (const Incarnation late{count.incarnation()}; count.line() > 0 || count.batches() > 0) {
      Spell& spell = spells_[std::minmax(neighbour, late)];
      const wire::Strikes::Count& earlier = count_of(before, late);
      const bool has_grown = count.line() > earlier.line() || count.batches() > earlier.batches();
      spell = {.from = now > spell.until + stretch(kOpinionLife) ? now : spell.from,
               .until = now,
               .struck_at = std::max(spell.struck_at, has_grown ? now : now - kMemory)};
    }
  }
  if (!strikes.counts().empty()) {
    on_news_();
  }
}

std::vector<Lateness::Judge> Lateness::judges(const Config& config) const {
  const wire::Strikes own = own_strikes();
  const auto has_spoken = [](const auto& entry) { return !entry.second.said.counts().empty(); };
  const bool is_all_well = own.counts().empty() && std::ranges::none_of(neighbours_, has_spoken);
  std::vector<Judge> found;
  for (const Member& member : config.members | std::views::take(is_all_well ? 0 : config.holder_count())) {
    const Neighbour& speaker = known(member.peer.incarnation);
    const bool is_own = member.peer == context_.self;
    if (member.votes && (is_own || context_.now() < speaker.said_at + stretch(kOpinionLife))) {
      found.push_back({&member, is_own ? own : speaker.said});
    }
  }
  return found;
}

Duration Lateness::common_stall(const Config& config, const std::vector<Judge>& judges) {
  std::optional<uint32_t> least;
  for (const Judge& judge : judges) {
    for (const Member& other : config.members) {
      if (&other != judge.member && other.role == Role::serving && judge.member->role == Role::serving) {
        const auto reverse = std::ranges::find(judges, &other, &Judge::member);
        const uint32_t stall =
            std::max(count_of(judge.said, other).stall_ms(),
                     reverse == judges.end() ? 0 : count_of(reverse->said, *judge.member).stall_ms());
        least = std::min(least.value_or(stall), stall);
      }
    }
  }
  return least.value_or(0) * 1ms;
}

Lateness::Spell Lateness::spell_between(const Member& one, const Member& other) const {
  const auto found = spells_.find(std::minmax(one.peer.incarnation, other.peer.incarnation));
  return found == spells_.end() ? Spell{} : found->second;
}

bool Lateness::all_stall(const Config& config) const {
  const auto serving = std::span(config.members).first(config.count(Role::serving));
  const auto has_strikes = [&](const Member& one) {
    return std::ranges::any_of(serving, [&](const Member& other) {
      return context_.now() < spell_between(one, other).until + stretch(kOpinionLife);
    });
  };
  return common_stall(config, judges(config)) > 0s && std::ranges::any_of(serving, has_strikes);
}

bool Lateness::outlasts(Duration stall, const Member& holder, const Config& config) const {
  const Time now = context_.now();
  auto others = config.members | std::views::take(config.holder_count()) |
                std::views::filter([&](const Member& member) { return &member != &holder; });
  bool has_lasted = false;
  for (const Member& one : others) {
    // The next stall may well be longer than the last.
    const Spell late = spell_between(one, holder);
    has_lasted |= now < late.until + stretch(kOpinionLife) &&
                  late.struck_at > late.from + std::max(2 * stall, kStallAlwaysExcused);
    for (const Member& other : others) {
      if (now < spell_between(one, other).until + stall + stretch(kOpinionLife)) {
        return false;
      }
    }
  }
  return has_lasted;
}

Duration Lateness::doubt(const Config& config) const {
  Duration stall =
      std::max(common_stall(config, judges(config)), busy_until_ > context_.now() ? 2 * context_.rpc.congestion() : 0s);
  if (is_idle()) {
    stall = std::max(stall, context_.now() < new_until_ ? kStallWhileNew : 0s);
    for (const auto& [run, known] : neighbours_) {
      stall = std::max(stall, known.stall);
    }
  }
  return std::min(kDoubtForStall * stall, kMostDoubt);
}

bool Lateness::is_late(const Member& holder, const std::vector<Judge>& judges) {
  auto others = judges | std::views::filter([&](const Judge& judge) { return judge.member != &holder; });
  const auto strikes_between = [](const Judge& one, const Judge& other) {
    return &one == &other ? 0 : count_of(one.said, *other.member).line() + count_of(other.said, *one.member).line();
  };
  std::optional<uint32_t> best_pair;
  for (const Judge& one : others) {
    for (const Judge& other : others) {
      if (&one < &other && !one.said.busy() && !other.said.busy()) {
        best_pair = std::min(best_pair.value_or(UINT32_MAX), strikes_between(one, other));
      }
    }
  }
  // A slow holder is found late by everyone, so the kindest opinion of it is the true one. It also finds everyone late.
  const auto accused = std::ranges::find(judges, &holder, &Judge::member);
  const auto blames_line = [&](const Judge& judge) {
    const size_t bar = kStrikesOnLine + (kTimesTheBest * *best_pair);
    return count_of(judge.said, holder).line() >= bar ||
           (accused != judges.end() && strikes_between(judge, *accused) >= bar * 3 / 2);
  };
  // Only a first holder sees batches, so its word stands alone unless the fault may be its own.
  const auto blames_batches = [&](const Judge& judge) {
    const auto is_far_quicker = [&](const Judge& other) {
      return &other != &judge &&
             count_of(judge.said, holder).batches() >=
                 kStrikesOnBatches + (kTimesTheBest * count_of(judge.said, *other.member).batches());
    };
    const auto gets_on = [&](const Judge& other) { return strikes_between(judge, other) == 0; };
    // Under an upload limit, the holder that is sent a batch last gets it late.
    return judge.member->role == Role::serving && judge.said.held_to() == 0 &&
           std::ranges::any_of(others, is_far_quicker) &&
           (judge.member == &holder || std::ranges::all_of(others, gets_on));
  };
  return best_pair &&
         (std::ranges::all_of(others, blames_line) || (*best_pair == 0 && std::ranges::any_of(judges, blames_batches)));
}

bool Lateness::is_line_proven(const Member& voter) const {
  const Neighbour& other = known(voter.peer.incarnation);
  return other.line.empty() && context_.now() < other.probe_passed_at + kProbeInterval + kOpinionLife;
}

Time Lateness::start_of_dispute_with(const Member& holder, const Config& config) const {
  const std::deque<Time>& own = known(holder.peer.incarnation).line;
  const std::optional<size_t> me = config.place_of(context_.self.incarnation);
  if (!own.empty()) {
    return own.front();
  }
  return me ? spell_between(config.members[*me], holder).from : Time::max();
}

bool Lateness::may_be_fault_of_judges(const Member& holder, const std::vector<Judge>& judges,
                                      const Config& config) const {
  const auto accused = std::ranges::find(judges, &holder, &Judge::member);
  std::set<uint32_t> machines;
  bool is_about_a_line = false;
  for (const Judge& judge : judges) {
    if (judge.member != &holder) {
      machines.insert(judge.member->peer.machine);
      is_about_a_line |= count_of(judge.said, holder).line() > 0 ||
                         (accused != judges.end() && count_of(accused->said, *judge.member).line() > 0);
    }
  }
  if (!is_about_a_line || machines.size() != 1 || machines.contains(holder.peer.machine)) {
    return false;
  }
  const bool is_among_judges = machines.contains(context_.self.machine);
  const Time proof_counts_from = is_among_judges ? start_of_dispute_with(holder, config) : Time::min();
  bool has_third_machine = false;
  bool own_line_works = false;
  for (const Member& voter : config.members) {
    if (voter.votes && !voter.suspended && &voter != &holder && !machines.contains(voter.peer.machine)) {
      has_third_machine |= voter.peer.machine != holder.peer.machine;
      own_line_works |= voter.peer.machine != context_.self.machine && is_line_proven(voter) &&
                        known(voter.peer.incarnation).probe_passed_at >= proof_counts_from;
    }
  }
  return has_third_machine && (is_among_judges ? !own_line_works : own_line_works);
}

bool Lateness::is_shown_late(const Member& holder, const Config& config) const {
  const Neighbour& accused = known(holder.peer.incarnation);
  if (accused.line.size() < 2 * kStrikesOnLine || accused.line.back() - accused.line.front() < kStallAlwaysExcused) {
    return false;
  }
  const Time now = context_.now();
  size_t references = 0;
  size_t admitted_strikes = 0;
  for (const Member& member : config.members) {
    const Neighbour& other = known(member.peer.incarnation);
    // A peer of this machine says nothing of the machine's line.
    const bool tries_the_line =
        member.peer.machine != context_.self.machine || holder.peer.machine == context_.self.machine;
    if (tries_the_line && other.stall == 0s && is_line_proven(member)) {
      ++references;
      // A peer whose every call is late stops counting strikes, but still tells how long the replies take.
      const wire::Strikes::Count& admitted = count_of(accused.said, member);
      admitted_strikes += admitted.line() + (admitted.stall_ms() > 0 ? 1 : 0);
    }
  }
  return references >= kLeastReferences && admitted_strikes >= kStrikesOnLine && now < accused.said_at + kMemory &&
         now >= busy_until_;
}

bool Lateness::shares_upload_limit(const Member& holder) const {
  const uint64_t own = context_.rpc.upload_limit();
  return own != 0 && own < 2 * known(holder.peer.incarnation).said.held_to();
}

std::vector<size_t> Lateness::late_holders(const Config& config) const {
  const std::vector<Judge> panel = judges(config);
  std::vector<size_t> late;
  for (size_t holder = 0; holder < config.holder_count() && !panel.empty(); ++holder) {
    const Member& member = config.members[holder];
    const auto is_excused = [&] {
      const Duration stall = common_stall(config, panel);
      return stall > 0s && !outlasts(stall, member, config);
    };
    const bool is_convicted = is_late(member, panel) && !is_excused() && !may_be_fault_of_judges(member, panel, config);
    if ((is_convicted || is_shown_late(member, config)) && !shares_upload_limit(member)) {
      late.push_back(holder);
    }
  }
  return late;
}

bool Lateness::is_calm() const {
  int balance = 0;
  for (const auto& [run, known] : neighbours_) {
    if (context_.now() - known.last_used < kOpinionLife) {
      balance += known.line.size() < kStrikesOnLine ? 1 : -1;
    }
  }
  return balance >= 0;
}

}  // namespace mosaic::dht
