#include "dht/replication/inquests.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/wire_time.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

// These three are beyond two round trips. Most suspects echo within the first, and then nobody else is asked.
constexpr Duration kHeadStart = 50ms;
constexpr Duration kPatienceWithSilence = 250ms;
constexpr Duration kSignOfQueue = 100ms;
// A publish makes two through a machine's queue: as its first holder's, and as another's.
constexpr Duration kLongestPassableRoundTrip = 5s;
// That is borne among so few machines. Among more, each matters less and some queue is nearly always running away, so
// the round trip that is borne falls with the square of their number. See journal/starved-hosts.md.
constexpr int64_t kFewMachines = 16;
constexpr Duration kRoundTripAlwaysBorne = 250ms;
// A grade follows a growing queue from afar.
constexpr int kGradesInARoundTrip = 7;
// Doing without one machine is little use while many have this much, however much more it has.
constexpr Duration kGradeOfADeepQueue = 375ms;
constexpr Duration kUntimedRoundTrip = 100ms;
constexpr Duration kTurn = 200ms;
constexpr Duration kPause = 500ms;
constexpr Duration kPauseWhileAllAreLate = 2s;
constexpr int kLossesOfABadLine = 4;

void fill_datagram(auto& message) {
  // For the padding's tag and length.
  constexpr size_t kFraming = 3;
  message.mutable_padding()->resize(transport::kFragmentBytes - message.ByteSizeLong() - kFraming);
}

}  // namespace

Inquests::Inquests(Context& context, const Replicas& replicas, std::function<void()> on_verdict)
    : context_(context), replicas_(replicas), on_verdict_(std::move(on_verdict)) {
  context_.rpc.answer<wire::Probe>(method::kProbe, tasks_, [this](transport::Contact /*from*/, wire::Probe probe) {
    return answer(std::move(probe));
  });
}

const Config* Inquests::range_shared_with(Incarnation run) const {
  for (const Replica& replica : replicas_.all() | std::views::values) {
    const std::optional<size_t> place = replica.config().place_of(run);
    if (replica.holds() && !replica.outdated() && place && place != replica.place() &&
        replica.config().members[*place].holds()) {
      return &replica.config();
    }
  }
  return nullptr;
}

void Inquests::open_in_turn(Incarnation suspect) {
  // A small network also tells its operator of a slow peer that holds up no write.
  const bool matters = !context_.neighbours.is_idle(context_.now()) || !context_.has_teams();
  const Config* config = matters ? range_shared_with(suspect) : nullptr;
  if (config != nullptr) {
    const size_t own = *config->place_of(context_.self.incarnation);
    tasks_.spawn(open_after(suspect, static_cast<int64_t>(own - (config->place_of(suspect) < own ? 1 : 0)) * kTurn));
  }
}

Task<> Inquests::open_after(Incarnation suspect, Duration wait) {
  co_await Sleep(context_.clock(), wait);
  if (context_.now() > context_.neighbours[suspect].refereed_at + kHeartbeatInterval) {
    open(suspect, true);
  }
}

void Inquests::open(Incarnation suspect, bool is_silent) {
  const Time due = std::max(context_.neighbours[suspect].next_inquest, all_were_late_at_ + kPauseWhileAllAreLate);
  const Config* config = context_.now() >= due ? range_shared_with(suspect) : nullptr;
  if (config == nullptr) {
    return;
  }
  const PeerInfo& peer = config->members[*config->place_of(suspect)].peer;
  if (is_swamped(peer)) {
    Neighbour& swamped = context_.neighbours.edit(suspect, context_.now());
    swamped.found_late_at = context_.now();
    swamped.next_inquest = context_.now() + (kVerdictLife / 2);
    on_verdict_();
  } else if (!is_overloaded() && context_.account.spend(ControlAccount::Need::epoch)) {
    context_.neighbours.edit(suspect, context_.now()).next_inquest = Time::max();
    tasks_.spawn(hold(*config, peer, is_silent));
  }
}

void Inquests::look_for_queues() {
  for (const Incarnation run : context_.neighbours.all() | std::views::keys) {
    const Config* config = queue_to(run) >= kRoundTripAlwaysBorne ? range_shared_with(run) : nullptr;
    if (config != nullptr && is_swamped(config->members[*config->place_of(run)].peer)) {
      open(run, false);
    }
  }
}

// One holder of a team calls all the others, and says what that takes. The way to another continent is no queue.
Duration Inquests::queue_to(Incarnation run) const {
  const Neighbour& known = context_.neighbours[run];
  const Duration stated = known.promised_from > context_.now() - kListenFor ? known.stated_round_trip : 0s;
  return std::max(context_.neighbours.lateness(run, context_.now()), stated - context_.neighbours.stretch(0s)) -
         std::min(known.least_round_trip, kLateAfter);
}

// The excuse follows the congestion only with the next heartbeat.
bool Inquests::is_overloaded() const {
  return context_.neighbours.has_queues() || (context_.has_teams() && context_.rpc.is_congested());
}

