#include "transport/congestion_meter.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

namespace mosaic::transport {
namespace {

constexpr Duration kPeriod = 50ms;
// A report counts until the next heartbeat is due, and its peer is remembered for a few more.
constexpr Duration kMemory = 1200ms;
constexpr Duration kForgetAfter = 3500ms;
constexpr size_t kMaxPeers = 32;
// Round trips vary this much on a healthy home line.
constexpr Duration kOrdinaryJitter = 30ms;
// A change of route may add this much. A queue of that length does no harm either, unless it overflows.
constexpr Duration kDetour = 250ms;
constexpr Duration kCongested = 30ms;
// A path that has become longer for good is excused in steps, since a full queue looks the same at first.
constexpr Duration kDistanceWindow = 4s;
constexpr Duration kLongestStep = 100ms;

using Delays = boost::container::static_vector<Duration, kMaxPeers>;

Duration lower_median(Delays& delays) {
  std::ranges::sort(delays);
  return delays.empty() ? 0us : delays[(delays.size() - 1) / 2];
}

}  // namespace

void CongestionMeter::add_own_wait(Duration waited) {
  const Time now = clock_.now();
  const bool begins_period = now >= period_began_ + kPeriod;
  if (begins_period) {
    end_period(now);
    // If nothing waited for a while in between, these are two stalls and no standing queue.
    earlier_wait_ = now - waited > last_wait_at_ + kPeriod ? 0us : earlier_wait_;
  }
  last_wait_at_ = now;
  period_sum_ += waited;
  ++period_waits_;
  if (begins_period && on_change_) {
    on_change_();
  }
}

void CongestionMeter::add_reply(Address from, Duration queue_delay, Duration round_trip) {
  const Time now = clock_.now();
  const auto known = peers_.find(from);
  if (known == peers_.end()) {
    const Duration wait = std::min(queue_delay, std::exchange(last_strangers_wait_, queue_delay));
    if (peers_.size() < kMaxPeers) {
      peers_[from] = {now, queue_delay, wait, round_trip, std::nullopt, round_trip, round_trip, now};
    }
    return;
  }
  Peer& peer = known->second;
  peer.heard_at = now;
  peer.wait = std::min(queue_delay, std::exchange(peer.last_wait, queue_delay));
  peer.trip = std::min(round_trip, std::exchange(peer.last_trip, round_trip));
  peer.quickest_in_window = std::min(peer.quickest_in_window, round_trip);
  peer.distance = std::min(peer.distance, round_trip);
  if (now >= peer.window_began + kDistanceWindow) {
    // A longer path loses nothing, and a queue that overflows does.
    const Duration step = retries_.is_short() ? 0us : kLongestStep;
    peer.distance = std::min(std::exchange(peer.quickest_in_window, round_trip), peer.distance + step);
    peer.window_began = now;
  }
}

void CongestionMeter::end_period(Time now) {
  earlier_wait_ = std::exchange(period_sum_, {}) / std::max<int64_t>(std::exchange(period_waits_, 0), 1);
  period_began_ = now;

  Delays waits;
  Delays on_the_way;
  peers_.erase(std::remove_if(peers_.begin(), peers_.end(),
                              [now](const auto& entry) { return now > entry.second.heard_at + kForgetAfter; }),
               peers_.end());
  for (const auto& [address, peer] : peers_) {
    if (now <= peer.heard_at + kMemory) {
      waits.push_back(peer.wait);
      if (peer.trip) {
        on_the_way.push_back(*peer.trip - peer.distance);
      }
    }
  }
  elsewhere_ = lower_median(waits);
  on_the_way_ = lower_median(on_the_way);
}

Duration CongestionMeter::own_wait() const {
  return period_waits_ > 0 && clock_.now() < period_began_ + (2 * kPeriod) ? period_sum_ / period_waits_ : 0us;
}

Duration CongestionMeter::congestion() const { return queues(retries_.is_short() ? kOrdinaryJitter : kDetour); }

bool CongestionMeter::is_congested() const { return queues(kOrdinaryJitter) >= kCongested; }

Duration CongestionMeter::queues(Duration excused_on_the_way) const {
  if (period_waits_ == 0 || clock_.now() > period_began_ + kMemory) {
    return 0us;
  }
  // What a stall has held up drains within one period.
  return std::max(std::min(earlier_wait_, period_sum_ / period_waits_), elsewhere_) +
         std::max(on_the_way_ - excused_on_the_way, Duration::zero());
}

}  // namespace mosaic::transport
