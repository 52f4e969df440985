#pragma once

#include "runtime/clock.h"

namespace mosaic::transport {

// A flood of searches fills the queues long before they can tell of it. So the queues only teach each peer its pace:
// how many lookups it gets when the network is just full. Lookups that come faster raise its level at once, and peers
// even their levels out with every datagram, so that each counts for the whole network.
class Pace {
 public:
  // Lookups that come within the pace reach this level by chance.
  static constexpr double kSlack = 2;

  explicit Pace(const Clock& clock) : clock_(clock) {}

  // A request has come here.
  void count(bool is_lookup);
  // Another peer's level.
  void hear(double level);
  // For that long, queues have been so many steps over what searches bear, or under it. Near the limit, the pace rises
  // with care.
  void adapt(Duration length, double excess, bool is_near_limit);

  double level() const;

 private:
  static constexpr double kBoundless = 1e6;

  // Sums that fade together.
  struct Lately {
    double lookups = 0;
    double others = 0;
    double seconds = 0;
  };

  double level_at(Time now) const;
  void drain();

  const Clock& clock_;
  // Lookups a second.
  double pace_ = kBoundless;
  Lately lately_;
  double level_ = 0;
  Time drained_at_{};
  double slowed_by_ = 1;
};

}  // namespace mosaic::transport
