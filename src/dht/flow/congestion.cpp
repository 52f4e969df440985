#include "dht/flow/congestion.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::dht {
namespace {

constexpr Duration kOrdinary = 30ms;
constexpr Duration kLongestSample = 1s;
constexpr int kSamplesToFollow = 2;
constexpr Duration kDelayHalfLife = 3s;
constexpr Duration kRoundTripHalfLife = 15s;
constexpr Duration kSyncHalfLife = 8s;
// A sync also seems long to a peer that was paused meanwhile.
constexpr Duration kLongestSync = 10s;

constexpr int kDoubtForDelay = 10;
constexpr Duration kLongestWithoutStall = 500ms;
constexpr int kDoubtForStall = 6;
constexpr Duration kMostDoubtForStall = 12s;
constexpr Duration kFoundingForEachPeer = 8ms;
constexpr Duration kLongestFounding = 3min;
constexpr Duration kDoubtInFounding = 30s;

constexpr int kGapForDelay = 40;
constexpr Duration kLongestGap = 30s;

Duration gap_for(Duration delay) { return std::min(kGapForDelay * delay, kLongestGap); }

}  // namespace

Duration Congestion::FadingPeak::value() const {
  const double half_lives = std::chrono::duration<double>(clock_.now() - raised_at_) / half_life_;
  return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-std::max(half_lives, 0.0)));
}

void Congestion::FadingPeak::raise(Duration sample) {
  peak_ = std::max(value(), sample);
  raised_at_ = clock_.now();
}

Congestion::Congestion(const Clock& clock)
    : clock_(clock),
      recent_delay_(clock, kDelayHalfLife),
      slowest_heartbeat_(clock, kRoundTripHalfLife),
      slowest_exchange_(clock, kRoundTripHalfLife),
      slowest_sync_(clock, kSyncHalfLife) {}

void Congestion::observe_round_trip(Duration round_trip) { slowest_exchange_.raise(round_trip); }

void Congestion::observe_heartbeat(Duration round_trip) { slowest_heartbeat_.raise(round_trip); }

void Congestion::observe_sync(Duration took) { slowest_sync_.raise(std::min(took, kLongestSync)); }

void Congestion::observe_queueing(Duration excess) {
  smoothed_ += (std::min(excess, kLongestSample) - smoothed_) / kSamplesToFollow;
  recent_delay_.raise(delay());
}

void Congestion::hear_report(Duration delay) { reported_ = std::min(delay, std::exchange(last_report_, delay)); }

void Congestion::go_by_reports() { smoothed_ = reported_ > 0s ? reported_ + kOrdinary : 0s; }

void Congestion::expect_founding(size_t peers) {
  founding_until_ = clock_.now() + std::min(kFoundingForEachPeer * static_cast<int64_t>(peers), kLongestFounding);
}

Duration Congestion::delay() const { return std::max(smoothed_ - kOrdinary, Duration::zero()); }

Duration Congestion::timeout(Duration usual) const { return std::max(stretch(usual), 2 * slowest_exchange_.value()); }

Duration Congestion::with_sync(Duration usual) const { return usual + (2 * slowest_sync_.value()); }

Duration Congestion::benefit_of_doubt() const {
  if (is_founding()) {
    return kDoubtInFounding;
  }
  // Machines that have lately held a heartbeat up for seconds are likely to do it again, however quick in between.
  const Duration stall = slowest_heartbeat_.value() - kLongestWithoutStall;
  return std::max(kDoubtForDelay * delay(), std::min(kDoubtForStall * stall, kMostDoubtForStall));
}

Duration Congestion::gap_between_efforts() const { return gap_for(delay()); }

Duration Congestion::gap_between_background_writes() const {
  return gap_for(std::chrono::floor<std::chrono::milliseconds>(recent_delay_.value()));
}

}  // namespace mosaic::dht
