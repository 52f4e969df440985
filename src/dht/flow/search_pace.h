#pragma once

#include "runtime/clock.h"

namespace mosaic::dht {

// What a peer's own searches tell of full lines, which the congestion shows only late and in part. It says nothing
// unless there have been queues, since searches are also slow while a range is out of reach.
class SearchPace {
 public:
  void note_arrival(Time now, Duration congestion);
  void note_end(Time now, Duration took, Duration congestion);

  // The queue that would explain how much longer than usual the latest searches took.
  Duration queue_met(Time now) const;
  // The least time from one admitted search to the next. Among many peers even one search at each is more than the
  // lines carry, so a flood would rush back in each time that they had drained.
  Duration gap(Time now) const;
  // Whether queues have lately made a search much slower. A surge is then more likely a flood that has come back than a
  // harmless burst, and it would fill the lines before any queue showed.
  bool remembers_overload(Time now) const;

 private:
  Time queues_seen_at_ = Time::min();
  Time overloaded_at_ = Time::min();
  Duration usual_search_{};
  Duration recent_search_{};
  // How many may run on average after long queues, which is often less than one.
  double running_ = 0;
  Time cut_at_ = Time::min();
  // Older ones count for less.
  double arrivals_ = 0;
  double usual_arrivals_ = 0;
  Time arrived_at_{};
};

}  // namespace mosaic::dht
