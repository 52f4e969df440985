#include "dht/replication/page_window.h"

#include <algorithm>
#include <cmath>

namespace mosaic::dht {
namespace {

using Seconds = std::chrono::duration<double>;

// Enough for one source's whole repair rate over 150 ms.
constexpr double kWidest = 100 * kOutlinedBytes;
constexpr double kNarrowest = kOutlinedBytes;
// A search may have to wait behind one page, so on a thin line a stretch comes in several.
constexpr Seconds kTimeForAPage = 5ms;
constexpr double kMostPagesInAStretch = 6;
// Until the first answer.
constexpr Duration kGuessedRoundTrip = 150ms;
// The queue that it settles at is this, and a share of the round trip.
constexpr Duration kLeastQueue = 1ms;
constexpr int kQueuesInARoundTrip = 20;
// In each round trip, as a share of the window. The queue overshoots by about as much of a round trip.
constexpr double kOpening = 0.22;
constexpr double kSharpestClosing = 0.5;
// A queue that has been gone for this many round trips was only a stall.
constexpr double kClearWindowsToReopen = 2;
// Searches from next door pass this peer's queue too, and they have no long round trip to hide it in.
constexpr int kWeightOfOwnQueue = 10;
// What delays single pages for this long is a longer path, or a queue of others' making.
constexpr Duration kShutBeforeForgetting = 10s;

}  // namespace

Time PageWindow::free_at() const { return static_cast<double>(under_way_) < bytes_ ? next_at_ : Time::max(); }

size_t PageWindow::begin(Time now) {
  const Seconds for_a_stretch = Seconds(answers_ == 0 ? kGuessedRoundTrip : quickest_) * kOutlinedBytes / bytes_;
  const double pages = std::clamp(std::ceil(for_a_stretch / kTimeForAPage), 1.0, kMostPagesInAStretch);
  // Evenly, since a whole window at once would overflow a socket or a router.
  const auto gap = std::chrono::duration_cast<Duration>(for_a_stretch / pages);
  next_at_ = std::max(next_at_, now - gap) + gap;
  const auto bytes = static_cast<size_t>(std::ceil(kOutlinedBytes / pages));
  under_way_ += bytes;
  return bytes;
}

void PageWindow::measure(size_t asked_bytes, Duration took, Duration own_queue) {
  shut_for_ = bytes_ > kNarrowest ? 0s : shut_for_ + took;
  quickest_ = shut_for_ > kShutBeforeForgetting ? took : std::min(quickest_, took);
  const Duration excess = took - quickest_ + (kWeightOfOwnQueue * own_queue);
  excess_.at(answers_++ % excess_.size()) = excess;

  const Duration allowed = kLeastQueue + (quickest_ / kQueuesInARoundTrip);
  // A page that lost a datagram is late by itself. A queue delays them all.
  const Duration headroom = allowed - std::ranges::min(excess_);
  // A busy machine delays some pages of every window, so those only count against the clear ones.
  const double cleared = (2 * headroom > allowed ? 1 : -1) * static_cast<double>(asked_bytes) / bytes_;
  clear_windows_ = headroom < 0s ? 0 : std::max(clear_windows_ + cleared, 0.0);
  has_met_a_queue_ = headroom < 0s || (has_met_a_queue_ && clear_windows_ < kClearWindowsToReopen);
  // Part of what would use up the headroom, since the effect shows only a round trip later. Less on the way up: a short
  // queue that overflows runs empty while the lost pages are sent again, and that is no room to grow into.
  const int parts = headroom < 0s ? 2 : 4;
  const double step = has_met_a_queue_ ? Seconds(headroom) / Seconds(parts * (quickest_ + kLeastQueue)) : kOpening;
  const bool may_open = excess <= allowed && 2 * static_cast<double>(under_way_) >= bytes_;
  bytes_ += static_cast<double>(asked_bytes) * std::clamp(step, -kSharpestClosing, may_open ? kOpening : 0);
  bytes_ = std::clamp(bytes_, kNarrowest, kWidest);
}

}  // namespace mosaic::dht
