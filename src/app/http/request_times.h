#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <string_view>
#include <utility>

#include "runtime/clock.h"

namespace mosaic::app {

// How the requests to one route were answered, and how soon after their last byte was read.
struct RouteTimes {
  static constexpr std::array<Duration, 14> kBounds = {500us, 1ms,   2500us, 5ms, 10ms,   25ms, 50ms,
                                                       100ms, 250ms, 500ms,  1s,  2500ms, 5s,   10s};

  void add(int status, Duration taken) {
    ++by_status[status];
    ++by_bound.at(std::ranges::lower_bound(kBounds, taken) - kBounds.begin());
    sum += taken;
  }

  std::map<int, uint64_t> by_status;
  // Each request counts under the first bound that it met, or else in the last place.
  std::array<uint64_t, kBounds.size() + 1> by_bound{};
  Duration sum{};
};

// By the method and path of the table of routes.
using RequestTimes = std::map<std::pair<std::string_view, std::string_view>, RouteTimes>;

}  // namespace mosaic::app
