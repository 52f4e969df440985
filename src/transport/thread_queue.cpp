#include "transport/thread_queue.h"

#include <algorithm>

namespace mosaic::transport {
namespace {

// A period goes on until it has enough waits for a mean, within these bounds.
constexpr Duration kPeriod = 50ms;
constexpr Duration kLongestPeriod = 150ms;
constexpr int64_t kWaitsInAPeriod = 8;
// Waits of less than a period count in full only if they come this often. At an idler peer they are more likely another
// program's doing, and refusing requests would not end them.
constexpr Duration kGapOfABusyPeer = 10ms;
// Fewer in a row may each have met a stall.
constexpr int64_t kWaitsOfAQueue = 4;

}  // namespace

bool ThreadQueue::add(Duration waited) {
  const Time now = clock_.now();
  if (now >= period_began_ + (period_waits_ < kWaitsInAPeriod ? kLongestPeriod : kPeriod)) {
    earlier_waits_ = {period_wait(std::min(now, period_began_ + kLongestPeriod)), earlier_waits_.front()};
    period_began_ = now;
    period_sum_ = {};
    period_waits_ = 0;
    // If nothing waited for a while in between, these are two stalls and no standing queue.
    if (now - waited > last_wait_at_ + kPeriod) {
      earlier_waits_ = {};
      waits_in_a_row_ = 0;
    }
  }
  ++waits_in_a_row_;
  last_wait_at_ = now;
  period_sum_ += waited;
  return ++period_waits_ == 1;
}

Duration ThreadQueue::latest() const {
  return period_waits_ > 0 && clock_.now() < period_began_ + (2 * kPeriod) ? period_sum_ / period_waits_ : 0us;
}

Duration ThreadQueue::period_wait(Time until) const {
  const Duration mean = period_sum_ / std::max<int64_t>(period_waits_, 1);
  const int64_t at_a_busy_peer = (until - period_began_) / kGapOfABusyPeer;
  return period_waits_ >= at_a_busy_peer
             ? mean
             : std::max(period_sum_ / at_a_busy_peer, mean * std::min(mean, kPeriod).count() / kPeriod.count());
}

Duration ThreadQueue::standing() const {
  const auto [shorter, longer] = std::ranges::minmax(earlier_waits_);
  return waits_in_a_row_ < kWaitsOfAQueue ? 0us : std::clamp(period_wait(last_wait_at_), shorter, longer);
}

}  // namespace mosaic::transport
