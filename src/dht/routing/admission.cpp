#include "dht/routing/admission.h"

#include <algorithm>
#include <cmath>

namespace mosaic::dht {
namespace {

constexpr size_t kMaxSearches = 512;
// Bounds the backlog that builds up before a queue has stood long enough to count.
constexpr size_t kMaxSearchesInQueue = 64;
constexpr size_t kFewSearches = 8;
constexpr size_t kMaxWaitingWrites = 128;
constexpr Duration kLongestWriteWait = 3s;
constexpr Duration kWriteRetry = 100ms;
constexpr size_t kSearchesForEachProbe = 8;

// One stalled holder must not count for more than several busy ones.
constexpr Duration kLongestSample = 200ms;
constexpr Duration kHalfLife = 100ms;
// A queue must stand this long before anything is refused, and a break of this length ends it.
constexpr Duration kStanding = 250ms;
constexpr Duration kBreak = 150ms;
constexpr Duration kOverloadMemory = 500ms;

}  // namespace

Admission::Ticket Admission::count(size_t& counter) {
  ++counter;
  return std::shared_ptr<size_t>(&counter, [](size_t* counted) { --*counted; });
}

Duration Admission::delay() const {
  // With much work outstanding, silence is no sign of calm.
  if (searches_.running > kFewSearches) {
    return smoothed_delay_;
  }
  const double half_lives = std::chrono::duration<double>(clock_.now() - observed_at_) / kHalfLife;
  return std::chrono::duration_cast<Duration>(smoothed_delay_ * std::exp2(-half_lives));
}

void Admission::observe(Duration queue_delay) {
  const Time now = clock_.now();
  const Duration before = delay();
  smoothed_delay_ = before + ((std::min(queue_delay, kLongestSample) - before) / 8);
  observed_at_ = now;
  searches_unobserved_ = 0;
  if (std::min(queue_delay, smoothed_delay_) > writes_.crowded) {
    queue_since_ = now > queue_seen_at_ + kBreak ? now : queue_since_;
    queue_seen_at_ = now;
  }
}

bool Admission::overloaded() const { return clock_.now() < search_refused_at_ + kOverloadMemory; }

bool Admission::take_turn_to_probe() {
  if (searches_unobserved_ < kSearchesForEachProbe) {
    return false;
  }
  searches_unobserved_ = 0;
  return true;
}

// The share refused rises from none at the lane's threshold to all at three times that.
bool Admission::refuses(const Lane& lane) {
  if (queue_seen_at_ < queue_since_ + kStanding) {
    return false;
  }
  const Duration threshold = std::max(lane.crowded, lane.alone / static_cast<int64_t>(lane.running + 1));
  const Duration excess = delay() - threshold;
  return excess > 0us && Duration(random_.below(2 * threshold.count())) < excess;
}

Admission::Ticket Admission::admit_search() {
  ++searches_unobserved_;
  const size_t limit = delay() > searches_.crowded ? kMaxSearchesInQueue : kMaxSearches;
  if (searches_.running >= limit || refuses(searches_)) {
    search_refused_at_ = clock_.now();
    return nullptr;
  }
  return count(searches_.running);
}

Task<Admission::Ticket> Admission::admit_write(Time deadline) {
  const Time give_up = clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
  const Ticket waiting = count(waiting_writes_);
  while (refuses(writes_)) {
    const bool out_of_time = clock_.now() >= give_up;
    // One write at a time always gets through in the end, since the queues may have another cause.
    if (out_of_time && writes_.running == 0) {
      break;
    }
    if (out_of_time || overloaded() || waiting_writes_ > kMaxWaitingWrites) {
      co_return nullptr;
    }
    co_await Sleep(clock_, random_.jitter(kWriteRetry));
  }
  co_return count(writes_.running);
}

}  // namespace mosaic::dht