bool Inquests::is_swamped(const PeerInfo& suspect) const {
  const Grades& grades = context_.directory.grades();
  const Duration lag = grades.lag_of(suspect);
  const size_t machines = std::max<size_t>(context_.directory.peers().machine_count(), 1);
  const Duration borne =
      std::max(kLongestPassableRoundTrip * kFewMachines * kFewMachines / static_cast<int64_t>(machines * machines),
               kRoundTripAlwaysBorne);
  if (lag == 0us || borne > kLongestPassableRoundTrip || queue_to(suspect.incarnation) < borne) {
    return false;
  }
  // The grade that tells of a queue has to get through it, and so comes seconds late.
  const bool is_its_own_queue =
      lag * kGradesInARoundTrip >= borne || (machines_further_than(borne / 2) <= 1 && !is_overloaded());
  // Grades follow a lag only to within a factor of two, so those of equal ones may be four times apart.
  const Duration like_its = std::clamp(lag / 4, kLagOfAQueue, kGradeOfADeepQueue);
  return is_its_own_queue && grades.lag_of(context_.self) < like_its && grades.can_spare_machines(like_its);
}

Task<> Inquests::hold(Config config, PeerInfo suspect, bool is_silent) {
  const Finding finding = co_await examine(std::move(config), suspect, is_silent);
  Neighbour& examined = context_.neighbours.edit(suspect.incarnation, context_.now());
  // Held back by an upload limit much like its own, this peer would do no better in the suspect's place.
  const uint64_t upload_limit = context_.rpc.upload_limit();
  const bool is_excused =
      (upload_limit != 0 && upload_limit < 2 * examined.said.held_to()) || context_.neighbours.has_queues();
  examined.next_inquest = context_.now() + (finding == Finding::broken_path ? kLongestReply : kPause);
  if (finding == Finding::all_are_late) {
    all_were_late_at_ = context_.now();
  }
  // Just after that, the referees may have been quick by chance, and it takes a second verdict.
  if (finding == Finding::late && std::exchange(all_were_late_at_, Time::min()) < context_.now() - kLongestReply &&
      !is_excused) {
    examined.found_late_at = context_.now();
    examined.next_inquest += kVerdictLife / 2;
    on_verdict_();
  }
}

transport::Rpc::Call Inquests::probe(const PeerInfo& peer, wire::Probe question, OnEcho on_echo) {
  fill_datagram(question);
  // One probe often gets through a line that loses a third.
  const bool counts = question.has_suspect() || context_.rpc.recent_losses_from(peer.incarnation) < kLossesOfABadLine;
  auto on_reply = [run = peer.incarnation, counts,
                   on_echo = std::move(on_echo)](const std::optional<transport::Reply>& reply) {
    if (wire::Echo echo; counts && reply && reply->from == run && echo.ParseFromString(reply->body)) {
      on_echo(echo.reached(), reply->round_trip);
    }
  };
  // A lossy line should fail.
  return context_.rpc.start(peer.contact(), method::kProbe, question.SerializeAsString(),
                            {.timeout = kLongestReply, .resend = false}, std::move(on_reply));
}

transport::Rpc::Call Inquests::probe_suspect(const PeerInfo& suspect, std::weak_ptr<std::function<void()>> on_echo) {
  const Time now = context_.now();
  Neighbour& known = context_.neighbours.edit(suspect.incarnation, now);
  known.unechoed_since = known.doubted_at > now - kVerdictLife ? known.unechoed_since.value_or(now) : now;
  return probe(
      suspect, {},
      [this, run = suspect.incarnation, on_echo = std::move(on_echo)](bool /*reached*/, Duration /*round_trip*/) {
        context_.neighbours.edit(run, context_.now()).unechoed_since.reset();
        if (const auto handler = on_echo.lock()) {
          (*handler)();
        }
      });
}

Task<> Inquests::await_late_echo([[maybe_unused]] transport::Rpc::Call call) {
  co_await Sleep(context_.clock(), kLongestPassableRoundTrip);
}

