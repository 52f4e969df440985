#include "members/ask_each.h"

namespace mosaic::members {
namespace {

constexpr size_t kMostAtOnce = 512;
constexpr Duration kTimeout = 1500ms;

}  // namespace

Task<> ask_each(Clock* clock, transport::Rpc* rpc, std::vector<dht::PeerInfo> peers, transport::Method method,
                std::function<void(const dht::PeerInfo&, std::string_view reply)> take) {
  const auto ask_in_turn = [](auto* rpc, auto* waiting, transport::Method method, auto* take) -> Task<bool> {
    while (!waiting->empty()) {
      const dht::PeerInfo peer = waiting->back();
      waiting->pop_back();
      if (const auto reply = co_await rpc->call(peer.contact(), method, {}, {.timeout = kTimeout})) {
        (*take)(peer, reply->body);
      }
    }
    co_return true;
  };
  std::vector<Task<bool>> askers;
  while (askers.size() < std::min(peers.size(), kMostAtOnce)) {
    askers.push_back(ask_in_turn(rpc, &peers, method, &take));
  }
  co_await when_all(*clock, std::move(askers));
}

}  // namespace mosaic::members
