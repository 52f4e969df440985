#pragma once

#include "runtime/clock.h"

namespace mosaic::dht {

// Tells how much of the round trips to one neighbour is spent in queues, and how much is the length of the path.
class QueueGauge {
 public:
  // `travel` is the round trip without its waits for a core, so that those show even if no heartbeat has been quick.
  void add(Time now, Duration round_trip, Duration travel);

  Time measured_at() const { return measured_at_; }
  // Of the last round trip.
  Duration queueing() const { return queueing_; }

 private:
  void follow_steady_trips(Duration round_trip);

  Time measured_at_{};
  Duration queueing_{};
  Duration quickest_ = Duration::max();
  // The latest round trips that were all alike.
  int alike_ = 0;
  Duration shortest_alike_{};
  Duration longest_alike_{};
  // The quickest since such a run was last taken for the path's length.
  Duration steady_{};
};

}  // namespace mosaic::dht