Task<Inquests::Finding> Inquests::examine(Config config, PeerInfo suspect, bool is_silent) {
  const Time began = context_.now();
  const Duration round_trips = 2 * context_.rpc.round_trip(suspect.address).value_or(kUntimedRoundTrip);
  const Duration patience = is_silent ? std::min(kPatienceWithSilence + round_trips, kLateAfter) : kLateAfter;
  std::vector<PeerInfo> referees = referees_for(config, context_.self, suspect);
  std::erase_if(referees, [this](const PeerInfo& peer) { return context_.directory.is_gone(peer.id); });
  const Duration head_start = std::min(kHeadStart + round_trips, patience);
  if (referees.empty()) {
    co_return Finding::nothing;
  }
  Opinions opinions(head_start + patience, guess_paths(referees, suspect), context_.neighbours.scale());
  const Duration queued = kSignOfQueue + round_trips;
  const Grades& grades = context_.directory.grades();
  const auto has_queue = [&] {
    return context_.neighbours[suspect.incarnation].recent_round_trip(context_.now()) > queued ||
           grades.lag_of(suspect) >= kLagOfStalls;
  };
  if (!has_queue()) {
    opinions.overlook_one_queue();
  }

  Promise<> news(context_.clock());
  Timer alarm(context_.clock());
  const auto news_or = [&](Duration time) {
    news = Promise<>(context_.clock());
    alarm.set(began + time, [&news] { news.set(); });
    return news.future();
  };
  const auto hear_suspect = std::make_shared<std::function<void()>>([&] {
    opinions.hear_suspect(context_.now() - began);
    news.set();
  });
  transport::Rpc::Call to_suspect = probe_suspect(suspect, hear_suspect);
  co_await news_or(head_start);
  if (opinions.decided_at() == 0s || !context_.account.spend(ControlAccount::Need::epoch, 2 * referees.size())) {
    co_return Finding::nothing;
  }
  wire::Probe question;
  *question.mutable_suspect() = to_wire(suspect);
  question.set_patience_ms(to_wire_ms(patience));
  std::vector<transport::Rpc::Call> calls;
  calls.reserve(referees.size());
  for (const PeerInfo& referee : referees) {
    calls.push_back(probe(referee, question, [&, run = referee.incarnation](bool reached, Duration round_trip) {
      opinions.hear_referee(run, reached, round_trip, context_.now() - began);
      news.set();
    }));
  }
  while (context_.now() < began + opinions.decided_at()) {
    co_await news_or(opinions.decided_at());
    // The write would next wait for those.
    for (const Incarnation other : opinions.do_enough_fail() ? opinions.missing() : std::set<Incarnation>()) {
      open(other, true);
    }
  }
  // One machine's queue is a bad line. Grades tell of a new one a second before heartbeats do.
  // Among hundreds of machines many always lag, so that excuses only a queue which a publish can get through.
  const Duration unechoed =
      context_.now() - context_.neighbours[suspect.incarnation].unechoed_since.value_or(context_.now());
  const bool do_many_lag =
      (grades.do_many_machines_lag(kLagOfStalls) || context_.rpc.do_several_machines_queue()) &&
      std::max(unechoed, context_.neighbours.lateness(suspect.incarnation, context_.now())) < kLongestPassableRoundTrip;
  bool may_be_overload = context_.has_teams() && (has_queue() || !opinions.missing().empty()) &&
                         (machines_further_than(queued) > 1 || do_many_lag);
  // The suspect's own grade may still be in its queue, and comes before another inquest ends.
  if (do_many_lag && opinions.finding() == Finding::late) {
    Time& doubted_at = context_.neighbours.edit(suspect.incarnation, context_.now()).doubted_at;
    may_be_overload |= std::exchange(doubted_at, context_.now()) < context_.now() - kVerdictLife;
    // In a small network no queue is an excuse.
    if (context_.has_teams()) {
      tasks_.spawn(await_late_echo(std::move(to_suspect)));
    }
  }
  co_return may_be_overload&& opinions.finding() == Finding::late ? Finding::nothing : opinions.finding();
}

size_t Inquests::machines_further_than(Duration round_trip) const {
  std::set<uint32_t> machines;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    for (const Member& member : replica.config().members) {
      if (context_.neighbours[member.peer.incarnation].recent_round_trip(context_.now()) > round_trip) {
        machines.insert(member.peer.machine);
      }
    }
  }
  return machines.size();
}

std::map<Incarnation, Duration> Inquests::guess_paths(const std::vector<PeerInfo>& referees,
                                                      const PeerInfo& suspect) const {
  const auto last_to = [this](const PeerInfo& peer) {
    return context_.neighbours[peer.incarnation].recent_round_trip(context_.now());
  };
  std::map<Incarnation, Duration> paths;
  for (const PeerInfo& referee : referees) {
    // Beside a deep queue, silence may be another.
    paths[referee.incarnation] = last_to(last_to(suspect) > kMissedBeat ? suspect : referee);
  }
  return paths;
}

Task<wire::Echo> Inquests::answer(wire::Probe question) {
  wire::Echo echo;
  if (question.has_suspect()) {
    context_.neighbours.edit(from_wire(question.suspect()).incarnation, context_.now()).refereed_at = context_.now();
    const Promise<bool> reached(context_.clock());
    const transport::Rpc::Call call = probe(
        from_wire(question.suspect()), {}, [reached](bool /*reached*/, Duration /*round_trip*/) { reached.set(true); });
    Timer timer(context_.clock());
    timer.set(context_.now() + std::min<Duration>(question.patience_ms() * 1ms, kLateAfter),
              [reached] { reached.set(false); });
    echo.set_reached(co_await reached.future());
  }
  // A referee syncs last, so that a stall of all the disks is not blamed on the suspect's.
  if (!echo.reached() && !question.padding().empty()) {
    context_.touch_store();
    co_await context_.store.sync();
  }
  if (!question.padding().empty()) {
    fill_datagram(echo);
  }
  co_return echo;
}

}  // namespace mosaic::dht
