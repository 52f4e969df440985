#include "dht/writes/detours.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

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

std::string relay_of(const Detours::Errand& errand) {
  wire::Relay relay;
  *relay.mutable_to() = to_wire(errand.holder);
  relay.set_method(errand.method.id);
  relay.set_body(errand.body);
  relay.set_timeout_ms(milliseconds(errand.options.timeout));
  relay.set_resend(errand.options.resend);
  relay.set_expected_hold_ms(milliseconds(errand.options.expected_hold));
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

Task<std::optional<transport::Reply>> Detours::call(Errand errand) {
  const Promise<std::optional<transport::Reply>> first(context_.clock());
  const transport::Rpc::Call direct =
      context_.rpc.start(errand.holder.contact(), errand.method, errand.body, errand.options,
                         [this, first, holder = errand.holder.incarnation](std::optional<transport::Reply> reply) {
                           // Either the path is whole, or the detour was no better.
                           forget(holder);
                           first.set(std::move(reply));
                         });
  TaskScope standing_by;
  standing_by.spawn(stand_by(std::move(errand), &direct, first));
  co_return co_await first.future();
}

// Runs until it is cancelled, or the time is up.
Task<> Detours::stand_by(Errand errand, const transport::Rpc::Call* direct,
                         Promise<std::optional<transport::Reply>> outcome) {
  const Time deadline = context_.now() + errand.options.timeout;
  const auto on_reply = [outcome, holder = errand.holder.incarnation](std::optional<transport::Reply> reply) {
    if (reply) {
      reply->from = holder;
      outcome.set(std::move(reply));
    }
  };
  std::optional<PeerInfo> taken;
  transport::Rpc::Call relayed;
  const auto has_no_way = [&] { return !taken || relayed.goes_unheard(); };
  Duration wait = errand.options.expected_hold + kSilence;
  for (size_t tried = 0; context_.now() < deadline;) {
    const auto known = std::ranges::find(known_, errand.holder.incarnation, &Detour::holder);
    if (known != known_.end() && known->go_between != taken && has_no_way()) {
      taken = known->go_between;
      errand.options.timeout = deadline - context_.now();
      relayed = context_.rpc.start(taken->contact(), method::kRelay, relay_of(errand), errand.options, on_reply);
    }
    co_await Sleep(context_.clock(), std::exchange(wait, kSilence));
    if (direct->goes_unheard() && has_no_way()) {
      co_await probe(errand, tried++, *direct);
    }
  }
}

Task<> Detours::probe(const Errand& errand, size_t turn, const transport::Rpc::Call& direct) {
  std::vector<PeerInfo> others = context_.directory.route(errand.key).value_or(Route{}).holders;
  std::erase_if(others, [&](const PeerInfo& other) { return other == errand.holder || other == context_.self; });
  if (others.empty() || !probes_.take(context_.now())) {
    co_return;
  }
  // Any holder answers this at once, and a version that is left unused does no harm.
  wire::VersionRequest request;
  request.set_key(static_cast<uint64_t>(errand.key));
  const transport::CallOptions once{.timeout = context_.congestion.timeout(kProbeTimeout), .resend = false};
  const std::string relay = relay_of({errand.holder, errand.key, method::kVersion, request.SerializeAsString(), once});
  const PeerInfo other = others[turn % others.size()];
  if (co_await context_.rpc.call(other.contact(), method::kRelay, relay, once) && direct.goes_unheard()) {
    probes_.earn(1);
    forget(errand.holder.incarnation);
    known_.push_front({errand.holder.incarnation, other});
    known_.resize(std::min(known_.size(), kMaxKnown));
  }
}

void Detours::forget(Incarnation holder) {
  std::erase_if(known_, [holder](const Detour& detour) { return detour.holder == holder; });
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
