#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"

namespace mosaic::dht {

// Follows a quantile of a stream of delays, in constant space.
class RunningQuantile {
 public:
  RunningQuantile(double quantile, Duration guess)
      : quantile_(quantile), micros_(static_cast<double>(std::max(guess, kShortest).count())) {}

  void add(Duration sample) {
    micros_ *= 1 + (kStep * (std::max(sample, kShortest) > value() ? quantile_ : quantile_ - 1));
  }
  Duration value() const { return Duration(static_cast<int64_t>(micros_)); }

 private:
  // How far one sample can move it, as a share of its value.
  static constexpr double kStep = 0.1;
  static constexpr Duration kShortest = 50us;

  double quantile_;
  double micros_;
};

}  // namespace mosaic::dht
