#include "dht/regions/distance.h"

#include <algorithm>
#include <ranges>

#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr transport::CallOptions kOnce{.timeout = 1s, .resend = false};
constexpr size_t kMostCalls = 8;
constexpr size_t kMostLost = 2;
constexpr size_t kCalledAtOnce = 4;
// So many round trips must be this close to the shortest.
constexpr ptrdiff_t kSteadyCalls = 4;
constexpr Duration kSteadyWithin = 15ms;

struct Timing {
  // Null if the peer is to be left out.
  size_t Distances::* kind = nullptr;
  Duration shortest = Duration::max();
};

Task<std::optional<transport::Reply>> call_once(Context& context, const PeerInfo& peer) {
  return context.rpc.call(peer.contact(), kWhereMethod, {}, kOnce);
}

bool is_prompt(const std::optional<transport::Reply>& reply) { return reply && reply->round_trip < kNear; }

Task<Timing> time_peer(Context& context, PeerInfo peer, bool in_any_area) {
  std::vector<Duration> round_trips;
  for (size_t call = 0; call < kMostCalls && call - round_trips.size() < kMostLost; ++call) {
    const std::optional<transport::Reply> reply = co_await call_once(context, peer);
    if (!reply) {
      continue;
    }
    if (!in_any_area && reply->body != bytes_of(peer.area)) {
      co_return Timing();
    }
    if (is_prompt(reply)) {
      co_return Timing{&Distances::near, reply->round_trip};
    }
    round_trips.push_back(reply->round_trip);
    const Duration shortest = std::ranges::min(round_trips);
    const auto is_steady = [&](Duration one) { return one <= shortest + kSteadyWithin; };
    if (std::ranges::count_if(round_trips, is_steady) >= kSteadyCalls) {
      co_return Timing{&Distances::far, shortest};
    }
  }
  co_return round_trips.empty() ? Timing() : Timing{&Distances::unclear, std::ranges::min(round_trips)};
}

Task<std::vector<Timing>> time_each(Context& context, const std::vector<PeerInfo>& peers, bool in_any_area) {
  std::vector<Task<Timing>> timings;
  std::ranges::transform(peers, std::back_inserter(timings),
                         [&](const PeerInfo& peer) { return time_peer(context, peer, in_any_area); });
  return when_all(context.clock(), std::move(timings));
}

// Calls them all once, and returns as soon as one answers promptly.
Task<std::optional<PeerInfo>> first_to_answer(Context& context, std::vector<PeerInfo> peers) {
  std::optional<PeerInfo> first;
  size_t waiting = peers.size();
  const Promise<> finished(context.clock());
  std::vector<transport::Rpc::Call> calls;
  for (const PeerInfo& peer : peers) {
    calls.push_back(
        context.rpc.start(peer.contact(), kWhereMethod, {}, kOnce, [&](std::optional<transport::Reply> reply) {
          first = !first && is_prompt(reply) ? peer : first;
          if (--waiting == 0 || first) {
            finished.set();
          }
        }));
  }
  if (!peers.empty()) {
    co_await finished.future();
  }
  co_return first;
}

}  // namespace

Task<Distances> time_peers(Context& context, std::vector<PeerInfo> peers) {
  Distances distances;
  for (const Timing& timing : co_await time_each(context, peers, false)) {
    if (timing.kind != nullptr) {
      ++(distances.*timing.kind);
    }
  }
  co_return distances;
}

Task<std::optional<PeerInfo>> first_near(Context& context, std::vector<PeerInfo> peers) {
  for (size_t first = 0; first < peers.size(); first += kCalledAtOnce) {
    std::vector<Task<std::optional<transport::Reply>>> calls;
    for (const PeerInfo& peer : peers | std::views::drop(first) | std::views::take(kCalledAtOnce)) {
      calls.push_back(call_once(context, peer));
    }
    const auto replies = co_await when_all(context.clock(), std::move(calls));
    const auto prompt = std::ranges::find_if(replies, is_prompt);
    if (prompt != replies.end()) {
      co_return peers[first + (prompt - replies.begin())];
    }
  }
  co_return std::nullopt;
}

Task<std::optional<PeerInfo>> nearest_of(Context& context, std::vector<PeerInfo> peers) {
  if (const std::optional<PeerInfo> first = co_await first_to_answer(context, peers)) {
    co_return first;
  }
  const std::vector<Timing> timings = co_await time_each(context, peers, true);
  const auto nearest = std::ranges::min_element(timings, {}, &Timing::shortest);
  const bool is_any_near = nearest != timings.end() && nearest->kind != nullptr && nearest->kind != &Distances::far;
  co_return is_any_near ? std::optional(peers[nearest - timings.begin()]) : std::nullopt;
}

Task<std::vector<PeerInfo>> far_among(Context& context, std::vector<PeerInfo> peers) {
  const std::vector<Timing> timings = co_await time_each(context, peers, true);
  std::vector<PeerInfo> far;
  for (size_t peer = 0; peer < peers.size(); ++peer) {
    if (timings[peer].kind == &Distances::far) {
      far.push_back(peers[peer]);
    }
  }
  co_return far;
}

void answer_timings(Context& context) {
  context.rpc.serve(kWhereMethod, [&context](const transport::Request& request) {
    request.reply(std::string(bytes_of(context.self.area)));
  });
}

}  // namespace mosaic::dht
