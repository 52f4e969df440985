#include "dht/consensus/lateness.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "transport/frame.h"

namespace mosaic::dht {
namespace {

constexpr Duration kLate = 500ms;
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
// What a stall loses with each round of heartbeats.
constexpr int kStallFadesBy = 32;
constexpr int kDoubtForStall = 4;
constexpr Duration kMostDoubt = 12s;
constexpr Duration kIdleAfter = 30s;
// A founding saturates machines before anyone has seen them stall.
constexpr Duration kNewFor = 1min;
constexpr Duration kStallWhileNew = 1s;
constexpr std::string_view kProbeNote = "probe";
constexpr size_t kNone = std::numeric_limits<size_t>::max();

}  // namespace

Lateness::Race::Race(Lateness& lateness)
    : lateness_(lateness), began_(lateness.context_.now()), overdue_(lateness.context_.clock()) {}

void Lateness::Race::finish(Incarnation holder, bool synced) {
  running_.erase(running_.find(holder));
  // The first holder's own sync crosses no network, so it sets no pace.
  if (synced && holder != lateness_.context_.self.incarnation && !overdue_.pending()) {
    strike_the_rest_after(kLate + (lateness_.context_.now() - began_));
  }
}

void Lateness::Race::strike_the_rest_after(Duration wait) {
  overdue_.set(lateness_.context_.now() + wait, [this] {
    for (const Incarnation holder : running_) {
      // Strikes measure the time for which writes were held up, however many flushes there were.
      const std::deque<Time>& earlier = lateness_.neighbour(holder).batches;
      if (earlier.empty() || lateness_.context_.now() - earlier.back() >= kLate) {
        lateness_.strike(holder, &Neighbour::batches);
      }
    }
    strike_the_rest_after(kLate);
  });
}

Lateness::Lateness(Context& context, std::function<void()> on_news)
    : context_(context), on_news_(std::move(on_news)), new_until_(context.now() + kNewFor) {
  context_.rpc.serve(method::kProbe, [this](transport::Request probe) { tasks_.spawn(echo(std::move(probe))); });
}

Lateness::Neighbour& Lateness::neighbour(Incarnation run) {
  Neighbour& found = neighbours_[run];
  if (const Time now = context_.now(); now - std::exchange(found.last_used, now) > kMemory) {
    found.on_time_since = now;
  }
  return found;
}

void Lateness::tick() {
  const Time now = context_.now();
  busy_until_ = context_.rpc.is_congested() ? now + kMemory : busy_until_;
  round_trip_ = std::exchange(quickest_, std::nullopt).value_or(round_trip_);
  std::erase_if(neighbours_, [&](const auto& entry) { return now - entry.second.last_used > kForgetNeighbourAfter; });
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
  if (const Duration took = context_.now() - asked_at; reply && took > kLate) {
    Duration& stall = neighbour(to.incarnation).stall;
    stall = std::max(stall, took);
  }
  if (reply && !overdue.pending()) {
    strike(to.incarnation, &Neighbour::line);
  }
  if (reply && to.address != context_.self.address) {
    quickest_ = std::min(quickest_.value_or(Duration::max()), context_.now() - asked_at);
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
  Neighbour& tried = neighbour(member.peer.incarnation);
  // A first holder that has failed one gets another with each heartbeat, since writes may be waiting for it.
  const Duration gap = member.suspended || tried.passed_probe ? kProbeInterval : kLate;
  // A first holder that gets no large write looks idle to all but the one that a writer has asked about it.
  const auto accuses = [&](const auto& entry) {
    const auto run = static_cast<uint64_t>(member.peer.incarnation);
    return std::ranges::count(entry.second.said.counts(), run, &wire::Strikes::Count::incarnation) > 0;
  };
  if ((member.suspended || !is_idle() || std::ranges::any_of(neighbours_, accuses)) &&
      (!tried.probed_at || context_.now() - *tried.probed_at >= gap)) {
    tried.probed_at = context_.now();
    tried.passed_probe = false;
    tasks_.spawn(send_probe(member.peer.contact(), member.suspended));
  }
}

Task<> Lateness::echo(transport::Request probe) {
  const bool with_sync = probe.body.starts_with('\1');
  if (with_sync) {
    context_.store.put_note(kProbeNote, bytes_of(context_.runtime.random()));
  }
  if (!with_sync || co_await context_.store.sync()) {
    probe.reply(std::move(probe.body));
  }
}

Task<> Lateness::send_probe(transport::Contact neighbour, bool with_sync) {
  const Time asked_at = context_.now();
  const auto reply =
      co_await timed_call(neighbour, method::kProbe, std::string(transport::kFragmentBytes, with_sync ? '\1' : '\0'));
  this->neighbour(neighbour.incarnation).passed_probe |= reply && context_.now() - asked_at < stretch(kLate);
}

wire::Strikes Lateness::own_strikes() const {
  wire::Strikes strikes;
  strikes.set_busy(context_.now() < busy_until_);
  for (const auto& [run, known] : neighbours_) {
    if (!known.line.empty() || !known.batches.empty() || known.stall > 0s) {
      wire::Strikes::Count& count = *strikes.add_counts();
      count.set_incarnation(static_cast<uint64_t>(run));
      count.set_line(known.line.size());
      count.set_batches(known.batches.size());
      count.set_stall_ms(known.stall / 1ms);
    }
  }
  return strikes;
}

void Lateness::hear(Incarnation neighbour, const wire::Strikes& strikes) {
  Neighbour& speaker = this->neighbour(neighbour);
  speaker.said = strikes;
  speaker.said_at = context_.now();
  if (!strikes.counts().empty()) {
    on_news_();
  }
}

std::vector<Lateness::Opinion> Lateness::opinions(const Config& config) const {
  std::vector<Opinion> found;
  const wire::Strikes own = own_strikes();
  const auto has_spoken = [](const auto& entry) { return !entry.second.said.counts().empty(); };
  const bool is_all_well = own.counts().empty() && std::ranges::none_of(neighbours_, has_spoken);
  const size_t members = is_all_well ? 0 : config.holder_count();
  for (size_t place = 0; place < members; ++place) {
    const Member& member = config.members[place];
    const bool is_own = member.peer == context_.self;
    const auto known = neighbours_.find(member.peer.incarnation);
    const bool is_fresh = known != neighbours_.end() && known->second.said_at &&
                          context_.now() - *known->second.said_at < stretch(kOpinionLife);
    if (!member.votes || !(is_own || is_fresh)) {
      continue;
    }
    Opinion& opinion = found.emplace_back(place, false, std::vector<size_t>(members), std::vector<size_t>(members),
                                          std::vector<Duration>(members));
    const wire::Strikes& strikes = is_own ? own : known->second.said;
    opinion.busy = strikes.busy();
    for (const wire::Strikes::Count& count : strikes.counts()) {
      if (const std::optional<size_t> late = config.place_of(Incarnation{count.incarnation()});
          late && *late < members) {
        opinion.line[*late] = count.line();
        opinion.batches[*late] = count.batches();
        opinion.stalls[*late] = count.stall_ms() * 1ms;
      }
    }
  }
  return found;
}

Duration Lateness::common_stall(const Config& config, const std::vector<Opinion>& judges) {
  const size_t serving = config.count(Role::serving);
  std::optional<Duration> least;
  for (const Opinion& judge : judges) {
    for (size_t other = 0; other < serving && judge.place < serving; ++other) {
      const auto reverse = std::ranges::find(judges, other, &Opinion::place);
      const Duration stall = std::max(judge.stalls[other], reverse == judges.end() ? 0s : reverse->stalls[judge.place]);
      least = other == judge.place ? least : std::min(least.value_or(stall), stall);
    }
  }
  return least.value_or(0s);
}

Duration Lateness::doubt(const Config& config) const {
  Duration stall = std::max(common_stall(config, opinions(config)),
                            busy_until_ > context_.now() ? 2 * context_.rpc.congestion() : 0s);
  if (is_idle()) {
    stall = std::max(stall, context_.now() < new_until_ ? kStallWhileNew : 0s);
    for (const auto& [run, known] : neighbours_) {
      stall = std::max(stall, known.stall);
    }
  }
  return std::min(kDoubtForStall * stall, kMostDoubt);
}

std::vector<size_t> Lateness::slow_holders(const Config& config) const {
  return is_idle() ? std::vector<size_t>() : late_holders(config);
}

std::vector<size_t> Lateness::late_holders(const Config& config) const {
  const std::vector<Opinion> judges = opinions(config);
  if (judges.empty() || common_stall(config, judges) > 0s) {
    return {};
  }
  // A slow holder finds everyone late, and is found late by everyone. So the kindest opinion of each is the true one.
  const auto on_line = [&](size_t holder) {
    size_t fewest = kNone;
    for (const Opinion& judge : judges) {
      fewest = judge.place == holder ? fewest : std::min(fewest, judge.line[holder]);
    }
    return fewest;
  };
  // Only a first holder sees batches, so its word stands alone unless the fault may be its own.
  const auto holds_up_batches = [&](size_t holder, const Opinion& judge) {
    size_t best = kNone;
    bool has_sound_line = true;
    for (const Opinion& other : judges) {
      if (other.place != holder && other.place != judge.place) {
        best = std::min(best, judge.batches[other.place]);
        has_sound_line &= other.line[judge.place] + judge.line[other.place] == 0;
      }
    }
    return best != kNone && config.members[judge.place].role == Role::serving &&
           judge.batches[holder] >= kStrikesOnBatches + (kTimesTheBest * best) &&
           (judge.place == holder || has_sound_line);
  };

  std::vector<size_t> slow;
  for (size_t holder = 0; holder < config.holder_count(); ++holder) {
    size_t best_pair = kNone;
    for (const Opinion& one : judges) {
      for (const Opinion& other : judges) {
        if (one.place < other.place && one.place != holder && other.place != holder && !one.busy && !other.busy) {
          best_pair = std::min(best_pair, one.line[other.place] + other.line[one.place]);
        }
      }
    }
    if (best_pair != kNone && (on_line(holder) >= kStrikesOnLine + (kTimesTheBest * best_pair) ||
                               (best_pair == 0 && std::ranges::any_of(judges, [&](const Opinion& judge) {
                                  return holds_up_batches(holder, judge);
                                })))) {
      slow.push_back(holder);
    }
  }
  return slow;
}

Duration Lateness::on_time_for(Incarnation neighbour) const {
  const auto known = neighbours_.find(neighbour);
  return known == neighbours_.end() ? 0s : context_.now() - known->second.on_time_since;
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
