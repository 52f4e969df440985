#include "dht/directory/false_words.h"

#include <fmt/core.h>

namespace mosaic::dht {
namespace {

// An honest peer can be the last to know something true.
constexpr size_t kTimesToBeNamed = 3;
constexpr Duration kMemory = 1h;
constexpr size_t kMostPeers = 64;
constexpr Duration kWarningInterval = 10s;

}  // namespace

void FalseWords::note(Address peer, std::string_view what) {
  const Time now = runtime_.clock.now();
  if (caught_at_.size() == kMostPeers && !caught_at_.contains(peer)) {
    caught_at_.erase(std::ranges::min_element(caught_at_, {}, [](const auto& one) { return one.second.back(); }));
  }
  std::deque<Time>& times = caught_at_[peer];
  times.push_back(now);
  if (times.size() > kTimesToBeNamed) {
    times.pop_front();
  }
  if (now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    runtime_.log.warn(fmt::format("The peer at {} {}.", peer.text(), what));
  }
}

std::vector<Address> FalseWords::repeaters() const {
  std::vector<Address> peers;
  for (const auto& [peer, times] : caught_at_) {
    if (times.size() == kTimesToBeNamed && runtime_.clock.now() < times.front() + kMemory) {
      peers.push_back(peer);
    }
  }
  return peers;
}

}  // namespace mosaic::dht
