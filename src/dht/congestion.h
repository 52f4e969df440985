#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace mosaic::dht {

// How long datagrams queue on their way to this peer's neighbours and back, whether for a core or for a link. Repairs
// cost datagrams, late heartbeats look like deaths, and deaths call for repairs, so each of those gives way to this.
class Congestion {
 public:
  // By how much a heartbeat's round trip exceeded the quickest to the same neighbour.
  void observe(Duration excess) { smoothed_ += (std::min(excess, kLongestSample) - smoothed_) / kSamplesToFollow; }
  void forget() { smoothed_ = {}; }

  // Zero in a healthy network.
  Duration delay() const { return std::max(smoothed_ - kOrdinary, Duration::zero()); }
  // How much longer than a lease a holder must be silent to count as dead.
  Duration benefit_of_doubt() const { return kDoubtForDelay * delay(); }
  // The least time between this peer's efforts to change an epoch, or to catch up with a flood of news.
  Duration gap_between_efforts() const { return std::min(kGapForDelay * delay(), kLongestGap); }

 private:
  static constexpr Duration kOrdinary = 30ms;
  static constexpr Duration kLongestSample = 1s;
  static constexpr int kSamplesToFollow = 4;
  static constexpr int kDoubtForDelay = 10;
  static constexpr int kGapForDelay = 40;
  static constexpr Duration kLongestGap = 30s;

  Duration smoothed_{};
};

}  // namespace mosaic::dht
