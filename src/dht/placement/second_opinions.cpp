#include "dht/placement/second_opinions.h"

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kAskInterval = 1500ms;
constexpr Duration kMemory = 2min;

}  // namespace

SecondOpinions::SecondOpinions(Context& context) : context_(context) {
  context_.rpc.serve(method::kReach, [this](transport::Request request) { tasks_.spawn(answer(std::move(request))); });
}

void SecondOpinions::ask(const PeerInfo& silent, const std::vector<PeerInfo>& holders) {
  const Time now = context_.now();
  if (holders.empty() || now < asked_[silent.incarnation].at + kAskInterval) {
    return;
  }
  asked_[silent.incarnation].at = now;
  std::erase_if(asked_, [&](const auto& entry) { return entry.second.at + kMemory < now; });
  for (const PeerInfo& holder : holders) {
    tasks_.spawn(ask_holder(silent, holder));
  }
}

Time SecondOpinions::last_reached(Incarnation run) const {
  const auto found = asked_.find(run);
  return found == asked_.end() ? Time::min() : found->second.reached_at;
}

Task<bool> SecondOpinions::reaches(PeerInfo silent, PeerInfo through) {
  const std::optional<transport::Reply> reply = co_await context_.rpc.call(
      through.contact(), method::kReach, to_wire(silent).SerializeAsString(), {.timeout = kTimeout});
  co_return reply.has_value();
}

Task<> SecondOpinions::ask_holder(PeerInfo silent, PeerInfo holder) {
  if (co_await reaches(silent, holder)) {
    asked_[silent.incarnation].reached_at = context_.now();
  }
}

Task<> SecondOpinions::answer(transport::Request request) {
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
