#include "dht/replication/detours.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "dht/common_wire.h"
#include "dht/consensus/replica.h"

namespace mosaic::dht {
namespace {

// By then the transport has usually asked again, and a holder that is only slow has said so.
constexpr Duration kSilence = 200ms;
constexpr Duration kProbeTimeout = 750ms;
constexpr double kProbesForEachFound = 2;
constexpr size_t kMaxSilences = 256;

uint32_t milliseconds(Duration span) {
  return static_cast<uint32_t>(std::chrono::floor<std::chrono::milliseconds>(span).count());
}

std::string relay_of(const PeerInfo& holder, transport::Method method, std::string_view body,
                     const transport::CallOptions& options) {
  wire::Relay relay;
  *relay.mutable_to() = to_wire(holder);
  relay.set_method(method.id);
  relay.set_body(body.data(), body.size());
  relay.set_timeout_ms(milliseconds(options.timeout));
  relay.set_resend(options.resend);
  relay.set_expected_hold_ms(milliseconds(options.expected_hold));
  return relay.SerializeAsString();
}

}  // namespace

Detours::Detours(Context& context) : context_(context) {
  context_.rpc.serve(method::kRelay, [this](transport::Request request) {
    if (wire::Relay relay; relay.ParseFromString(request.body)) {
      tasks_.spawn(pass_on(std::move(relay), std::move(request.reply)));
    }
  });
}

Task<std::optional<transport::Reply>> Detours::call(Errand errand, std::string body, Watcher watcher) {
  const Congestion& congestion = context_.congestion;
  Trip trip{.errand = errand,
            .options = {.timeout = errand.timeout, .expected_hold = congestion.stretch(errand.usual_hold)},
            .deadline = context_.now() + errand.timeout,
            .outcome = Outcome(context_.clock())};
  const auto on_reply = [this, &trip](std::optional<transport::Reply> reply) {
    // Either the path is whole, or the detour was no better.
    std::erase_if(silences_, [&](const Silence& silence) { return silence.holder == trip.errand.holder.incarnation; });
    trip.outcome.set(std::move(reply));
  };
  trip.direct = context_.rpc.start(errand.holder.contact(), errand.method, std::move(body), trip.options, on_reply);
  take_known_detour(trip);

  TaskScope worries;
  Timer overdue(context_.clock());
  // Asking others about a holder that is merely slow would triple the messages of an overloaded network.
  const Duration patience = errand.usual_hold + std::min(congestion.timeout(kSilence), kLease);
  overdue.set(context_.now() + (errand.overdue_at_once ? 0s : patience), [&] {
    if (watcher) {
      worries.spawn(watcher(trip.direct, trip.outcome));
    }
    worries.spawn(seek_detour(&trip));
  });
  co_return co_await trip.outcome.future();
}

void Detours::take_known_detour(Trip& trip) {
  const PeerInfo& holder = trip.errand.holder;
  const Silence* silence = silence_of(holder.incarnation);
  if (silence == nullptr || !silence->go_between || silence->go_between == trip.go_between || !trip.lacks_detour()) {
    return;
  }
  const std::optional<std::string_view> body = trip.direct.request();
  transport::CallOptions options = trip.options;
  options.timeout = trip.deadline - context_.now();
  if (!body || options.timeout <= 0s) {
    return;
  }
  const auto on_reply = [&trip](std::optional<transport::Reply> reply) {
    if (reply) {
      reply->from = trip.errand.holder.incarnation;
      trip.outcome.set(std::move(reply));
    }
  };
  trip.go_between = silence->go_between;
  trip.relayed = context_.rpc.start(silence->go_between->contact(), method::kRelay,
                                    relay_of(holder, trip.errand.method, *body, options), options, on_reply);
}

// Runs until it is cancelled.
Task<> Detours::seek_detour(Trip* trip) {
  while (true) {
    take_known_detour(*trip);
    if (trip->direct.goes_unheard() && trip->lacks_detour()) {
      co_await probe(trip);
      take_known_detour(*trip);
    }
    co_await Sleep(context_.clock(), kSilence);
  }
}

Task<> Detours::probe(const Trip* trip) {
  const PeerInfo& holder = trip->errand.holder;
  if (const Silence* silence = silence_of(holder.incarnation);
      silence != nullptr && context_.now() < silence->probing_until) {
    co_return;
  }
  std::vector<PeerInfo> others = context_.directory.route(trip->errand.key).value_or(Route{}).holders;
  std::erase_if(others, [&](const PeerInfo& other) { return other == holder || other == context_.self; });
  if (others.empty() || !probes_.take(context_.now())) {
    co_return;
  }
  // Any holder answers this at once, and a version that is left unused does no harm.
  wire::VersionRequest request;
  request.set_key(static_cast<uint64_t>(trip->errand.key));
  const transport::CallOptions once{.timeout = context_.congestion.timeout(kProbeTimeout), .resend = false};
  const std::string relay = relay_of(holder, method::kVersion, request.SerializeAsString(), once);
  Silence& before = note_silence(holder.incarnation);
  before.probing_until = context_.now() + once.timeout;
  const PeerInfo other = others[before.probes_sent++ % others.size()];
  if (co_await context_.rpc.call(other.contact(), method::kRelay, relay, once) && trip->direct.goes_unheard()) {
    probes_.earn(kProbesForEachFound);
    Silence& after = note_silence(holder.incarnation);
    after.go_between = other;
    after.probing_until = {};
  }
}

Detours::Silence* Detours::silence_of(Incarnation holder) {
  const auto found = std::ranges::find(silences_, holder, &Silence::holder);
  return found != silences_.end() ? &*found : nullptr;
}

Detours::Silence& Detours::note_silence(Incarnation holder) {
  if (Silence* known = silence_of(holder)) {
    return *known;
  }
  silences_.resize(std::min(silences_.size(), kMaxSilences - 1));
  return silences_.emplace_front(holder);
}

Task<> Detours::pass_on(wire::Relay relay, std::function<void(std::string)> reply) {
  const auto method = std::ranges::find(kMethods, relay.method(), &transport::Method::id);
  if (method == kMethods.end()) {
    co_return;
  }
  const PeerInfo holder = from_wire(relay.to());
  // Every writer probes a holder that is swamped, and all their probes together must not add much to its queue.
  const bool is_probe = !relay.resend();
  if (is_probe && !probed_for_others_.insert(holder.incarnation).second) {
    co_return;
  }
  std::optional<transport::Reply> answer =
      co_await context_.rpc.call(holder.contact(), *method, std::move(*relay.mutable_body()),
                                 {.timeout = std::chrono::milliseconds(relay.timeout_ms()),
                                  .resend = relay.resend(),
                                  .expected_hold = std::chrono::milliseconds(relay.expected_hold_ms())});
  if (is_probe) {
    probed_for_others_.erase(holder.incarnation);
  }
  // The asker takes the reply for that very run's. A later run at its address may have lost what this one synced.
  if (answer && answer->from == holder.incarnation) {
    reply(std::move(answer->body));
  }
}

}  // namespace mosaic::dht
