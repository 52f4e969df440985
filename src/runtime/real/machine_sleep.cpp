#include "runtime/real/machine_sleep.h"

#include <ctime>

namespace mosaic::real {
namespace {

double seconds_on(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return static_cast<double>(reading.tv_sec) + (static_cast<double>(reading.tv_nsec) / 1e9);
}

}  // namespace

double share_of_time_asleep() {
  const double awake = seconds_on(CLOCK_MONOTONIC);
  return 1 - (awake / seconds_on(CLOCK_BOOTTIME));
}

}  // namespace mosaic::real
