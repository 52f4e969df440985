#include "dht/directory/recent_losses.h"

#include <algorithm>
#include <numeric>

namespace mosaic::dht {
namespace {

// A mass outage takes more than a few peers, and more than one in so many, within this time.
constexpr size_t kFewLost = 4;
constexpr size_t kPeersForEachLost = 14;
constexpr Duration kOutageMemory = 90s;
// A peer on a bad line reports healthy ones. Those deny it at once, which none beyond a partition can.
constexpr Duration kDeniedWithin = 5s;
// By then a peer that was cut off serves again, and loads mean something.
constexpr Duration kSettledAfter = 20s;

Time second_of(Time time) { return std::chrono::round<std::chrono::seconds>(time); }

}  // namespace

void RecentLosses::count(PeerId peer, Time lost_at) {
  // One broken path gets the same peer reported again and again.
  forget(peer);
  latest_.put({peer, lost_at});
  ++by_second_[second_of(lost_at)];
  by_second_.erase(by_second_.begin(), by_second_.upper_bound(clock_.now() - kOutageMemory));
}

void RecentLosses::note_return(PeerId peer) {
  const Time now = clock_.now();
  if (const Loss* loss = latest_.find({static_cast<uint64_t>(peer), 0})) {
    now < loss->at + kDeniedWithin ? forget(peer)
                                   : count(peer, std::min(loss->at, now + kSettledAfter - kOutageMemory));
  }
}

void RecentLosses::forget(PeerId peer) {
  if (const Loss* loss = latest_.find({static_cast<uint64_t>(peer), 0})) {
    if (const auto second = by_second_.find(second_of(loss->at)); second != by_second_.end()) {
      --second->second;
    }
    latest_.erase(loss->order());
  }
}

bool RecentLosses::are_a_mass_outage(size_t peers_left) const {
  const size_t lost = std::accumulate(by_second_.upper_bound(clock_.now() - kOutageMemory), by_second_.end(), size_t{0},
                                      [](size_t sum, const auto& second) { return sum + second.second; });
  return lost > std::max(kFewLost, peers_left / kPeersForEachLost);
}

}  // namespace mosaic::dht
