#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/network.h"

namespace mosaic::real {

// How long patient datagrams may be left in their socket. The more of them pass, the shorter, so that the socket never
// fills. Those sent count too, since each brings a reply.
class Doze {
 public:
  void count(Time now, size_t packets) {
    const std::chrono::duration<double> elapsed = now - std::exchange(counted_at_, now);
    recent_ = (recent_ * std::exp(-elapsed / kMemory)) + static_cast<double>(packets);
  }

  // Otherwise looking for them would take more wake-ups than being woken by each.
  bool pays() const { return recent_ >= kLeastPackets; }

  Duration length() const {
    return std::chrono::duration_cast<Duration>(kLongestPatientWait * std::min(1.0, kSafePackets / recent_));
  }

 private:
  static constexpr Duration kMemory = 1s;
  static constexpr double kLeastPackets = 4;
  // A socket with Linux's default limit takes about three times as many.
  static constexpr double kSafePackets = 64;

  double recent_ = 0;
  Time counted_at_{};
};

}  // namespace mosaic::real
