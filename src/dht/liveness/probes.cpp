#include "dht/liveness/probes.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

using Need = ControlAccount::Need;

// With each trial, so that a path which has become longer is no queue for good.
constexpr Duration kLeastRoundTripGrows = 2ms;
// What fills a probe.
constexpr char kEchoAtOnce = 0;
constexpr char kEchoAfterSync = 1;

}  // namespace

Probes::Probes(Context& context) : context_(context) {
  context_.rpc.serve(method::kProbe, [this](transport::Request probe) { tasks_.spawn(echo(std::move(probe))); });
  context_.rpc.serve(method::kReach,
                     [this](transport::Request request) { tasks_.spawn(seek_for_another(std::move(request))); });
}

Task<std::optional<transport::Reply>> Probes::timed_call(transport::Contact to, transport::Method method,
                                                         std::string body) {
  const Time asked_at = context_.now();
  const auto strike = [&] { neighbours_.strike(to.incarnation, &Neighbour::line, context_.now()); };
  Timer overdue(context_.clock());
  overdue.set(asked_at + neighbours_.stretch(kStrikeAfter), strike);
  std::optional<transport::Reply> reply =
      co_await context_.rpc.call(to, method, std::move(body), {.timeout = kStrikeLife, .resend = false});
  const Time now = context_.now();
  Neighbour& called = neighbours_.edit(to.incarnation, now);
  if (!reply || reply->from != to.incarnation) {
    called.line_clear_since = now;
    co_return reply;
  }
  const Duration took = now - asked_at;
  called.stall = std::max(called.stall, took > kStrikeAfter ? took : 0s);
  called.least_round_trip = std::min(called.least_round_trip, took);
  if (method.id == method::kHeartbeat.id && took > called.least_round_trip + neighbours_.stretch(kQueueOnTrial)) {
    called.on_time_since = called.line_clear_since = now;
  }
  if (to.address != context_.self.address) {
    neighbours_.note_round_trip(took);
  }
  if (!overdue.pending()) {
    strike();
  }
  co_return reply;
}

void Probes::probe_if_due(const PeerInfo& peer) {
  if (context_.now() >= neighbours_[peer.incarnation].next_probe && !neighbours_.is_busy(context_.now()) &&
      context_.account.spend(Need::evidence)) {
    tasks_.spawn(send_probe(peer.contact()));
  }
}

void Probes::probe_unless_under_way(const PeerInfo& peer) {
  const Neighbour& other = neighbours_[peer.incarnation];
  const bool has_last_passed = other.next_probe == other.probe_passed_at + kLineProbeInterval;
  if ((has_last_passed || context_.now() >= other.next_probe) && context_.account.spend(Need::evidence)) {
    tasks_.spawn(send_probe(peer.contact()));
  }
}

Task<> Probes::send_probe(transport::Contact to) {
  const Time asked_at = context_.now();
  // Until one passes, another goes with each heartbeat, since writes may be waiting.
  neighbours_.edit(to.incarnation, asked_at).next_probe = asked_at + kStrikeAfter;
  const auto reply = co_await timed_call(to, method::kProbe, std::string(transport::kFragmentBytes, kEchoAtOnce));
  if (reply && reply->from == to.incarnation && context_.now() - asked_at < neighbours_.stretch(kStrikeAfter)) {
    Neighbour& probed = neighbours_.edit(to.incarnation, context_.now());
    probed.next_probe = asked_at + kLineProbeInterval;
    probed.probe_passed_at = asked_at;
  }
}

void Probes::probe_with_sync(const PeerInfo& peer) {
  if (context_.now() >= neighbours_[peer.incarnation].next_sync_probe && context_.account.spend(Need::evidence)) {
    tasks_.spawn(send_sync_probe(peer.contact()));
  }
}

Task<> Probes::send_sync_probe(transport::Contact to) {
  const Time asked_at = context_.now();
  // A disk that is slow gets few more syncs to make.
  neighbours_.edit(to.incarnation, asked_at).next_sync_probe = asked_at + kMissedBeat;
  const auto reply =
      co_await context_.rpc.call(to, method::kProbe, std::string(transport::kFragmentBytes, kEchoAfterSync),
                                 {.timeout = neighbours_.stretch(kStrikeAfter)});
  if (reply && reply->from == to.incarnation) {
    Neighbour& probed = neighbours_.edit(to.incarnation, context_.now());
    probed.next_sync_probe = probed.sync_probe_passed_at = asked_at;
  }
}

Task<> Probes::echo(transport::Request probe) {
  if (probe.body.starts_with(kEchoAfterSync)) {
    context_.store.put_note(kProbeNote, bytes_of(context_.runtime.random()));
    co_await context_.store.sync();
  }
  probe.reply(std::move(probe.body));
}

Task<> Probes::send_trial(transport::Contact suspended, std::string trial) {
  const size_t bytes = trial.size();
  const std::optional<transport::Reply> reply = co_await timed_call(suspended, method::kForward, std::move(trial));
  const Time now = context_.now();
  if (!reply || reply->from != suspended.incarnation) {
    co_return;
  }
  if (reply->body.size() < bytes) {
    neighbours_.strike(suspended.incarnation, &Neighbour::line, now);
    co_return;
  }
  // After a gap in its answers, both counts start again.
  Neighbour& tried = neighbours_.edit(suspended.incarnation, now);
  const Duration on_time = tried.on_time_for(now).value_or(0s);
  tried.line_clear_since = now - tried.line_clear_for(now);
  tried.on_time_since = now - on_time;
  tried.trial_answered_at = now;
  tried.least_round_trip += kLeastRoundTripGrows;
  tried.kept_up_at = on_time >= kStrikeLife ? now : tried.kept_up_at;
}

