#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace mosaic {

// Bounds work that failures cause, such as retries, so that an overload cannot feed itself. Successes earn more of it.
class TokenBucket {
 public:
  TokenBucket(double per_second, double capacity) : per_second_(per_second), capacity_(capacity), tokens_(capacity) {}

  bool take(Time now) {
    earn(std::chrono::duration<double>(now - std::min(now, filled_at_)).count() * per_second_);
    filled_at_ = now;
    if (tokens_ < 1) {
      return false;
    }
    --tokens_;
    return true;
  }

  void earn(double tokens) { tokens_ = std::min(capacity_, tokens_ + tokens); }

 private:
  double per_second_;
  double capacity_;
  double tokens_;
  Time filled_at_ = Time::max();
};

}  // namespace mosaic
