#include "dht/writes/detours.h"

#include <algorithm>
#include <chrono>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// By then the transport has usually asked again, and a holder that is only slow has said so.
constexpr Duration kSilence = 200ms;
constexpr Duration kProbeTimeout = 750ms;
constexpr size_t kMaxKnown = 256;

uint32_t milliseconds(Duration span) {
  return static_cast<uint32_t>(std::chrono::floor<std::chrono::milliseconds>(span).count());
}

}  // namespace

Detours::Detours(Context& context) : context_(context) {
  context_.rpc.serve(method::kRelay, [this](transport::Request request) {
    if (wire::Relay relay; relay.ParseFromString(request.body)) {
      tasks_.spawn(pass_on(std::move(relay), std::move(request.reply)));
    }
  });
}

Task<std::optional<transport::Reply>> Detours::call(Errand errand) {
  const Incarnation holder = errand.holder.incarnation;
  const Promise<Outcome> first(context_.clock());
  const transport::Rpc::Call direct =
      context_.rpc.start(errand.holder.contact(), errand.method, errand.body, errand.options,
                         [first](std::optional<transport::Reply> reply) { first.set({std::move(reply), {}}); });
  TaskScope standing_by;
  standing_by.spawn(stand_by(std::move(errand), &direct, first));
  Outcome outcome = co_await first.future();
  std::erase_if(known_, [holder](const Detour& detour) { return detour.holder == holder; });
  if (outcome.go_between) {
    known_.push_front({holder, *outcome.go_between});
    known_.resize(std::min(known_.size(), kMaxKnown));
  }
  co_return std::move(outcome.reply);
}

Task<> Detours::stand_by(Errand errand, const transport::Rpc::Call* direct, Promise<Outcome> outcome) {
  const Time deadline = context_.now() + errand.options.timeout;
  const auto known = std::ranges::find(known_, errand.holder.incarnation, &Detour::holder);
  const bool still_stands = known != known_.end() && std::ranges::count(other_holders(errand), known->go_between) > 0;
  const PeerInfo go_between = still_stands ? known->go_between : co_await find_go_between(errand, *direct);
  errand.options.timeout = deadline - context_.now();
  if (errand.options.timeout > 0s) {
    if (std::optional<transport::Reply> reply = co_await send_through(go_between, std::move(errand))) {
      outcome.set({std::move(reply), go_between});
    }
  }
}

std::vector<PeerInfo> Detours::other_holders(const Errand& errand) const {
  std::vector<PeerInfo> others = context_.directory.route(errand.key).value_or(Route{}).holders;
  std::erase_if(others, [&](const PeerInfo& other) { return other == errand.holder || other == context_.self; });
  return others;
}

// Looks until it is cancelled.
Task<PeerInfo> Detours::find_go_between(const Errand& errand, const transport::Rpc::Call& direct) {
  Duration wait = errand.options.expected_hold + kSilence;
  for (size_t tried = 0;; wait = kSilence) {
    co_await Sleep(context_.clock(), wait);
    const std::vector<PeerInfo> others = other_holders(errand);
    if (others.empty() || !direct.goes_unheard() || !probes_.take(context_.now())) {
      continue;
    }
    // Any holder answers this at once, and a version that is left unused does no harm.
    wire::VersionRequest probe;
    probe.set_key(static_cast<uint64_t>(errand.key));
    const transport::CallOptions once{.timeout = context_.congestion.timeout(kProbeTimeout), .resend = false};
    const PeerInfo other = others[tried++ % others.size()];
    if (co_await send_through(other, {errand.holder, errand.key, method::kVersion, probe.SerializeAsString(), once}) &&
        direct.goes_unheard()) {
      probes_.earn(1);
      co_return other;
    }
  }
}

Task<std::optional<transport::Reply>> Detours::send_through(PeerInfo go_between, Errand errand) {
  wire::Relay relay;
  *relay.mutable_to() = to_wire(errand.holder);
  relay.set_method(errand.method.id);
  relay.set_body(std::move(errand.body));
  relay.set_timeout_ms(milliseconds(errand.options.timeout));
  relay.set_resend(errand.options.resend);
  relay.set_expected_hold_ms(milliseconds(errand.options.expected_hold));
  std::optional<transport::Reply> reply =
      co_await context_.rpc.call(go_between.contact(), method::kRelay, relay.SerializeAsString(), errand.options);
  if (reply) {
    reply->from = errand.holder.incarnation;
  }
  co_return reply;
}

Task<> Detours::pass_on(wire::Relay relay, std::function<void(std::string)> reply) {
  const auto method = std::ranges::find(kMethods, relay.method(), &transport::Method::id);
  if (method == kMethods.end()) {
    co_return;
  }
  const PeerInfo holder = from_wire(relay.to());
  std::optional<transport::Reply> answer =
      co_await context_.rpc.call(holder.contact(), *method, std::move(*relay.mutable_body()),
                                 {.timeout = std::chrono::milliseconds(relay.timeout_ms()),
                                  .resend = relay.resend(),
                                  .expected_hold = std::chrono::milliseconds(relay.expected_hold_ms())});
  // The asker takes the reply for that very run's. A later run at its address may have lost what this one synced.
  if (answer && answer->from == holder.incarnation) {
    reply(std::move(answer->body));
  }
}

}  // namespace mosaic::dht
