#include "dht/flow/search_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::dht {
namespace {

constexpr Duration kNoticeableQueue = 15ms;
constexpr Duration kQueuesRemembered = 10s;
constexpr int kQueuesInASearch = 4;
constexpr int kSearchesToFollow = 4;
constexpr Duration kDelayOfAnOverload = 500ms;
constexpr Duration kOverloadRemembered = 30s;

constexpr Duration kLongQueue = 200ms;
constexpr Duration kShortQueue = 30ms;
constexpr Duration kCutInterval = 1s;
constexpr Duration kCutRemembered = 10s;
constexpr double kFirstRunning = 1;
constexpr double kLeastRunning = 0.1;
constexpr double kRunningForEachSearch = 0.03;

constexpr std::chrono::duration<double> kArrivalsFade = 3s;
constexpr std::chrono::duration<double> kTimeToBecomeUsual = 60s;
// Fewer may have come together by chance.
constexpr double kArrivalsOfAFlood = 4.5;
// With more, the limit on running searches acts in time.
constexpr double kArrivalsThatNeedNoGap = 20;

}  // namespace

void SearchPace::note_arrival(Time now, Duration congestion) {
  queues_seen_at_ = congestion > kNoticeableQueue ? now : queues_seen_at_;
  const bool was_cut = now < cut_at_ + kCutRemembered;
  const Duration since_last = now - std::exchange(arrived_at_, now);
  arrivals_ = 1 + (arrivals_ * std::exp(-since_last / kArrivalsFade));
  if (!was_cut) {
    usual_arrivals_ = std::lerp(arrivals_, usual_arrivals_, std::exp(-since_last / kTimeToBecomeUsual));
  }
  if (congestion > kLongQueue && arrivals_ < kArrivalsThatNeedNoGap && now >= cut_at_ + kCutInterval) {
    running_ = was_cut ? std::clamp(running_ / 2, kLeastRunning, kFirstRunning) : kFirstRunning;
    cut_at_ = now;
  }
}

void SearchPace::note_end(Time now, Duration took, Duration congestion) {
  recent_search_ += (took - recent_search_) / kSearchesToFollow;
  running_ += congestion < kShortQueue ? kRunningForEachSearch : 0;
  if (usual_search_ == 0s || took < usual_search_) {
    usual_search_ = took;
  } else if (congestion <= kNoticeableQueue && now >= queues_seen_at_ + kQueuesRemembered) {
    usual_search_ += (took - usual_search_) / kSearchesToFollow;
  } else if (congestion > kNoticeableQueue && took > usual_search_ + kDelayOfAnOverload) {
    overloaded_at_ = now;
  }
}

bool SearchPace::remembers_overload(Time now) const { return now < overloaded_at_ + kOverloadRemembered; }

Duration SearchPace::queue_met(Time now) const {
  return now < queues_seen_at_ + kQueuesRemembered ? (recent_search_ - usual_search_) / kQueuesInASearch : 0s;
}

Duration SearchPace::gap(Time now) const {
  const bool is_flood = arrivals_ >= std::max(kArrivalsOfAFlood, 2 * usual_arrivals_);
  return is_flood && now < cut_at_ + kCutRemembered ? std::chrono::duration_cast<Duration>(usual_search_ / running_)
                                                    : 0s;
}

}  // namespace mosaic::dht