void Probes::seek(const PeerInfo& silent, const Config& config) {
  std::vector<PeerInfo> holders = config.peers(Role::serving);
  std::erase(holders, context_.self);
  if (holders.empty() || context_.now() < neighbours_[silent.incarnation].sought_at + kMissedBeat ||
      !context_.account.spend(Need::evidence, 2 * (kHolders - 1))) {
    return;
  }
  neighbours_.edit(silent.incarnation, context_.now()).sought_at = context_.now();
  for (const PeerInfo& holder : holders | std::views::take(kHolders - 1)) {
    tasks_.spawn(seek_through(silent, holder));
  }
}

// Usually no answer comes, and others ask too, so it is sent again only once.
Task<bool> Probes::reaches(PeerInfo silent, PeerInfo through) {
  const std::optional<transport::Reply> reply =
      co_await context_.rpc.call(through.contact(), method::kReach, to_wire(silent).SerializeAsString(),
                                 {.timeout = 2 * kHeartbeatInterval, .expected_hold = kHeartbeatInterval});
  co_return reply.has_value();
}

Task<> Probes::seek_through(PeerInfo silent, PeerInfo holder) {
  if (co_await reaches(silent, holder)) {
    neighbours_.edit(silent.incarnation, context_.now()).reached_by_others_at = context_.now();
  }
}

Task<> Probes::seek_for_another(transport::Request request) {
  wire::Peer named;
  if (!named.ParseFromString(request.body)) {
    co_return;
  }
  // Another run at the address says nothing, and passes nothing on.
  const PeerInfo sought = from_wire(named);
  if (sought.address == context_.self.address ? sought == context_.self : co_await reaches(sought, sought)) {
    request.reply({});
  }
}

void Race::enter(const PeerInfo& holder, size_t bytes) {
  running_.emplace_back(holder, bytes);
  if (holder.machine != context_.self.machine) {
    other_machines_.insert(holder.machine);
  }
}

// A sync on the first holder's machine does not cross that machine's line. If it set the pace, a fault of that line
// would be blamed on everybody else. But with only one other machine there is nothing better to compare with.
bool Race::sets_pace(const PeerInfo& holder) const {
  const PeerInfo& self = context_.self;
  return holder.incarnation != self.incarnation && (holder.machine != self.machine || other_machines_.size() < 2);
}

void Race::finish(const PeerInfo& holder, size_t bytes, bool synced) {
  running_.erase(std::ranges::find(running_, std::pair(holder, bytes)));
  if (!std::exchange(has_finisher_, true) && !running_.empty() && context_.now() - began_ > kStrikeAfter) {
    context_.neighbours.note_late_flush(context_.now());
  }
  if (!synced || !sets_pace(holder)) {
    return;
  }
  bytes_passed_ = std::max(bytes_passed_, bytes);
  if (!pacer_ || pacer_->machine == context_.self.machine) {
    pacer_ = holder;
  }
  if (!overdue_.pending()) {
    const Duration wait = kStrikeAfter + (context_.now() - began_);
    late_from_ = context_.now() + wait;
    strike_the_rest_after(wait, true);
  }
}

// This peer's line, or every disk, may have turned bad in the middle of the flush. So the pace alone is good for one
// strike.
void Race::strike_if_pace_holds(const PeerInfo& holder, bool is_pace_fresh) {
  const bool pace_skips_line = pacer_->machine == context_.self.machine && holder.machine != context_.self.machine &&
                               context_.directory.peers().machine_count() >= kMachinesToSpareOne;
  const bool is_proven =
      (pace_skips_line ? context_.neighbours[holder.incarnation].probe_passed_at
                       : context_.neighbours[pacer_->incarnation].sync_probe_passed_at) >= late_from_;
  if (!is_proven) {
    pace_skips_line ? probes_.probe_unless_under_way(holder) : probes_.probe_with_sync(*pacer_);
  }
  if (is_proven || (is_pace_fresh && !pace_skips_line)) {
    context_.neighbours.strike(holder.incarnation, &Neighbour::batches, context_.now());
  }
}

void Race::strike_the_rest_after(Duration wait, bool is_pace_fresh) {
  overdue_.set(context_.now() + wait, [this, is_pace_fresh] {
    for (const auto& [holder, bytes] : running_) {
      // This peer's own line may be losing datagrams of a size that has not passed.
      const bool has_size_passed = std::min(bytes, transport::kFragmentBytes) <= bytes_passed_;
      // Strikes measure the time for which writes were held up, however many flushes there were.
      const std::vector<Time>& earlier = context_.neighbours.edit(holder.incarnation, context_.now()).batches;
      if (has_size_passed && !context_.neighbours.are_flushes_late(context_.now()) &&
          (earlier.empty() || context_.now() - earlier.back() >= kStrikeAfter)) {
        strike_if_pace_holds(holder, is_pace_fresh);
      }
    }
    strike_the_rest_after(kStrikeAfter, false);
  });
}

}  // namespace mosaic::dht
