#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "transport/latest_figures.h"

namespace mosaic::transport {

// The queue that stands between this peer and most others: in its line, its machine's tunnel, or all of theirs. The
// ages of the datagrams that come show it as it grows, long before a round trip through it would end. Round trips show
// the way out as well. See journal/door-by-age.md.
class LineQueue {
 public:
  struct Distance {
    Address to;
    Duration round_trip;
  };

  explicit LineQueue(const Clock& clock) : clock_(clock) {}

  // Only of a request. Replies come in order of their slowness.
  void add_age(Address from, Duration age) { ages_.add(from, age, clock_.now()); }
  void add_round_trip(Address to, Duration round_trip);
  // To a neighbour.
  void time_path(Address to, Duration round_trip);
  // Another peer's `own_reach`. All of this one's neighbours may happen to be near.
  void add_reach(Address from, Duration reach) { reaches_.add(from, reach, clock_.now()); }
  void note_queues_elsewhere();

  Duration standing() const;
  // How much longer the last round trips took, even if few. It may be a queue, a stall or a longer path.
  Duration suspected() const;
  // Without a queue, hardly any round trip takes longer: among this peer's neighbours, and in the whole network.
  Duration own_reach() const { return own_reach_; }
  Duration reach() const;
  // Of the paths that were last timed, without their queues.
  std::vector<Distance> distances() const;

 private:
  class Delays {
   public:
    void add(Address peer, Duration delay, Time now);
    // What most of them have reached, unless they came at one moment, as they do after a stall.
    Duration standing(Time now) const;
    Duration lately(Time now) const;

   private:
    LatestFigures<Duration> latest_;
    // Since when they have come without a pause.
    Time flowing_since_{};
  };

  struct Path {
    Time timed_at;
    // The quickest round trip, which creeps up for as long as none is as quick.
    Duration distance;
  };

  const Clock& clock_;
  Delays ages_;
  Delays round_trips_;
  boost::container::flat_map<Address, Path> paths_;
  // Until a path has been timed, no delay is taken for one.
  Duration own_reach_ = 10s;
  LatestFigures<Duration> reaches_;
  const Time started_at_ = clock_.now();
  Time queues_until_{};
  // When the latest calls left whose round trips have counted, and how many have.
  Time volley_left_at_{};
  size_t counted_of_volley_ = 0;
};

}  // namespace mosaic::transport
