#include "dht/liveness/probes.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

using Need = ControlAccount::Need;

// With each trial, so that a path which has become longer is no queue for good.
constexpr Duration kLeastRoundTripGrows = 2ms;

}  // namespace

Probes::Probes(Context& context, std::function<void(Incarnation)> on_overdue)
    : context_(context), on_overdue_(std::move(on_overdue)) {
  context_.rpc.serve(method::kReach,
                     [this](transport::Request request) { tasks_.spawn(seek_for_another(std::move(request))); });
}

Task<std::optional<transport::Reply>> Probes::timed_call(transport::Contact to, transport::Method method,
                                                         std::string body) {
  const Time asked_at = context_.now();
  Timer overdue(context_.clock());
  overdue.set(asked_at + neighbours_.stretch(kLateAfter), [&] {
    note_late(to.incarnation);
    on_overdue_(to.incarnation);
  });
  std::optional<transport::Reply> reply =
      co_await context_.rpc.call(to, method, std::move(body), {.timeout = kLongestReply, .resend = false});
  const Time now = context_.now();
  Neighbour& called = neighbours_.edit(to.incarnation, now);
  if (!reply || reply->from != to.incarnation) {
    called.line_clear_since = called.line_failed_at = now;
    co_return reply;
  }
  const Duration took = now - asked_at;
  called.stall = std::max(called.stall, took > kLateAfter ? took : 0s);
  called.least_round_trip = std::min(called.least_round_trip, took);
  if (method.id == method::kHeartbeat.id && took > called.least_round_trip + neighbours_.stretch(kQueueOnTrial)) {
    called.on_time_since = called.line_clear_since = now;
  }
  if (reply->round_trip > called.least_round_trip + kQueueOnTrial) {
    called.line_failed_at = called.queued_at = now;
  }
  if (to.address != context_.self.address) {
    neighbours_.note_round_trip(took);
  }
  if (!overdue.pending()) {
    note_late(to.incarnation);
  }
  co_return reply;
}

void Probes::note_late(Incarnation run) {
  Neighbour& late = neighbours_.edit(run, context_.now());
  late.late_at = late.on_time_since = context_.now();
}

Task<> Probes::send_trial(transport::Contact suspended, std::string trial) {
  const size_t bytes = trial.size();
  const std::optional<transport::Reply> reply = co_await timed_call(suspended, method::kForward, std::move(trial));
  const Time now = context_.now();
  if (!reply || reply->from != suspended.incarnation) {
    co_return;
  }
  if (reply->body.size() < bytes) {
    note_late(suspended.incarnation);
    co_return;
  }
  // After a gap in its answers, both counts start again.
  Neighbour& tried = neighbours_.edit(suspended.incarnation, now);
  const Duration on_time = tried.on_time_for(now).value_or(0s);
  tried.line_clear_since = now - tried.line_clear_for(now);
  tried.on_time_since = now - on_time;
  tried.trial_answered_at = now;
  tried.least_round_trip += kLeastRoundTripGrows;
  tried.kept_up_at = on_time >= kSteadyAfter ? now : tried.kept_up_at;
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

}  // namespace mosaic::dht
