#include "dht/flow/queue_gauge.h"

#include <algorithm>
#include <utility>

namespace mosaic::dht {
namespace {

// The quickest round trip grows by 2 ms a second, so that a path which has become longer for good does not count as
// congested for good.
constexpr int kTimeForEachAgeing = 500;
// A queue swells and drains, above all once the door acts on it. Round trips within a tenth of each other are distance.
constexpr int kTripForEachDifference = 10;
constexpr int kAlikeForDistance = 4;
// A queue that overflows is steady too, so nothing longer than the way around the world is excused.
constexpr Duration kLongestPath = 300ms;

}  // namespace

void QueueGauge::add(Time now, Duration round_trip, Duration travel) {
  const Duration ageing = (now - std::exchange(measured_at_, now)) / kTimeForEachAgeing;
  quickest_ = std::min(std::min(quickest_, travel) + ageing, travel);
  follow_steady_trips(round_trip);
  queueing_ = round_trip - std::max(quickest_, steady_);
}

void QueueGauge::follow_steady_trips(Duration round_trip) {
  shortest_alike_ = std::min(shortest_alike_, round_trip);
  longest_alike_ = std::max(longest_alike_, round_trip);
  if (longest_alike_ - shortest_alike_ > shortest_alike_ / kTripForEachDifference) {
    shortest_alike_ = longest_alike_ = round_trip;
    alike_ = 0;
  }
  alike_ = std::min(alike_ + 1, kAlikeForDistance);
  const bool is_distance = alike_ == kAlikeForDistance && shortest_alike_ <= kLongestPath;
  steady_ = is_distance ? shortest_alike_ : std::min(steady_, round_trip);
}

}  // namespace mosaic::dht
