#pragma once

#include <algorithm>
#include <optional>

#include "dht/directory/directory.h"

namespace mosaic::search {

struct HolderCall {
  dht::Key key{};
  transport::Method method{};
  // Otherwise the holders are asked in turn.
  bool needs_first_holder = false;
  Duration longest_try{};
  Duration expected_hold{};
  Time deadline;
};

// Asks until a reply is `done`. Any other may bring a better `route`. Nothing if the deadline passes.
// `question` is given the time that the try may take, and returns the message.
template <typename Reply, typename Question>
Task<std::optional<Reply>> call_holder(Runtime* runtime, transport::Rpc* rpc, dht::Directory* directory,
                                       HolderCall call, Question question) {
  constexpr Duration kFirstPause = 50ms;
  constexpr Duration kLongestPause = 2s;
  Clock& clock = runtime->clock;
  size_t turn = call.needs_first_holder ? 0 : runtime->random();
  for (Duration pause = kFirstPause; clock.now() < call.deadline; pause = std::min(2 * pause, kLongestPause)) {
    std::vector<dht::PeerInfo> holders = directory->route(call.key).value_or(dht::Route{}).holders;
    std::optional<transport::Reply> replied;
    if (!holders.empty()) {
      if (!call.needs_first_holder) {
        std::ranges::rotate(holders, holders.begin() + static_cast<ptrdiff_t>(turn++ % holders.size()));
        std::ranges::stable_partition(holders, [&](const dht::PeerInfo& any) { return !rpc->is_silent(any.address); });
      }
      const Duration timeout = std::min(call.deadline - clock.now(), call.longest_try);
      replied = co_await rpc->call(holders.front().contact(), call.method, question(timeout).SerializeAsString(),
                                   {.timeout = timeout, .expected_hold = call.expected_hold});
    }
    if (Reply reply; !replied || !reply.ParseFromString(replied->body)) {
      directory->refresh_in_background(call.key);
    } else if (reply.done()) {
      co_return reply;
    } else {
      directory->absorb(reply.route());
    }
    co_await Sleep(clock, std::clamp(call.deadline - clock.now(), Duration(0), runtime->random.jitter(pause)));
  }
  co_return std::nullopt;
}

}  // namespace mosaic::search
