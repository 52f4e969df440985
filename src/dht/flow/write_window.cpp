#include "dht/flow/write_window.h"

#include <algorithm>
#include <cmath>

namespace mosaic::dht {
namespace {

// A flood at all peers then begins no more publishes than the network can end in time.
constexpr size_t kFirstOfAllPeers = 512;
// A megabit a second carries them within half of a write's time.
constexpr size_t kFirstOnAThinLine = 8;
// By then a flood at all peers would have shown, so this one is a lone bulk publisher's.
constexpr Duration kWorkShowsWithin = 2s;

// Half of a write's time, and more than it takes to wait out a dead holder.
constexpr Duration kSlow = 5s;
// For one peer, and for all together.
constexpr double kLeastLimit = 4;
constexpr double kLeastOfAllPeers = 48;
constexpr Duration kLongestRest = 4s;
constexpr double kLimitForEachQuick = 0.25;
constexpr Duration kLimitHolds = 30s;

}  // namespace

void WriteWindow::begin_small() { most_at_first_ = kFirstOnAThinLine; }

double WriteWindow::first_size() const {
  return static_cast<double>(std::clamp<size_t>(kFirstOfAllPeers / pressure_.peer_count(), 2, most_at_first_));
}

double WriteWindow::fading_ends() const {
  return ends_ * std::exp(std::chrono::duration<double>(last_end_ - clock_.now()).count());
}

bool WriteWindow::has_room(size_t running, Duration waited_in_calm) const {
  if (running == 0) {
    return clock_.now() >= rests_until_;
  }
  const auto count = static_cast<double>(running);
  return (count < first_size() + opened_by_ || waited_in_calm >= kWorkShowsWithin) &&
         (count < limit_ || clock_.now() >= limited_at_ + kLimitHolds);
}

void WriteWindow::note_end(Time admitted_at, size_t running, size_t waiting) {
  const auto others = static_cast<double>(running + waiting - 1);
  opened_by_ = std::clamp(opened_by_ + (pressure_.on_publishes() > 0 ? -1 : 1), 0.0, 2 * others);

  const Time now = clock_.now();
  ends_ = fading_ends() + 1;
  last_end_ = now;
  if (now - admitted_at < kSlow / 2) {
    limit_ += kLimitForEachQuick;
  } else if (now - admitted_at > kSlow && admitted_at >= limited_at_) {
    // Aims at quick writes, since a queue's wait is in proportion to its length. With too many in a slow holder's
    // queue, all miss their deadlines and none is saved.
    const double share = std::chrono::duration<double>(kSlow / 2) / (now - admitted_at);
    // Without others at the door, a fault is more likely than a flood.
    const double least = waiting > 1 ? kLeastOfAllPeers / static_cast<double>(pressure_.peer_count()) : kLeastLimit;
    limit_ = std::max(share * static_cast<double>(running), std::min(kLeastLimit, least));
    limited_at_ = now;
  }
  // Among many peers, even one publish at each can be too many.
  if (limit_ < 1 && now < limited_at_ + kLimitHolds && waiting > 1) {
    rests_until_ =
        now + std::min(std::chrono::duration_cast<Duration>((now - admitted_at) * (1 / limit_ - 1)), kLongestRest);
  }
}

}  // namespace mosaic::dht
