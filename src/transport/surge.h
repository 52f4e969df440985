#pragma once

#include <cmath>
#include <utility>

#include "runtime/clock.h"

namespace mosaic::transport {

// Whether requests have just come much faster than in the seconds before. A flood begins so, but a stall or a longer
// path does not.
class Surge {
 public:
  void count(Time now) {
    const Duration since = now - std::exchange(counted_at_, now);
    latest_ = 1 + (latest_ * std::exp(-1.0 * since / kMoment));
    usual_ = 1 + (usual_ * std::exp(-1.0 * since / kUsualTime));
  }

  // As of the last request.
  bool is_on() const { return latest_ > (kTimesTheUsual * usual_ * kMoment / kUsualTime) + kByChance; }

 private:
  static constexpr Duration kMoment = 200ms;
  static constexpr Duration kUsualTime = 4s;
  static constexpr double kTimesTheUsual = 2;
  static constexpr double kByChance = 2;

  // Each request fades from these within those times.
  double latest_ = 0;
  double usual_ = 0;
  Time counted_at_{};
};

}  // namespace mosaic::transport
