#include "transport/pace.h"

#include <algorithm>
#include <cmath>

namespace mosaic::transport {
namespace {

using Seconds = std::chrono::duration<double>;

// The level rises so much a second while lookups come at twice the pace, and falls as much while none comes.
constexpr double kGain = 10;
constexpr double kHighestLevel = 10;
constexpr double kWeightOfAnother = 0.25;

// Doublings of the pace a second, for each step of excess. An unused pace is kept for minutes, since floods come back.
constexpr double kFalls = 0.3;
constexpr double kRises = 0.15;
constexpr double kFallsUnused = 2;
constexpr double kRisesNearLimit = 0.04;
constexpr double kRisesUnused = 0.0125;

// The usual rate is what has got through, so the pace is never far below it, nor far above it while queues are long.
constexpr double kLookupsRemembered = 50;
constexpr double kLeastSecondsRemembered = 0.25;
constexpr double kMostSecondsRemembered = 2;
constexpr double kLeastOfUsual = 0.8;
constexpr double kMostOfUsual = 4;
// Fewer lookups are not the cause of a queue.
constexpr double kLeastLookups = 3;
constexpr double kLeastLookupsForEachOther = 0.5;

}  // namespace

double Pace::level_at(Time now) const {
  return std::max(level_ - (kGain * Seconds(now - drained_at_).count() / slowed_by_), 0.0);
}

double Pace::level() const { return level_ == 0 ? 0 : level_at(clock_.now()); }

void Pace::drain() {
  const Time now = clock_.now();
  level_ = level_at(now);
  drained_at_ = now;
}

void Pace::count(bool is_lookup) {
  ++(is_lookup ? lately_.lookups : lately_.others);
  if (is_lookup && pace_ < kBoundless) {
    drain();
    level_ = std::min(level_ + (kGain / pace_), kHighestLevel);
  }
}

void Pace::hear(double level) {
  if (level > 0 || level_ > 0) {
    drain();
    level_ = std::lerp(level_, level, kWeightOfAnother);
  }
}

void Pace::adapt(Duration length, double excess, bool is_near_limit) {
  const double seconds = Seconds(length).count();
  drain();
  slowed_by_ = 1 + std::max(excess, 0.0);
  lately_.seconds += seconds;
  const double usual = lately_.lookups / std::max(lately_.seconds, 1e-3);
  const double remembered =
      std::clamp(kLookupsRemembered / (usual + 1), kLeastSecondsRemembered, kMostSecondsRemembered);
  const double kept = std::exp(-seconds / remembered);
  lately_ = {.lookups = kept * lately_.lookups, .others = kept * lately_.others, .seconds = kept * lately_.seconds};
  const bool is_used = level_ > kSlack / 2;
  if (excess <= 0) {
    const double if_used = is_near_limit ? kRisesNearLimit : kRises;
    pace_ *= std::exp2(-excess * seconds * (is_used ? if_used : kRisesUnused));
  } else if (usual > kLeastLookups && lately_.lookups > kLeastLookupsForEachOther * lately_.others) {
    // A very long queue tells of a flood's start, and not of a lower capacity.
    pace_ = std::min(pace_ * std::exp2(-std::min(excess, 1.0) * seconds * (is_used ? kFalls : kFallsUnused)),
                     kMostOfUsual * usual);
  }
  pace_ = std::min(std::max(pace_, kLeastOfUsual * usual), kBoundless);
}

}  // namespace mosaic::transport
